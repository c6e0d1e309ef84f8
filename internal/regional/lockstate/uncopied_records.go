package lockstate

// A snapshot does not say which records have unacknowledged changes, because replicas know of different acknowledgements.
// So while a copy is stalled, the leader logs them regularly. A replica that has loaded a snapshot then delays only their outputs.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// The records are logged after uncopiedRecordsInterval without progress, and again after that plus uncopiedByteTime for each byte.
	uncopiedRecordsInterval = time.Second
	uncopiedByteTime        = 10 * time.Microsecond
	// maxUncopiedRecordsSize bounds one command, with uncopiedRecordOverhead for each record.
	maxUncopiedRecordsSize = 1 << 20
	uncopiedRecordOverhead = 8
)

func (s *State) listUncopiedRecords() (lists []*statepb.UncopiedRecords) {
	if s.version < stalledCopyVersion {
		return nil
	}
	totalSize := 0
	for _, table := range s.copying.waiting {
		k, now := table.tracker, s.context.Now
		if k == nil || k.unknownIndex > k.releasedIndex || // Guard RECORDS_KNOWN.
			now < k.nextRecordsTime || !k.isStalled && !k.hasStalledSince(now.Add(-uncopiedRecordsInterval)) {
			continue
		}
		records, size := k.buildUncopiedRecords()
		k.nextRecordsTime = now.Add(uncopiedRecordsInterval + time.Duration(size)*uncopiedByteTime)
		if size <= maxUncopiedRecordsSize {
			lists = append(lists, records)
		}
		if totalSize += size; totalSize >= maxUncopiedRecordsSize {
			break
		}
	}
	return lists
}

// buildUncopiedRecords returns incomplete records if size exceeds maxUncopiedRecordsSize.
func (k *changeTracker) buildUncopiedRecords() (records *statepb.UncopiedRecords, size int) {
	records = &statepb.UncopiedRecords{Namespace: k.table.Namespace.Name, SecondaryId: k.secondaryID, Index: k.changedIndex}
	if size = (len(k.byName) + len(k.bySessionID)) * uncopiedRecordOverhead; size > maxUncopiedRecordsSize {
		return records, size
	}
	for name, change := range k.byName {
		if change.visibleIndex > k.releasedIndex {
			records.LockNames, size = append(records.LockNames, name), size+len(name)
		}
	}
	for id := range k.bySessionID {
		records.SessionIds = append(records.SessionIds, id)
	}
	slices.Sort(records.LockNames)
	slices.Sort(records.SessionIds)
	return records, size + len(records.Namespace)
}

func (s *State) applyUncopiedRecords(lists []*statepb.UncopiedRecords) {
	for _, records := range lists {
		k := s.findTracker(&peerpb.CopyReply{Namespace: records.Namespace, SecondaryId: records.SecondaryId})
		if k != nil && k.unknownIndex > k.releasedIndex && k.unknownIndex <= records.Index { // Guard RECORDS_CURRENT.
			k.addUncopiedRecords(records)
		}
	}
}

// addUncopiedRecords counts each record as changed at unknownIndex, which precedes every listed change.
func (k *changeTracker) addUncopiedRecords(records *statepb.UncopiedRecords) {
	var added []listedChange
	addChange := func(change *latestChange) {
		if change.visibleIndex = max(change.visibleIndex, k.unknownIndex); change.index == 0 {
			change.index = k.unknownIndex
			added, k.listedSize = append(added, listedChange{change.index, change}), k.listedSize+change.estimateSize()
		}
	}
	for _, name := range records.LockNames {
		addChange(k.ensureLockChange([]byte(name)))
	}
	for _, id := range records.SessionIds {
		addChange(k.ensureSessionChange(id))
	}
	k.changes, k.endedIndex, k.unknownIndex = append(added, k.changes...), max(k.endedIndex, k.unknownIndex), 0
}
