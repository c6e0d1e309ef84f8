package vfs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createDirectFile(t *testing.T) *directFile {
	file, err := OS.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	direct, isDirect := file.(*directFile)
	if !isDirect {
		t.Skip("TMPDIR is on neither ext4 nor XFS")
	}
	return direct
}

func fillBlocks(value byte, size int) []byte {
	return append(AllocateBlocks(size), bytes.Repeat([]byte{value}, size)...)
}

func hasDirectFlag(t *testing.T, file *directFile) bool {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	require.NoError(t, err)
	return flags&unix.O_DIRECT != 0
}

func TestDirectAndBufferedCallsSeeEachOther(t *testing.T) {
	file := createDirectFile(t)
	writeText(t, file, string(fillBlocks('a', 3*MaxBlockSize)), 0)
	require.NoError(t, file.Sync())
	require.NoError(t, file.WriteBlocks(fillBlocks('b', 2*MaxBlockSize), MaxBlockSize))
	require.True(t, hasDirectFlag(t, file))

	boundary := make([]byte, 2)
	_, err := file.ReadAt(boundary, MaxBlockSize-1)
	require.NoError(t, err)
	require.Equal(t, "ab", string(boundary))
	require.NoError(t, file.WriteBlocks(fillBlocks('c', MaxBlockSize), MaxBlockSize))
	writeText(t, file, "d", 3*MaxBlockSize)
	expected := string(fillBlocks('a', MaxBlockSize)) + string(fillBlocks('c', MaxBlockSize)) + string(fillBlocks('b', MaxBlockSize)) + "d"
	require.Equal(t, expected, readText(t, OS, file.Name()))
}

// A misaligned length stands in for a disk whose sectors exceed MaxBlockSize.
func TestRejectedDirectWriteUsesThePageCache(t *testing.T) {
	file := createDirectFile(t)
	require.NoError(t, file.WriteBlocks(fillBlocks('z', 3), 0))
	require.NoError(t, file.WriteBlocks(fillBlocks('a', 3), 0))
	require.True(t, file.isUnsupported)
	require.Equal(t, "aaa", readText(t, OS, file.Name()))
	require.NoError(t, os.Remove(file.Name()))
	require.ErrorIs(t, file.WriteBlocks(fillBlocks('b', MaxBlockSize), 0), ErrDeleted)
}

func TestDirectWriteToADeletedFileFails(t *testing.T) {
	file := createDirectFile(t)
	require.NoError(t, file.WriteBlocks(fillBlocks('a', MaxBlockSize), 0))
	require.NoError(t, os.Remove(file.Name()))
	require.ErrorIs(t, file.WriteBlocks(fillBlocks('b', MaxBlockSize), 0), ErrDeleted)
}

func TestOtherFileSystemUsesThePageCache(t *testing.T) {
	temporary, err := os.CreateTemp(defaultMarkerParent, "meridian-test")
	require.NoError(t, err)
	defer os.Remove(temporary.Name())
	file := enableDirectWrites(osFile{temporary})
	defer file.Close()
	require.Equal(t, 1, file.BlockSize())
	require.NoError(t, file.WriteBlocks([]byte("a"), 1))
	require.Equal(t, "\x00a", readText(t, OS, temporary.Name()))
}
