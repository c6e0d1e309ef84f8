package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

func TestUnloadedEntriesEqualThoseOfTheWholeLog(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		_, options := newMemoryOptions()
		options.MaxLoadedSize = 1 + random.IntN(2000)
		store, _ := openStore(t, options)
		for term, lastIndex := uint64(1), uint64(0); term < 100; term++ {
			lastIndex -= min(lastIndex, uint64(random.IntN(8)/7*random.IntN(20)))
			entries := makeEntries(term, random.IntN(3)*50, lastIndex+1, lastIndex+2, lastIndex+3)
			for _, entry := range entries {
				entry.Type = int32(random.IntN(10) / 9)
			}
			require.NoError(t, store.Append(HardState{Term: raftlog.Term(term)}, entries))
			lastIndex += 3
		}
		store, recovered := reopenStore(t, store)
		expected, err := store.ReadLog()
		require.NoError(t, err)
		require.Len(t, recovered.Entries, len(expected.Entries))
		loadedSize := 0
		for i, entry := range recovered.Entries {
			if entry == nil {
				entries, err := store.ReadUnloadedEntries(raftlog.Index(i+1), recovered.Locations[i:i+1])
				require.NoError(t, err)
				entry = entries[0]
			} else if entry.Type == 0 {
				loadedSize += len(entry.Data) + LoadedEntryOverhead
			}
			require.True(t, expected.Entries[i].EqualVT(entry), "seed %d, index %d", seed, i+1)
		}
		require.LessOrEqual(t, loadedSize, options.MaxLoadedSize)
	}
}

func TestUnloadedEntryIsCheckedAgain(t *testing.T) {
	memory, options := newMemoryOptions()
	options.MaxLoadedSize = 1
	store, _ := openStore(t, options)
	require.NoError(t, store.Append(HardState{Term: 1}, makeEntries(1, 10, 1, 2, 3)))
	store, recovered := reopenStore(t, store)
	location := recovered.Locations[2]
	require.NoError(t, memory.CorruptByte(store.getPath(formatSegmentName(location.sequence)), int(location.offset)))
	_, err := store.ReadUnloadedEntries(3, []EntryLocation{location})
	require.ErrorIs(t, err, ErrCorrupt)
}
