package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadFailsOnlyIfItOverlapsACorruptBlock(t *testing.T) {
	data := make([]byte, 3*checksumBlockSize+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	var blocks blockChecksums
	for part := range slices.Chunk(data, 10007) {
		_, _ = blocks.Write(part)
	}
	data[checksumBlockSize+100] ^= 1
	for _, bounds := range [][2]int64{{7, checksumBlockSize}, {2 * checksumBlockSize, int64(len(data))}} {
		read, err := blocks.readVerified(bytes.NewReader(data), bounds[0], bounds[1])
		require.NoError(t, err)
		require.Equal(t, data[bounds[0]:bounds[1]], read)
	}
	_, err := blocks.readVerified(bytes.NewReader(data), 7, checksumBlockSize+1)
	require.ErrorIs(t, err, ErrCorrupt)
	_, err = blocks.readVerified(bytes.NewReader(data[:10]), 0, 1)
	require.ErrorIs(t, err, ErrCorrupt, "a truncated file")
}
