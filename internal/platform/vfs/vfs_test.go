package vfs

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeText(t *testing.T, file File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	require.NoError(t, err)
}

func readText(t *testing.T, fileSystem FS, path string) string {
	t.Helper()
	data, err := fileSystem.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func createDurableFile(t *testing.T, fileSystem FS, path, text string) File {
	t.Helper()
	file, err := fileSystem.Create(path)
	require.NoError(t, err)
	writeText(t, file, text, 0)
	require.NoError(t, file.Sync())
	require.NoError(t, fileSystem.SyncDirectory(filepath.Dir(path)))
	return file
}

// collectCrashOutcomes returns the distinct root directories after a crash, as
// "name=contents" lists. It also checks that a seed determines the outcome.
func collectCrashOutcomes(t *testing.T, memory *Memory) map[string]bool {
	crashClone := func(seed uint64) string {
		image := memory.Clone()
		image.Crash(rand.New(rand.NewPCG(seed, 0)))
		names, err := image.ListDirectory("/")
		require.NoError(t, err)
		for i, name := range names {
			names[i] += "=" + readText(t, image, name)
		}
		return strings.Join(names, " ")
	}
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		outcome := crashClone(seed)
		require.Equal(t, outcome, crashClone(seed))
		outcomes[outcome] = true
	}
	return outcomes
}

func TestImplementationsAgree(t *testing.T) {
	for name, fileSystem := range map[string]FS{"os": OS, "memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "parent", "child")
			oldPath, newPath := filepath.Join(directory, "old"), filepath.Join(directory, "new")
			_, err := fileSystem.Create(oldPath)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NoError(t, fileSystem.RemoveAll(oldPath))
			for range 2 {
				require.NoError(t, fileSystem.CreateDirectory(directory))
				lock, err := fileSystem.LockDirectory(directory)
				require.NoError(t, err)
				_, err = fileSystem.LockDirectory(directory)
				require.ErrorIs(t, err, ErrLocked)
				require.NoError(t, lock.Close())
			}

			file := createDurableFile(t, fileSystem, oldPath, strings.Repeat("a", 1500))
			require.NoError(t, createDurableFile(t, fileSystem, newPath, "replaced").Close())
			_, err = fileSystem.Create(oldPath)
			require.ErrorIs(t, err, fs.ErrExist)
			require.ErrorIs(t, fileSystem.CreateDirectory(oldPath), syscall.ENOTDIR)
			require.NoError(t, fileSystem.Rename(oldPath, newPath))
			require.NoError(t, file.Truncate(2))
			writeText(t, file, "bcd", 1023)
			require.Equal(t, "aa"+strings.Repeat("\x00", 1021)+"bcd", readText(t, fileSystem, newPath))
			require.NoError(t, file.Close())
			require.ErrorIs(t, file.Truncate(0), fs.ErrClosed)

			names, err := fileSystem.ListDirectory(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"new"}, names)
			require.NoError(t, fileSystem.RemoveAll(directory))
			_, err = fileSystem.Open(newPath)
			require.ErrorIs(t, err, fs.ErrNotExist)
			require.NotEqual(t, fileSystem.GenerateSalt(), fileSystem.GenerateSalt())
		})
	}
}

func TestCrashDropsKeepsOrTearsUnsyncedWrites(t *testing.T) {
	memory := NewMemory()
	oldText, newText := strings.Repeat("o", 900), strings.Repeat("n", 900)
	writeText(t, createDurableFile(t, memory, "a", "synced"+oldText), newText, 6)
	outcomes := collectCrashOutcomes(t, memory)
	require.Contains(t, outcomes, "a=synced"+oldText)
	require.Contains(t, outcomes, "a=synced"+newText)
	hasReordering := false
	for outcome := range outcomes {
		require.Regexp(t, "^a=synced[on]{900}$", outcome)
		hasReordering = hasReordering || strings.Contains(outcome, "on")
	}
	require.True(t, hasReordering)
	require.Equal(t, "synced"+newText, readText(t, memory, "a"))
}

func TestCrashKeepsAnySubsetOfDirectoryChanges(t *testing.T) {
	memory := NewMemory()
	createDurableFile(t, memory, "a", "1")
	createDurableFile(t, memory, "b", "2")
	require.NoError(t, memory.Rename("a", "c"))
	require.NoError(t, memory.RemoveAll("b"))
	require.Equal(t, map[string]bool{"a=1 b=2": true, "b=2 c=1": true, "a=1": true, "c=1": true}, collectCrashOutcomes(t, memory))
}

func TestCrashClosesHandles(t *testing.T) {
	memory := NewMemory()
	file := createDurableFile(t, memory, "a", "1")
	for range 2 {
		_, err := memory.LockDirectory("/")
		require.NoError(t, err)
		memory.Crash(rand.New(rand.NewPCG(1, 0)))
	}
	require.ErrorIs(t, file.Sync(), fs.ErrClosed)
}

func TestInjectedFaults(t *testing.T) {
	memory := NewMemory()
	file := createDurableFile(t, memory, "a", "0000")
	memory.FailOnce(0, syscall.ENOSPC)
	_, err := file.WriteAt([]byte("1111"), 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, "1100", readText(t, memory, "a"))

	memory.FailOnce(1, syscall.EIO)
	writeText(t, file, "2222", 0)
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, file.Sync())
	require.Equal(t, "2222", readText(t, memory, "a"))
	require.Equal(t, map[string]bool{"a=0000": true}, collectCrashOutcomes(t, memory))
}

func TestCorruptByteIsDurableAndDoesNotAffectClones(t *testing.T) {
	memory := NewMemory()
	createDurableFile(t, memory, "a", "x\x00")
	clone := memory.Clone()
	require.NoError(t, memory.CorruptByte("a", 1))
	require.ErrorContains(t, memory.CorruptByte("a", 2), "offset 2")
	require.Equal(t, map[string]bool{"a=x\xff": true}, collectCrashOutcomes(t, memory))
	require.Equal(t, "x\x00", readText(t, clone, "a"))
}
