package lockstore

// A session's first commands carry an attach, so a delayed copy of one would create the session
// again after its record is deleted. A tombstone rejects such copies for longer than gateways and
// agents keep a request (docs/design/session-safety.md). It counts toward the share of the
// session's identity, so a flood of sessions is rejected instead of displacing younger tombstones.

import (
	"math/bits"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// TombstoneSliceSize bounds the tombstones of one record, and those that one command drops.
	TombstoneSliceSize = ChunkSize / 8
)

// tombstoneList has consecutively numbered tombstones, oldest first. No element is
// overwritten, so a capture can share keys.
type tombstoneList struct {
	FirstIndex uint64
	Keys       []uint64
	// identities has the identity of each key. It is 0 for a tombstone of format 5, or of a secondary's copy.
	identities []uint64
}

func (l *tombstoneList) GetEndIndex() uint64 { return l.FirstIndex + uint64(len(l.Keys)) }

// countBelow returns the number of keys whose index is below index.
func (l *tombstoneList) countBelow(index uint64) int {
	return int(min(max(index, l.FirstIndex)-l.FirstIndex, uint64(len(l.Keys))))
}

// TombstoneSet is a tombstoneList that can be searched.
type TombstoneSet struct {
	tombstoneList
	KeySet map[uint64]keyOccurrences
}

// keyOccurrences counts the tombstones with one key. A client chooses the key, so sessions can share it.
type keyOccurrences struct {
	count uint32
	// wasDropped is set if one of them was dropped after the last was appended. No snapshot has it.
	wasDropped bool
}

// GetTombstoneKey identifies the attach that created a session.
func GetTombstoneKey(sessionID, nonce uint64) uint64 { return sessionID ^ bits.RotateLeft64(nonce, 32) }

// ContainsKey reports whether the set has a tombstone with key.
func (s *TombstoneSet) ContainsKey(key uint64) bool {
	_, isPresent := s.KeySet[key]
	return isPresent
}

// ContainsKeyBeforeFormat7 is the lookup of the earlier formats, in which a dropped tombstone hides the others with its
// key until the next restore. A log of such a format replays to the state that its release has confirmed only with it.
func (s *TombstoneSet) ContainsKeyBeforeFormat7(key uint64) bool {
	occurrences, isPresent := s.KeySet[key]
	return isPresent && !occurrences.wasDropped
}

// AppendTombstone charges the tombstone to identity, unless that is 0.
func (t *Store) AppendTombstone(key uint64, identity protocol.IdentityID) {
	s := &t.Tombstones
	if s.KeySet == nil {
		s.KeySet = map[uint64]keyOccurrences{}
	}
	s.Keys, s.identities = append(s.Keys, key), append(s.identities, uint64(identity))
	s.KeySet[key] = keyOccurrences{count: s.KeySet[key].count + 1}
	t.addTombstoneSize(identity, 1)
}

// addTombstoneSize takes a count of 1 or -1.
func (t *Store) addTombstoneSize(identity protocol.IdentityID, count int) {
	if identity == 0 {
		t.addTotalSize(count * anonymousTombstoneSize)
	} else {
		t.addIdentitySize(identity, count*tombstoneSize)
	}
}

// DropTombstones drops those below FirstIndex.
func (t *Store) DropTombstones(firstIndex uint64) {
	s := &t.Tombstones
	count := s.countBelow(firstIndex)
	for i, key := range s.Keys[:count] {
		if remainingCount := s.KeySet[key].count - 1; remainingCount > 0 {
			s.KeySet[key] = keyOccurrences{count: remainingCount, wasDropped: true}
		} else {
			delete(s.KeySet, key)
		}
		t.addTombstoneSize(protocol.IdentityID(s.identities[i]), -1)
	}
	s.Keys, s.identities, s.FirstIndex = s.Keys[count:], s.identities[count:], max(s.FirstIndex, firstIndex)
}

func (t *Store) loadTombstones(encoded *statepb.TableEnd) {
	t.DropTombstones(encoded.FirstTombstoneIndex)
	for i, key := range encoded.Tombstones {
		var identity protocol.IdentityID
		if i < len(encoded.TombstoneIdentities) {
			identity = protocol.IdentityID(encoded.TombstoneIdentities[i])
		}
		t.AppendTombstone(key, identity)
	}
}

// listNewTombstones returns the records of the tombstones that e.base lacks.
func (e *TableEncoder) listNewTombstones() (records []*statepb.TableEnd) {
	current := &e.capture.tombstones
	for start := current.countBelow(e.base.tombstones.GetEndIndex()); start < len(current.Keys); start += TombstoneSliceSize {
		end := min(start+TombstoneSliceSize, len(current.Keys))
		record := &statepb.TableEnd{FirstTombstoneIndex: current.FirstIndex, Tombstones: current.Keys[start:end]}
		if current.identities != nil && slices.Max(current.identities[start:end]) != 0 { // The capture for a copy has none.
			record.TombstoneIdentities = current.identities[start:end]
		}
		records = append(records, record)
	}
	return records
}
