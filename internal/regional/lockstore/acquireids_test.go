package lockstore

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

// rangeModel has the first and last ID of each range, in the order of every format's snapshots.
type rangeModel [][2]uint64

func (m rangeModel) recordID(id uint64, evicts bool) rangeModel {
	merged := [2]uint64{id, id}
	m = slices.DeleteFunc(m, func(r [2]uint64) bool {
		isAdjacent := max(r[0], id)-1 <= min(r[1], id)
		if isAdjacent {
			merged = [2]uint64{min(merged[0], r[0]), max(merged[1], r[1])}
		}
		return isAdjacent
	})
	if m = append(m, merged); len(m) <= protocol.MaxAcquireIDRanges {
		return m
	} else if evicts {
		return m[1:]
	}
	findLowest := func() int {
		return slices.Index(m, slices.MinFunc(m, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) }))
	}
	index := findLowest()
	first := m[index][0]
	m = slices.Delete(m, index, index+1)
	m[findLowest()][0] = first
	return m
}

func (m rangeModel) encodeRanges() (data []byte) {
	for _, r := range m {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, r[0]), r[1])
	}
	return data
}

func TestUsedIDsEqualTheirModelInTablesCapturesAndCopies(t *testing.T) {
	for _, idCount := range []uint64{50, 3000, 1 << 40} {
		for _, evicts := range []bool{false, true} {
			random, table, copied := rand.New(rand.NewPCG(idCount, 0)), New(), New()
			session, copiedSession := table.CreateSession(1, 1, ""), copied.CreateSession(1, 1, "")
			var model rangeModel
			for range 150 {
				capture, captured := table.Capture(), model.encodeRanges()
				for range random.IntN(60) {
					id := []uint64{1, math.MaxUint64 - idCount + 1}[random.IntN(2)] + random.Uint64N(idCount)
					require.Equal(t, slices.ContainsFunc(model, func(r [2]uint64) bool { return r[0] <= id && id <= r[1] }), table.IsUsedID(session, id))
					if model = model.recordID(id, evicts); evicts {
						table.RecordUsedIDWithEviction(session, id)
					} else {
						table.RecordUsedID(session, id)
					}
				}
				require.Equal(t, captured, appendUsedIDs(nil, capture.idRanges, capture.sessions.Get(session)))
				require.Equal(t, model.encodeRanges(), table.ReadUsedIDs(session))
				require.NoError(t, copied.loadUsedIDs(copiedSession, model.encodeRanges()))
				require.Equal(t, model.encodeRanges(), copied.ReadUsedIDs(copiedSession))
				require.False(t, slices.ContainsFunc(model, func(r [2]uint64) bool { return !copied.IsUsedID(copiedSession, r[0]) }))
				require.Equal(t, table.Size, copied.Size)
			}
			table.DeleteSession(session)
			require.Zero(t, table.Size)
			require.Zero(t, table.idRanges.GetCount())
		}
	}
}

func TestInvalidIDRangesAreRejected(t *testing.T) {
	for _, ranges := range []rangeModel{{{0, 1}}, {{3, 2}}, {{1, 5}, {5, 6}}, {{3, 4}, {1, 9}}} {
		table := New()
		require.ErrorContains(t, table.loadUsedIDs(table.CreateSession(1, 1, ""), ranges.encodeRanges()), "used_acquire_ids")
	}
}
