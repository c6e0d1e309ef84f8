package lockstate

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/contention"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// listContention answers LIST_KIND_CONTENTION. The first page has the counts since the query's cursor. Each page also
// scans a range of the waiters, because a queue that does not move causes no event.
func (t *Table) listContention(c *call) {
	if t.current == nil {
		c.reject(meridianv1.Status_STATUS_RETRY, "the group of namespace %s has not finished its upgrade", t.Namespace.Name)
		return
	}
	c.scannedCount += slotsPerItem * contention.SegmentCost
	s := t.ensureSampler(c)
	if s == nil {
		c.reject(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			"the group of namespace %s already has sampling windows for %d other namespaces", t.Namespace.Name, maxSamplerCount)
		return
	}
	list, query := c.request.List, c.request.List.Contention
	scope := fmt.Sprintf("%d.%s.%d.%d.%d.", c.view.LogId, t.Namespace.Group, t.Namespace.TableId, s.term, s.startedAt)
	since, isCursorValid := parseScopedNumber(query.GetCursor(), scope, uint64(c.Now), 63)
	start, isTokenValid := parseScopedNumber(list.PageToken, scope, 0, 31)
	if !isCursorValid || !isTokenValid {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the cursor or page_token is not from the sampling window of the current leader of namespace %s; start again", t.Namespace.Name)
		return
	}
	s.endsAt = max(s.endsAt, c.Now.Add(cmp.Or(clock.FromMilliseconds(query.GetWindowMs()), protocol.DefaultSamplingWindow)))
	if start == 0 {
		s.window.CloseSegment(c.Now)
	}

	summary, report := s.window.Summarize(clock.Instant(since)), &meridianv1.ContentionReport{}
	if start == 0 {
		report.Cursor, report.IntervalUs = fmt.Sprintf("%s%d", scope, c.Now), uint64(summary.End.Sub(summary.Start).Microseconds())
		report.Locks, report.Sources = summary.ListTopLocks(protocol.RankedLockCount), summary.ListSources(c.GetRegionName)
	}
	end := min(lockstore.WaiterSlot(start+protocol.MaxScannedRecords), t.Waiters.GetCapacity())
	queues, queueCount := s.scanQueues(lockstore.WaiterSlot(start), end)
	for _, queue := range queues {
		lock := summary.EnsureLock(queue.Name)
		if lock.MaxWaitUs = max(lock.MaxWaitUs, queue.MaxWaitUs); !slices.Contains(report.Locks, lock) {
			report.Locks = append(report.Locks, lock)
		}
	}
	for _, lock := range report.Locks {
		s.addPresentState(lock)
	}
	c.scannedCount += max(int(end)-int(start), 0) + slotsPerItem*queueCount
	if c.response.Page = (&meridianv1.ListPage{Contention: report}); end < t.Waiters.GetCapacity() {
		c.response.Page.NextPageToken = fmt.Sprintf("%s%d", scope, end)
	}
}

// parseScopedNumber returns the number of at most bitSize bits that follows scope in text, or fallback if text is empty.
func parseScopedNumber(text, scope string, fallback uint64, bitSize int) (number uint64, isValid bool) {
	if text == "" {
		return fallback, true
	}
	digits, isInScope := strings.CutPrefix(text, scope)
	number, err := strconv.ParseUint(digits, 10, bitSize)
	return number, isInScope && err == nil
}

// scanQueues returns the longest queues and the longest waits among the locks of the waiters from start up to end.
func (s *contentionSampler) scanQueues(start, end lockstore.WaiterSlot) (top []*meridianv1.LockContention, queueCount int) {
	t, age := s.table, max(s.table.getLeaderAge(), s.table.Age)
	var queues []*meridianv1.LockContention
	queuesByLock := map[lockstore.LockSlot]*meridianv1.LockContention{}
	for _, record := range t.Waiters.Iterate(start, end) {
		if t.Sessions.Get(record.Session).HasEnded {
			continue
		}
		queue := queuesByLock[record.Lock]
		if queue == nil {
			queue = &meridianv1.LockContention{Name: string(t.GetLockName(record.Lock)), WaiterCount: t.Locks.Get(record.Lock).WaiterCount}
			queuesByLock[record.Lock], queues = queue, append(queues, queue)
		}
		queue.MaxWaitUs = max(queue.MaxWaitUs, uint64(s.getTimeSince(record.Revision, record.StartAge, age).Microseconds()))
	}
	return append(protocol.SelectTopLocks(queues, protocol.CompareByQueue, protocol.RankedLockCount),
		protocol.SelectTopLocks(queues, protocol.CompareByWait, protocol.RankedLockCount)...), len(queues)
}

// addPresentState adds the queue's length, and the times of the first waiter and of the oldest grant.
func (s *contentionSampler) addPresentState(lock *meridianv1.LockContention) {
	t, age := s.table, max(s.table.getLeaderAge(), s.table.Age)
	index := t.FindLock(lock.Name)
	if index == 0 {
		return
	}
	record := t.Locks.Get(index)
	if lock.WaiterCount = record.WaiterCount; record.Waiters != 0 {
		first := t.Waiters.Get(record.Waiters)
		lock.MaxWaitUs = max(lock.MaxWaitUs, uint64(s.getTimeSince(first.Revision, first.StartAge, age).Microseconds()))
	}
	if !t.HasGrants(record) {
		return
	}
	if oldest := t.FindOldestGrant(index); t.HasLiveHolder(oldest) {
		grant := t.Locks.Get(oldest)
		lock.MaxHoldUs = max(lock.MaxHoldUs, uint64(s.getTimeSince(grant.Token, grant.StartAge, age).Microseconds()))
	}
}
