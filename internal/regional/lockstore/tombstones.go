package lockstore

// A session's first commands carry an attach, so a delayed copy of one would create the session
// again after its record is deleted. A tombstone rejects such copies for longer than gateways and
// agents keep a request (docs/design/session-safety.md).

import (
	"math/bits"
	"slices"
)

const (
	// maxTombstoneCount is part of the rules for applying an entry.
	maxTombstoneCount = 1 << 21
	// TombstoneSliceSize bounds the tombstones of one record, and those that one command drops.
	TombstoneSliceSize = ChunkSize / 8
)

// tombstoneList has consecutively numbered tombstones, oldest first. No element is
// overwritten, so a capture can share keys.
type tombstoneList struct {
	FirstIndex uint64
	Keys       []uint64
}

func (l *tombstoneList) GetEndIndex() uint64 { return l.FirstIndex + uint64(len(l.Keys)) }

// countBelow returns the number of keys whose index is below index.
func (l *tombstoneList) countBelow(index uint64) int {
	return int(min(max(index, l.FirstIndex)-l.FirstIndex, uint64(len(l.Keys))))
}

// TombstoneSet is a tombstoneList that can be searched.
type TombstoneSet struct {
	tombstoneList
	KeySet map[uint64]struct{}
}

// GetTombstoneKey identifies the attach that created a session.
func GetTombstoneKey(sessionID, nonce uint64) uint64 { return sessionID ^ bits.RotateLeft64(nonce, 32) }

// ContainsKey reports whether the set has a tombstone with key.
func (s *TombstoneSet) ContainsKey(key uint64) bool {
	_, isPresent := s.KeySet[key]
	return isPresent
}

// AppendTombstone drops the oldest tombstone if the table has the most that it may have.
func (t *Store) AppendTombstone(key uint64) {
	s := &t.Tombstones
	if len(s.Keys) == maxTombstoneCount {
		t.DropTombstones(s.FirstIndex + 1)
	}
	if s.KeySet == nil {
		s.KeySet = map[uint64]struct{}{}
	}
	s.Keys, s.KeySet[key] = append(s.Keys, key), struct{}{}
	t.addTotalSize(tombstoneSize)
}

// DropTombstones drops those below FirstIndex.
func (t *Store) DropTombstones(firstIndex uint64) {
	s := &t.Tombstones
	count := s.countBelow(firstIndex)
	for _, key := range s.Keys[:count] {
		delete(s.KeySet, key)
	}
	s.Keys, s.FirstIndex = s.Keys[count:], max(s.FirstIndex, firstIndex)
	t.addTotalSize(-count * tombstoneSize)
}

// listNewTombstones returns the tombstones that e.base lacks, one slice for each record.
func (e *TableEncoder) listNewTombstones() [][]uint64 {
	current := &e.capture.tombstones
	return slices.Collect(slices.Chunk(current.Keys[current.countBelow(e.base.tombstones.GetEndIndex()):], TombstoneSliceSize))
}
