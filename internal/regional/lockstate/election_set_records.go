package lockstate

// A table records the name and size of each election set before its first term. So the group's next leader, or the
// destination of a move, reports a set whose members have all crashed.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/workcount"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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
	_, exists := t.FindElectionSet(name)
	return exists || t.current == nil
}

// recordCursor is the next record of a visit of all tables. The zero value is the start, and follows the end.
type recordCursor struct{ namespace, name string }

// visitSetRecords visits one slice of the tables and their records, advances cursor, and returns their number.
func (s *State) visitSetRecords(cursor *recordCursor, visit func(table *Table, name string, record lockstore.ElectionSet)) (count int) {
	start, tables := *cursor, s.ActiveTables()
	position, isListed := slices.BinarySearchFunc(tables, start.namespace, func(table *Table, name string) int { return cmp.Compare(table.GetName(), name) })
	if *cursor = (recordCursor{}); !isListed {
		start.name = ""
	}
	for _, table := range tables[position:] {
		if count++; count > electionset.SliceSize {
			*cursor = recordCursor{table.GetName(), ""}
			return count
		}
		for name, record := range table.IterateElectionSets(start.name) {
			if count++; count > electionset.SliceSize {
				*cursor = recordCursor{table.GetName(), name}
				return count
			}
			workcount.CountVisit()
			visit(table, name, record)
		}
		start.name = ""
	}
	return count
}

// setChecks is a leader's progress in comparing its registry with the records, and those with its registry.
type setChecks struct {
	setCursor    electionset.Cursor
	recordCursor recordCursor
	// nextRecordCheck is when the next visit of all records may start.
	nextRecordCheck clock.Instant
	// crashedSets is from the visit that ended at listedAt, and nextCrashedSets from the one in progress.
	crashedSets, nextCrashedSets []*peerpb.CrashedSet
	listedAt                     clock.Instant
}

// listSetChanges continues both comparisons by one slice.
func (s *State) listSetChanges(now clock.Instant) map[*Table][]*statepb.ElectionSet {
	checks, changes := &s.setChecks, map[*Table][]*statepb.ElectionSet{}
	if checks.setCursor != 0 || now >= s.nextSetCheck {
		if checks.setCursor == 0 {
			s.nextSetCheck = now.Add(setCheckInterval)
		}
		for summary := range s.electionSets.IterateSets(&checks.setCursor, now) {
			if table := s.tablesByName[summary.Namespace]; table != nil {
				if change := table.compareSet(summary); change != nil {
					changes[table] = append(changes[table], change)
					s.getWorklist().activateTable(table)
				}
			}
		}
	}
	if checks.recordCursor != (recordCursor{}) || now >= checks.nextRecordCheck {
		checks.nextRecordCheck = now.Add(setCheckInterval)
		mayHaveLeaders := map[*Table]bool{}
		s.visitSetRecords(&checks.recordCursor, func(table *Table, name string, record lockstore.ElectionSet) {
			checks.collectCrashedSet(table, name, record, now)
			if change := table.checkAbsentSet(&s.electionSets, name, record, mayHaveLeaders); change != nil {
				changes[table] = append(changes[table], change)
			}
		})
		if checks.recordCursor == (recordCursor{}) {
			s.finishCrashedSetList(now)
			s.inheritCrashedSets(changes, now)
		}
	}
	return changes
}

// appendSetCommands appends the commands that bring the records in step with this leader's registry.
// It repeats them until they are applied.
func (s *State) appendSetCommands(commands []*statepb.Command, now clock.Instant) []*statepb.Command {
	changes := s.listSetChanges(now)
	for _, table := range slices.SortedFunc(maps.Keys(changes), func(a, b *Table) int { return cmp.Compare(a.GetName(), b.GetName()) }) {
		if table.current == nil || table.IsFrozen() {
			continue
		}
		for sets := range slices.Chunk(changes[table], maxRecordedSets) {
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
	record, exists := t.FindElectionSet(summary.Name)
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

// checkAbsentSet returns the change that a record needs if its set has no member at this leader, or nil.
// mayHaveLeaders caches one result for each table.
func (t *Table) checkAbsentSet(registry *electionset.Registry, name string, record lockstore.ElectionSet, mayHaveLeaders map[*Table]bool) *statepb.ElectionSet {
	switch now := t.getContext().Now; {
	case registry.HasSet(t.Namespace.Name, name):
	case record.ListedUntilAge == 0:
		if _, isKnown := mayHaveLeaders[t]; !isKnown {
			mayHaveLeaders[t] = registry.MayLackMembers(t.arrivedAt, now) || t.hasSilentHolder(max(registry.StartedAt(), t.arrivedAt))
		}
		if !mayHaveLeaders[t] {
			record.ListedUntilAge = t.getLeaderAge() + electionset.FailedSetRetention
			return record.Encode(name)
		}
	case now >= t.getTimeAtAge(record.ListedUntilAge):
		return &statepb.ElectionSet{Name: name, Removed: true}
	}
	return nil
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
