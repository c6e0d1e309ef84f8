package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// CountBlockedAcquires returns the number of requests in batch if it is at most maxCount, and
// each would wait behind another session's exclusive grant. Otherwise it returns 0. batch may be nil.
func (s *State) CountBlockedAcquires(batch *peerpb.Batch, maxCount int) (count int) {
	for segment, segments, err := protocol.CutSegment(batch.GetSegments()); err == nil; segment, segments, err = protocol.CutSegment(segments) {
		for item, items, err := protocol.CutItem(segment.Items); err == nil; item, items, err = protocol.CutItem(items) {
			var request meridianv1.Request
			if count++; count > maxCount || request.UnmarshalVTUnsafe(item) != nil || !s.isBlockedAcquire(&request) {
				return 0
			}
		}
	}
	return count
}

func (s *State) isBlockedAcquire(request *meridianv1.Request) bool {
	if request.Operation != meridianv1.Operation_OPERATION_ACQUIRE || !request.Wait {
		return false
	}
	table := s.tablesByName[request.Namespace]
	if table == nil || table.current == nil || table.IsFrozen() {
		return false
	}
	record := table.Locks.GetOrZero(table.FindLock(request.Name))
	return record.Holder != 0 && record.Mode == protocol.ModeExclusive && table.Sessions.Get(record.Holder).ID != request.SessionId
}
