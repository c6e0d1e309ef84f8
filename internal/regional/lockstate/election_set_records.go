package lockstate

// A table records the name and size of each election set before its first term. So the group's next leader, or the
// destination of a move, reports a set whose members have all crashed. A takeover forgets the records with the locks.

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/electionset"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	setCheckInterval = 250 * time.Millisecond
	// maxRecordedSets bounds the size of one command.
	maxRecordedSets = 1024
)

// hasSetRecord is true before format 6, which has no such records.
func (t *Table) hasSetRecord(name string) bool {
	_, exists := t.ElectionSets()[name]
	return exists || t.current == nil
}

// appendSetCommands appends the commands that bring the records in step with this leader's registry.
// It repeats them until they are applied.
func (s *State) appendSetCommands(commands []*statepb.Command, now clock.Instant) []*statepb.Command {
	if now < s.nextSetCheck {
		return commands
	}
	s.nextSetCheck = now.Add(setCheckInterval)
	changes := map[*Table][]*statepb.ElectionSet{}
	for summary := range s.electionSets.IterateSets(now) {
		if table := s.tablesByName[summary.Namespace]; table != nil {
			if change := table.compareSet(summary); change != nil {
				changes[table] = append(changes[table], change)
				s.getWorklist().activateTable(table)
			}
		}
	}
	for _, table := range s.ActiveTables() {
		if table.current == nil || table.IsFrozen() || len(changes) == 0 && len(table.ElectionSets()) == 0 {
			continue
		}
		absentChanges := table.checkAbsentSets(&s.electionSets, now)
		for sets := range slices.Chunk(append(changes[table], absentChanges...), maxRecordedSets) {
			list := &statepb.ElectionSetList{
				Namespace: table.Namespace.Name,
				TableId:   table.Namespace.TableId,
				Sets:      sets,
			}
			commands = append(
				commands,
				&statepb.Command{Kind: &statepb.Command_RecordElectionSets{RecordElectionSets: list}},
			)
		}
	}
	return commands
}

// compareSet returns the change that the record of a set in the registry needs, or nil.
func (t *Table) compareSet(summary electionset.SetSummary) *statepb.ElectionSet {
	record, exists := t.ElectionSets()[summary.Name]
	expected := lockstore.ElectionSet{ElectionCount: summary.ElectionCount, Identity: summary.Identity}
	switch summary.Condition {
	case electionset.ConditionStopped:
		if exists {
			return &statepb.ElectionSet{Name: summary.Name, Removed: true}
		}
		return nil
	case electionset.ConditionFailed:
		expected.ListedUntilAge = cmp.Or(record.ListedUntilAge, t.getLeaderAge()+electionset.FailedSetRetention)
	}
	if exists && record == expected {
		return nil
	}
	return expected.Encode(summary.Name)
}

// checkAbsentSets returns the changes for the recorded sets that have no member at this leader.
func (t *Table) checkAbsentSets(registry *electionset.Registry, now clock.Instant) (changes []*statepb.ElectionSet) {
	mayHaveLeaders := sync.OnceValue(func() bool {
		return registry.MayLackMembers(t.arrivedAt, now) || t.hasSilentHolder(max(registry.StartedAt(), t.arrivedAt))
	})
	for name, record := range t.ElectionSets() {
		switch {
		case registry.HasSet(t.Namespace.Name, name):
		case record.ListedUntilAge == 0 && !mayHaveLeaders():
			record.ListedUntilAge = t.getLeaderAge() + electionset.FailedSetRetention
			changes = append(changes, record.Encode(name))
		case record.ListedUntilAge != 0 && now >= t.getTimeAtAge(record.ListedUntilAge):
			changes = append(changes, &statepb.ElectionSet{Name: name, Removed: true})
		}
	}
	slices.SortFunc(changes, func(a, b *statepb.ElectionSet) int { return cmp.Compare(a.Name, b.Name) })
	return changes
}

// hasSilentHolder reports whether a session holds locks, and has not been renewed after since. It may be a crashed
// member.
func (t *Table) hasSilentHolder(since clock.Instant) bool {
	for index, record := range t.Sessions.Iterate(0, t.Sessions.GetCapacity()) {
		if record.LockCount > 0 && !record.HasEnded && t.liveness.get(index).renewedAt <= since {
			return true
		}
	}
	return false
}

func (r *currentRules) recordElectionSets(list *statepb.ElectionSetList) {
	for _, set := range list.Sets {
		r.records.ApplyElectionSet(set)
	}
}

// describeAbsentSet describes a recorded set that has no member at this leader.
func describeAbsentSet(name string, record lockstore.ElectionSet) *meridianv1.ElectionSetStatus {
	status := &meridianv1.ElectionSetStatus{Name: name, ElectionCount: record.ElectionCount}
	if record.ListedUntilAge == 0 {
		status.UnresponsiveLeaderCount = record.ElectionCount
	} else {
		status.LeaderlessCount = record.ElectionCount
	}
	return status
}

// SummarizeElectionSets returns the sets of each namespace. Only a leader may report them.
func (s *State) SummarizeElectionSets(now clock.Instant) map[string][]*meridianv1.ElectionSetStatus {
	var absent []electionset.NamespaceSet
	for _, table := range s.ActiveTables() {
		namespace := table.Namespace.Name
		mayLackMembers := s.electionSets.StartedAt() == 0 || s.electionSets.MayLackMembers(table.arrivedAt, now)
		for _, name := range slices.Sorted(maps.Keys(table.ElectionSets())) {
			record := table.ElectionSets()[name]
			if !s.electionSets.HasSet(namespace, name) && (record.ListedUntilAge != 0 || !mayLackMembers) {
				absent = append(
					absent,
					electionset.NamespaceSet{Namespace: namespace, ElectionSetStatus: describeAbsentSet(name, record)},
				)
			}
		}
	}
	return s.electionSets.SummarizeSets(absent)
}
