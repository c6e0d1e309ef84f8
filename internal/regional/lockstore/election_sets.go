package lockstore

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// electionSetOverhead is the size of an ElectionSet besides its name.
const electionSetOverhead = 48

// ElectionSet records that an election set exists. Crashed members declare nothing to the next
// leader or owner, which would otherwise not know that their elections have no leader.
type ElectionSet struct {
	ElectionCount uint32
	// Identity is charged for the record.
	Identity protocol.IdentityID
	// ListedUntilAge is 0 while the set may have a leader. After that, it is the table's age at the record's expiry.
	ListedUntilAge time.Duration
}

// electionSets is a copy-on-write map by name.
type electionSets = btree.Map[string, ElectionSet]

// FindElectionSet returns the record of the set name.
func (t *Store) FindElectionSet(name string) (record ElectionSet, exists bool) {
	return t.electionSets.Get(name)
}

// CountElectionSets returns the number of records.
func (t *Store) CountElectionSets() int { return t.electionSets.Len() }

// IterateElectionSets yields the records from firstName on, in the order of their names.
func (t *Store) IterateElectionSets(firstName string) iter.Seq2[string, ElectionSet] {
	return func(yield func(string, ElectionSet) bool) { t.electionSets.Ascend(firstName, yield) }
}

// ApplyElectionSet adds, replaces or removes the record of a set.
func (t *Store) ApplyElectionSet(encoded *statepb.ElectionSet) {
	sets, size := &t.electionSets, electionSetOverhead+len(encoded.Name)
	if t.Observer != nil {
		t.Observer.RecordSetChange(encoded.Name)
	}
	if previous, exists := sets.Delete(encoded.Name); exists {
		t.addIdentitySize(previous.Identity, -size)
	}
	if encoded.Removed {
		return
	}
	record := ElectionSet{
		encoded.ElectionCount,
		protocol.IdentityID(encoded.Identity),
		decodeAge(encoded.ListedUntilAgeMs),
	}
	sets.Set(strings.Clone(encoded.Name), record)
	t.addIdentitySize(record.Identity, size)
}

// Encode returns the message that makes s the record of the set name.
func (s ElectionSet) Encode(name string) *statepb.ElectionSet {
	return &statepb.ElectionSet{
		Name: name, ElectionCount: s.ElectionCount, Identity: uint64(s.Identity),
		ListedUntilAgeMs: uint64(s.ListedUntilAge.Milliseconds()),
	}
}

// listChangedElectionSets returns the records that turn the sets of e.base into those of e.capture.
func (e *TableEncoder) listChangedElectionSets() (changes []*statepb.ElectionSet) {
	for name := range e.base.electionSets.Scan {
		if _, exists := e.capture.electionSets.Get(name); !exists {
			changes = append(changes, &statepb.ElectionSet{Name: name, Removed: true})
		}
	}
	for name, record := range e.capture.electionSets.Scan {
		if previous, exists := e.base.electionSets.Get(name); !exists || previous != record {
			changes = append(changes, record.Encode(name))
		}
	}
	slices.SortFunc(changes, func(a, b *statepb.ElectionSet) int { return cmp.Compare(a.Name, b.Name) })
	return changes
}
