package lockstate

// A snapshot names the records with unacknowledged changes, so that a replica that loads it delays only their outputs.
// Replicas know of different acknowledgements, so those names differ between them. Any replica's are sufficient
// for any other, because the copy under one secondary ID never loses a change.

import "github.com/cinderholt/meridian/internal/regional/lockstate/statepb"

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
	parts := []*statepb.UncopiedRecords{{}}
	for _, listed := range k.changes {
		last := parts[len(parts)-1]
		switch change := listed.change; {
		case change.index != listed.index || change.visibleIndex <= k.releasedIndex:
		case change.kind == changeOfLock:
			last.LockNames = append(last.LockNames, change.name)
		case change.kind == changeOfSession:
			last.SessionIds = append(last.SessionIds, change.id)
		}
		if len(last.LockNames)+len(last.SessionIds) == maxUncopiedNameCount {
			parts = append(parts, &statepb.UncopiedRecords{})
		}
	}
	return parts
}

// restoreUncopiedRecords counts each record of a new tracker as changed at unknownIndex, the snapshot's last change.
func (k *changeTracker) restoreUncopiedRecords(parts []*statepb.UncopiedRecords) {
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
	}
	k.endedIndex, k.unknownIndex = k.unknownIndex, 0
}
