package lockstate

// A snapshot replaces the entries from which a restart would derive the events that the archive lacks. So it has their
// blocks, or names their spills. Those differ between replicas, but any replica's are true for any other.

import (
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// unstoredGrantsVersion is the first format version with Record.unstored_grants.
const unstoredGrantsVersion = 7

// listUnstoredGrants requires that all applied entries are committed. queuedWrites are final, and have left the state.
func (s *State) listUnstoredGrants(queuedWrites []grantlog.Write) (records []*statepb.UnstoredGrants) {
	if s.version < unstoredGrantsVersion { // Guard SNAPSHOT_HAS_GRANTS.
		return nil
	}
	appendRecord := func(write grantlog.Write, finality *statepb.GrantFinality) {
		if write.IsFetched || write.Block.Last == write.Block.After { // A restored table scans its held grants again.
			return
		}
		record := &statepb.UnstoredGrants{Namespace: write.Namespace, Settings: write.Settings, Block: write.Block, Finality: finality}
		if spill := write.Spill; spill != nil && spill.UnstoredBlock != nil { // Guard SNAPSHOT_HAS_UNSTORED_SPILLS.
			record.Block = spill.UnstoredBlock
		} else if spill != nil {
			record.Spill = &statepb.GrantSpill{Sequence: spill.Sequence, Size: uint64(spill.Size), RecordsSize: uint64(spill.RecordsSize), Checksum: spill.Checksum}
		}
		records = append(records, record)
	}
	for _, writes := range [][]grantlog.Write{queuedWrites, s.grants.finalWrites} {
		for _, write := range writes {
			appendRecord(write, nil)
		}
	}
	for _, r := range s.grants.busyRecorders {
		var finality *statepb.GrantFinality
		for i := range r.closed {
			if pending := &r.closed[i]; finality != nil || !r.isServed(pending) { // Guard SNAPSHOT_KEEPS_FINALITY.
				finality = &statepb.GrantFinality{LastIndex: pending.lastIndex, Dependency: pending.dependency}
			}
			appendRecord(r.buildWrite(&r.closed[i]), finality)
		}
	}
	return records
}

// loadUnstoredGrants copies record, which aliases the snapshot.
func (d *SnapshotDecoder) loadUnstoredGrants(record *statepb.UnstoredGrants) error {
	copied := &statepb.UnstoredGrants{}
	d.unstoredGrants = append(d.unstoredGrants, copied)
	return copied.UnmarshalVT(protocol.Marshal(record))
}

// restoreUnstoredGrants follows the start of the recorders, which have closed no block yet.
func (s *State) restoreUnstoredGrants(records []*statepb.UnstoredGrants) {
	recording := &s.grants
	for _, record := range records {
		write := grantlog.Write{Namespace: record.Namespace, Settings: record.Settings, Block: record.Block}
		if spill := record.Spill; spill != nil {
			write.Spill = &grantlog.Spill{Sequence: spill.Sequence, Size: int(spill.Size), RecordsSize: int(spill.RecordsSize), Checksum: spill.Checksum}
			recording.restoredSpills = append(recording.restoredSpills, write)
		}
		if recording.pendingSize += len(write.Block.Records); record.Finality == nil {
			recording.finalWrites = append(recording.finalWrites, write)
			continue
		}
		r := s.tablesByName[record.Namespace].recorder
		r.closed = append(r.closed, pendingBlock{block: write.Block, lastIndex: record.Finality.LastIndex, dependency: record.Finality.Dependency, spill: write.Spill})
		r.closedSize, r.finalRevision = r.closedSize+len(write.Block.Records), min(r.finalRevision, write.Block.After)
		if recording.lastIndex = max(recording.lastIndex, record.Finality.LastIndex); write.Spill != nil {
			recording.spillCount++
		}
	}
}
