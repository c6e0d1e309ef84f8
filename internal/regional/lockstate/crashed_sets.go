package lockstate

// A takeover loses the records of election sets with the table. Living members declare their sets again. For the crashed
// ones, the owner's leader sends a list to the other groups, and the successor records it in the new table.

import (
	"maps"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// maxCrashedSets equals the number of sets that a group's status names.
	maxCrashedSets = 256
	// maxInheritingAge is the age up to which a new table takes records from a list.
	maxInheritingAge = 10 * time.Second
)

// receivedSetList is the last list from another group.
type receivedSetList struct {
	sets       []*peerpb.CrashedSet
	receivedAt clock.Instant
}

// ListCrashedSets returns the result of the leader's last visit of all records. The caller must not modify it.
func (s *State) ListCrashedSets() []*peerpb.CrashedSet { return s.setChecks.crashedSets }

// ReceiveCrashedSets replaces the list of group.
func (c *Context) ReceiveCrashedSets(group string, list *peerpb.CrashedSetList, now clock.Instant) {
	if delete(c.receivedSetLists, group); len(list.GetSets()) > 0 {
		if c.receivedSetLists == nil {
			c.receivedSetLists = map[string]receivedSetList{}
		}
		c.receivedSetLists[group] = receivedSetList{list.CloneVT().Sets, now}
	}
}

// collectCrashedSet adds a record to the list of the visit in progress.
func (c *setChecks) collectCrashedSet(table *Table, name string, record lockstore.ElectionSet, now clock.Instant) {
	if record.ListedUntilAge != 0 && len(c.nextCrashedSets) < maxCrashedSets {
		c.nextCrashedSets = append(c.nextCrashedSets, &peerpb.CrashedSet{
			Namespace: table.GetName(), Epoch: table.Namespace.Epoch, Name: name, ElectionCount: record.ElectionCount, Identity: uint64(record.Identity),
			RemainingMs: clock.ToMilliseconds(max(table.getTimeAtAge(record.ListedUntilAge).Sub(now), 0)),
		})
	}
}

// finishCrashedSetList keeps the sets of dropped tables. An owner that returns from a cut would otherwise retract
// them before its successor has recorded them.
func (s *State) finishCrashedSetList(now clock.Instant) {
	checks := &s.setChecks
	elapsedMs := clock.ToMilliseconds(now.Sub(checks.listedAt))
	for _, set := range checks.crashedSets {
		if s.tablesByName[set.Namespace] == nil && set.RemainingMs > elapsedMs && len(checks.nextCrashedSets) < maxCrashedSets {
			set = set.CloneVT()
			set.RemainingMs -= elapsedMs
			checks.nextCrashedSets = append(checks.nextCrashedSets, set)
		}
	}
	checks.crashedSets, checks.nextCrashedSets, checks.listedAt = checks.nextCrashedSets, nil, now
}

// inheritCrashedSets adds to changes the records that the tables of a takeover lack.
func (s *State) inheritCrashedSets(changes map[*Table][]*statepb.ElectionSet, now clock.Instant) {
	for _, group := range slices.Sorted(maps.Keys(s.context.receivedSetLists)) {
		list := s.context.receivedSetLists[group]
		list.sets = slices.DeleteFunc(list.sets, func(set *peerpb.CrashedSet) bool {
			remainder, table := clock.FromMilliseconds(set.RemainingMs)-now.Sub(list.receivedAt), s.tablesByName[set.Namespace]
			if remainder <= 0 || table == nil || table.current == nil || table.Namespace.LastTakeover.GetSourceGroup() != group {
				return remainder <= 0
			}
			if table.Namespace.Epoch != set.Epoch+1 { // A former leader's list is never retracted.
				return table.Namespace.Epoch > set.Epoch
			}
			if table.hasSetRecord(set.Name) || s.electionSets.HasSet(set.Namespace, set.Name) || table.getLeaderAge() > maxInheritingAge {
				return true
			}
			record := lockstore.ElectionSet{
				ElectionCount: set.ElectionCount, Identity: protocol.IdentityID(set.Identity), ListedUntilAge: table.getLeaderAge() + remainder,
			}
			changes[table] = append(changes[table], record.Encode(set.Name))
			s.getWorklist().activateTable(table)
			return false
		})
		s.context.receivedSetLists[group] = list
	}
}
