package lockstate

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// A table keeps its latest minTombstoneCount tombstones, whatever their age, or its part of maxOldTombstoneCount
	// if that is less. They count toward their identities' shares for as long as the table is idle.
	minTombstoneCount    = 1024
	maxOldTombstoneCount = 1 << 20
	// trimInterval separates the commands that each drop one slice, so that 400,000 tombstones can end per second.
	trimInterval = 20 * time.Millisecond
)

// tombstoneAges is what one replica knows about the ages of a table's tombstones.
type tombstoneAges struct {
	// The tombstones below expiredIndex are older than protocol.TombstoneRetention. Those below nextIndex will be at nextExpiryTime.
	expiredIndex, nextIndex uint64
	nextExpiryTime          clock.Instant
}

// appendTrimCommand appends the command that drops expired tombstones, and schedules the next scan for them.
func (t *Table) appendTrimCommand(commands []*statepb.Command, now clock.Instant) []*statepb.Command {
	ages, endIndex := &t.tombstoneAges, t.Tombstones.GetEndIndex()
	keptCount := min(minTombstoneCount, maxOldTombstoneCount/len(t.worklist.scans))
	if len(t.Tombstones.Keys) <= keptCount {
		return commands
	}
	if now >= ages.nextExpiryTime {
		*ages = tombstoneAges{expiredIndex: ages.nextIndex, nextIndex: endIndex - uint64(keptCount), nextExpiryTime: now.Add(protocol.TombstoneRetention)}
	}
	if ages.expiredIndex <= t.Tombstones.FirstIndex {
		t.scheduleScan(ages.nextExpiryTime)
		return commands
	}
	t.scheduleScan(now.Add(trimInterval))
	return append(commands, &statepb.Command{Kind: &statepb.Command_TrimTombstones{TrimTombstones: &statepb.TombstoneTrim{
		Namespace: t.Namespace.Name, TableId: t.Namespace.TableId, FirstIndex: min(ages.expiredIndex, t.Tombstones.FirstIndex+lockstore.TombstoneSliceSize),
	}}})
}

func (s *State) trimTombstones(trim *statepb.TombstoneTrim) {
	if table := s.findTable(trim.GetNamespace(), trim.GetTableId()); table != nil && !table.IsFrozen() {
		table.DropTombstones(trim.FirstIndex)
	}
}
