package lockstate

// A snapshot names the records with unacknowledged changes, and has their chunks. A replica that loads it thus delays and sends only those.
// Replicas know of different acknowledgements, so both differ between them. Any replica's are sufficient
// for any other, because the copy under one secondary ID never loses a change.

import (
	"iter"
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// uncopiedRecordsVersion is the first format version with Record.uncopied_records.
	uncopiedRecordsVersion = 7
	// maxUncopiedNameCount bounds the names and IDs in one of those.
	maxUncopiedNameCount = 256
)

// listUncopiedRecords returns nil if the log has acknowledged every change, or if this replica does not know the records.
func (t *Table) listUncopiedRecords() []*statepb.UncopiedRecords {
	k := t.tracker
	if k == nil || t.Version() < uncopiedRecordsVersion || k.loggedIndex >= k.changedIndex ||
		k.unknownIndex > k.releasedIndex { // Guard RECORDS_KNOWN.
		return nil
	}
	k.extendBacklog() // Guard BACKLOG_COMPLETE.
	parts := []*statepb.UncopiedRecords{{Backlog: &statepb.CopyBacklog{AcknowledgedIndex: k.acknowledgedIndex, UnlistedIndex: k.unlistedIndex}}}
	for change := range k.iterateVisibleChanges(len(k.changes)) {
		last := parts[len(parts)-1]
		if change.kind == changeOfLock {
			last.LockNames = append(last.LockNames, change.name)
		} else {
			last.SessionIds = append(last.SessionIds, change.id)
		}
		if len(last.LockNames)+len(last.SessionIds) == maxUncopiedNameCount {
			parts = append(parts, &statepb.UncopiedRecords{})
		}
	}
	if k.dropped != nil {
		for keys := range slices.Chunk(k.dropped.keys, maxUncopiedNameCount) {
			parts = append(parts, &statepb.UncopiedRecords{DroppedKeys: keys})
		}
	}
	for _, queued := range k.backlog.chunks {
		parts = append(parts, &statepb.UncopiedRecords{Chunk: queued.CopyChunk})
	}
	return parts
}

// iterateVisibleChanges yields the latest change of each lock and session whose outputs wait, among the first count changes.
func (k *changeTracker) iterateVisibleChanges(count int) iter.Seq[*latestChange] {
	return func(yield func(*latestChange) bool) {
		for _, listed := range k.changes[:count] {
			if change := listed.change; change.index == listed.index && change.visibleIndex > k.releasedIndex && !yield(change) {
				return
			}
		}
	}
}

// restoreUncopiedRecords counts each record of a new tracker as changed at unknownIndex, the snapshot's last change.
func (k *changeTracker) restoreUncopiedRecords(parts []*statepb.UncopiedRecords, now clock.Instant) {
	addChange := func(change *latestChange) {
		change.index, change.visibleIndex = k.unknownIndex, k.unknownIndex // Guard RECORDS_DELAYED.
		k.changes, k.listedSize = append(k.changes, listedChange{change.index, change}), k.listedSize+change.estimateSize()
	}
	for _, part := range parts {
		for _, name := range part.LockNames {
			addChange(k.ensureLockChange([]byte(name)))
		}
		for _, id := range part.SessionIds {
			addChange(k.ensureSessionChange(id))
		}
		for _, key := range part.DroppedKeys {
			k.addDroppedKey(key)
		}
		if part.Chunk != nil {
			k.backlog.addChunk(part.Chunk, now)
		}
	}
	k.endedIndex, k.unknownIndex = k.unknownIndex, 0
	if backlog := parts[0].Backlog; backlog != nil {
		k.encodedIndex, k.unlistedIndex = k.changedIndex, backlog.UnlistedIndex
		k.acknowledgeChanges(&peerpb.CopyReply{Index: backlog.AcknowledgedIndex})
	}
}
