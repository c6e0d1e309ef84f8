package storage

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// The write repeats a block with acknowledged records, and any subset of its sectors reaches the disk.
func TestTornBlocksKeepEarlierRecords(t *testing.T) {
	const sectorSize = 512
	memory, options := newMemoryOptions()
	memory.BlockSize, options.SegmentSize = vfs.MaxBlockSize, 1<<20
	store, _ := openStore(t, options)
	acknowledged := slices.Concat(makeEntries(1, 1000, 1), makeEntries(1, 2000, 2))
	require.NoError(t, store.Append(HardState{}, acknowledged[:1]))
	require.NoError(t, store.Append(HardState{}, acknowledged[1:]))
	name := formatSegmentName(firstSequence)
	before := slices.Concat(readImage(t, options)[name], bytes.Repeat([]byte{0xa5}, vfs.MaxBlockSize)) // As in a recycled file.
	last := makeEntries(1, 1500, 3)
	require.NoError(t, store.Append(HardState{}, last))
	after, sectorCount := readImage(t, options)[name], int(store.active.endOffset/sectorSize+1)

	for writtenSectors := range 1 << sectorCount {
		torn := bytes.Clone(before)
		for index := range sectorCount {
			if writtenSectors>>index&1 != 0 {
				copy(torn[index*sectorSize:][:sectorSize], after[index*sectorSize:])
			}
		}
		expected := acknowledged
		if bytes.HasPrefix(torn, after[:store.active.endOffset]) {
			expected = slices.Concat(acknowledged, last)
		}
		recovered, err := openImage(t, directoryImage{name: torn}, testIdentity)
		require.NoError(t, err)
		require.Equal(t, expected, recovered.Entries, "sectors %b", writtenSectors)
	}
}

// It starts from a log that was written without whole blocks.
func TestRecordsOfAnySizeSurviveRestartsOnTheRealDisk(t *testing.T) {
	options, random := newDiskOptions(t, 64<<10), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, os.CopyFS(options.Directory, os.DirFS(goldenDirectory)))
	store, expected := openStore(t, options)
	for step := range 120 {
		size := 1 + random.IntN(1<<random.IntN(17))
		switch {
		case step == 100:
			size = maxRetainedBufferSize
		case step%7 == 0: // The record ends with its block.
			size = vfs.MaxBlockSize - int(store.active.endOffset+recordHeaderSize+payloadPrefixSize+entryHeaderSize)%vfs.MaxBlockSize
		}
		entries := makeEntries(2, size, uint64(expected.getLastIndex()+1))
		require.NoError(t, store.PrepareSpareSegment())
		require.NoError(t, store.Append(expected.HardState, entries))
		if expected.Entries = append(expected.Entries, entries...); step%17 == 0 {
			var recovered Recovered
			store, recovered = reopenStore(t, store)
			require.Equal(t, expected, recovered)
		}
	}
}
