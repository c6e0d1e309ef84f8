package lockstate

// A session's first commands carry an attach, so a delayed copy of one would create the session
// again after its record is deleted. A tombstone rejects such copies for longer than gateways and
// agents keep a request (docs/design/session-safety.md).

import (
	"math/bits"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	tombstoneVersion = 5
	// A table keeps its latest minTombstoneCount tombstones, whatever their age.
	minTombstoneCount = 1024
	// maxTombstoneCount is part of the rules for applying an entry.
	maxTombstoneCount = 1 << 21
	// tombstoneSliceSize bounds the tombstones of one record, and those that one command drops.
	tombstoneSliceSize = ChunkSize / 8
)

// tombstoneList has consecutively numbered tombstones, oldest first. No element is
// overwritten, so a capture can share keys.
type tombstoneList struct {
	firstIndex uint64
	keys       []uint64
}

func (l *tombstoneList) getEndIndex() uint64 { return l.firstIndex + uint64(len(l.keys)) }

// countBelow returns the number of keys whose index is below index.
func (l *tombstoneList) countBelow(index uint64) int {
	return int(min(max(index, l.firstIndex)-l.firstIndex, uint64(len(l.keys))))
}

// tombstoneSet is a tombstoneList that can be searched.
type tombstoneSet struct {
	tombstoneList
	keySet map[uint64]struct{}
}

func getTombstoneKey(sessionID, nonce uint64) uint64 { return sessionID ^ bits.RotateLeft64(nonce, 32) }

func (s *tombstoneSet) containsKey(key uint64) bool {
	_, isPresent := s.keySet[key]
	return isPresent
}

func (t *rules) appendTombstone(key uint64) {
	s := &t.tombstones
	if len(s.keys) == maxTombstoneCount {
		t.dropTombstones(s.firstIndex + 1)
	}
	if s.keySet == nil {
		s.keySet = map[uint64]struct{}{}
	}
	s.keys, s.keySet[key] = append(s.keys, key), struct{}{}
	t.addTotalSize(tombstoneSize)
}

// dropTombstones drops those below firstIndex.
func (t *rules) dropTombstones(firstIndex uint64) {
	s := &t.tombstones
	count := s.countBelow(firstIndex)
	for _, key := range s.keys[:count] {
		delete(s.keySet, key)
	}
	s.keys, s.firstIndex = s.keys[count:], max(s.firstIndex, firstIndex)
	t.addTotalSize(-count * tombstoneSize)
}

// tombstoneAges is what one replica knows about the ages of a table's tombstones.
type tombstoneAges struct {
	// The tombstones below expiredIndex are older than protocol.TombstoneRetention. Those below nextIndex will be at nextExpiryTime.
	expiredIndex, nextIndex uint64
	nextExpiryTime          clock.Instant
}

// appendTrimCommand appends the command that drops expired tombstones, and schedules the next scan for them.
func (t *Table) appendTrimCommand(commands []*statepb.Command, now clock.Instant) []*statepb.Command {
	ages, endIndex := &t.tombstoneAges, t.tombstones.getEndIndex()
	if len(t.tombstones.keys) <= minTombstoneCount {
		return commands
	}
	if now >= ages.nextExpiryTime {
		*ages = tombstoneAges{expiredIndex: ages.nextIndex, nextIndex: endIndex - minTombstoneCount, nextExpiryTime: now.Add(protocol.TombstoneRetention)}
	}
	if ages.expiredIndex <= t.tombstones.firstIndex {
		t.scheduleScan(ages.nextExpiryTime)
		return commands
	}
	t.scheduleScan(now.Add(scanInterval))
	return append(commands, &statepb.Command{Kind: &statepb.Command_TrimTombstones{TrimTombstones: &statepb.TombstoneTrim{
		Namespace: t.namespace.Name, TableId: t.namespace.TableId, FirstIndex: min(ages.expiredIndex, t.tombstones.firstIndex+tombstoneSliceSize),
	}}})
}

func (s *State) trimTombstones(trim *statepb.TombstoneTrim) {
	if table := s.findTable(trim.GetNamespace(), trim.GetTableId()); table != nil && !table.IsFrozen() {
		table.dropTombstones(trim.FirstIndex)
	}
}

// listNewTombstones returns the tombstones that e.base lacks, one slice for each record.
func (e *TableEncoder) listNewTombstones() [][]uint64 {
	current := &e.capture.tombstones
	return slices.Collect(slices.Chunk(current.keys[current.countBelow(e.base.tombstones.getEndIndex()):], tombstoneSliceSize))
}
