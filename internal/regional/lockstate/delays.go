package lockstate

// A leader shows no change to a remote record before the secondary has it, or a takeover could undo what a client knows.
// Each output has a dependency: the index of the latest such change that it can show. It is built at once, and
// sent when that index is acknowledged, or when the directory ends the copy and leaves the table with this group.

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/locktable"
)

const (
	// maxDelay outlasts the replacement of a secondary, and ends before a gateway's own timeout.
	maxDelay = 5 * time.Second
	// overdueScanInterval is how early an output may be rejected, so that a long stall causes few scans of all of them.
	overdueScanInterval = 100 * time.Millisecond
	// maxDelayedSize bounds the memory of a group's delayed outputs, each with delayedOutputOverhead.
	maxDelayedSize        = 256 << 20
	delayedOutputOverhead = 512
)

// delayedOutput has a response, an event or a change.
type delayedOutput struct {
	dependency uint64
	sequence   uint64
	delayedAt  clock.Instant
	size       int
	route      Route
	// response is encoded, because its strings may alias a log entry.
	response []byte
	change   *peerpb.LockChange
	// batch is nil unless response answers a request.
	batch *delayedBatch
	// incarnation is 0 unless response is an event of that session.
	incarnation uint64
}

// delayedOutputHeap implements heap.Interface, in the order of dependencies and then of arrival. The response to a
// repeated request has an early dependency, so a sorted slice would move most of its elements for each.
type delayedOutputHeap []*delayedOutput

func (h delayedOutputHeap) Len() int         { return len(h) }
func (h delayedOutputHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *delayedOutputHeap) Push(output any) { *h = append(*h, output.(*delayedOutput)) }

func (h delayedOutputHeap) Less(i, j int) bool {
	return h[i].dependency < h[j].dependency || h[i].dependency == h[j].dependency && h[i].sequence < h[j].sequence
}

func (h *delayedOutputHeap) Pop() any {
	last := len(*h) - 1
	output := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return output
}

// delayedBatch is complete once its last delayed response is sent.
type delayedBatch struct {
	batchKey
	responseCount int
	// isExecuted is set after the last request of the batch's last part.
	isExecuted bool
	// dividedBatches is the map that has had the batch between two parts, or nil.
	dividedBatches map[batchKey]*delayedBatch
}

type batchKey struct {
	gateway GatewayID
	id      uint64
}

// getReleasedIndex returns the highest dependency that does not delay an output.
func (t *Table) getReleasedIndex() uint64 {
	if t.tracker == nil {
		return math.MaxUint64
	}
	return t.tracker.releasedIndex
}

// awaitsSecondary reports whether any dependency can delay an output.
func (t *Table) awaitsSecondary() bool {
	return t.tracker != nil && t.tracker.changedIndex > t.tracker.releasedIndex && t.getContext().Output != nil
}

// getRequestDependency requires awaitsSecondary.
func (t *Table) getRequestDependency(c *call) uint64 {
	request := c.request
	switch request.Operation {
	case meridianv1.Operation_OPERATION_RENEW, meridianv1.Operation_OPERATION_ABANDON_SESSION, meridianv1.Operation_OPERATION_UNWATCH:
		return 0
	case meridianv1.Operation_OPERATION_POLL_ELECTION_SET:
		if t.RevokedLockCount == 0 { // Assignments are only advice.
			return 0
		}
	case meridianv1.Operation_OPERATION_GET, meridianv1.Operation_OPERATION_VALIDATE_TOKEN, meridianv1.Operation_OPERATION_FORCE_RELEASE:
		return t.getLockDependency(request.Name)
	case meridianv1.Operation_OPERATION_WATCH:
		// The response confirms the feed's changes, so it follows them.
		return max(t.getLockDependency(request.Name), t.watchers.feeds[feedKey{c.route.Gateway, request.WatchId}].dependency)
	default:
		if protocol.IsSessionCommand(request.Operation) {
			return t.getCommandDependency(request.SessionId, c.listNames())
		}
	}
	return t.tracker.changedIndex // Guard DELAY_LISTINGS.
}

func (t *Table) getCommandDependency(sessionID uint64, names []string) uint64 {
	dependency := t.getSessionDependency(sessionID) // Guard DELAY_SESSION.
	for _, name := range names {
		dependency = max(dependency, t.getLockDependency(name)) // Guard DELAY_HANDOVER.
	}
	return dependency
}

func (t *Table) getSessionDependency(id uint64) uint64 {
	dependency := max(t.tracker.unknownIndex, t.tracker.bySessionID[id].getVisibleIndex())
	if dropped := t.tracker.dropped; dropped != nil {
		dependency = max(dependency, dropped.getDependency(id))
	}
	return dependency
}

// getLockDependency includes the end or the revocation of a holder, which changes no record of the lock.
func (t *Table) getLockDependency(name string) uint64 {
	dependency := max(t.tracker.byName[name].getVisibleIndex(), t.tracker.unknownIndex) // Guard DELAY_UNLISTED.
	if dropped := t.tracker.dropped; dropped != nil {
		dependency = max(dependency, dropped.getDependency(getDroppedLockKey(name)))
	}
	if t.tracker.endedIndex <= t.tracker.releasedIndex {
		return dependency
	}
	if index := t.FindLock(name); index != 0 {
		if holder := t.Locks.Get(index).Holder; holder != 0 { // recordSharedLocks covers the other holders.
			if record := t.Sessions.Get(holder); record.HasEnded || record.IsRevoked { // Guard DELAY_ENDED_HOLDER.
				dependency = max(dependency, t.getSessionDependency(record.ID))
			}
		}
	}
	return dependency
}

// getGrantDependency returns the dependency of the event of a grant.
func (t *Table) getGrantDependency(granted locktable.Event) uint64 {
	if !t.awaitsSecondary() {
		return 0
	}
	names := []string{string(t.GetLockName(granted.Key.Lock))}
	if granted.HasSeveralLocks {
		names = t.ListGrantedNames(granted.Key.Session, granted.Key.AcquireID)
	}
	return t.getCommandDependency(t.Sessions.Get(granted.Key.Session).ID, names)
}

// delayResponse reports whether it has taken the response of c.
func (t *Table) delayResponse(c *call) bool {
	if c.leaseMilliseconds == 0 || c.request.Operation == meridianv1.Operation_OPERATION_DISCONNECT {
		return false
	}
	dependency := t.getRequestDependency(c)
	if dependency <= t.getReleasedIndex() {
		return false
	}
	if c.delayedBatch == nil {
		c.delayedBatch = &delayedBatch{}
	}
	c.delayedBatch.responseCount++
	t.delayOutput(delayedOutput{dependency: dependency, route: c.route, response: protocol.Marshal(&c.response), batch: c.delayedBatch})
	return true
}

// sendChange keeps the changes of a feed in order. A change of a prefix shows the whole table at one revision.
func (t *Table) sendChange(source *feed, change *peerpb.LockChange) {
	if t.awaitsSecondary() {
		dependency := t.tracker.changedIndex
		if source.prefix == nil {
			dependency = t.getLockDependency(change.State.Name)
		}
		source.dependency = max(source.dependency, dependency) // Guard DELAY_WATCHES.
	}
	if source.dependency > t.getReleasedIndex() {
		t.delayOutput(delayedOutput{dependency: source.dependency, route: Route{Gateway: source.gateway}, change: change})
	} else {
		t.getContext().Output.SendChange(source.gateway, change)
	}
}

func (t *Table) delayOutput(output delayedOutput) {
	output.delayedAt, output.size = t.getContext().Now, delayedOutputOverhead+len(output.response)+output.change.SizeVT()
	if t.shared.delayedSize += output.size; t.shared.delayedSize > maxDelayedSize {
		t.rejectOutput(&output, meridianv1.Status_STATUS_UNAVAILABLE, "too many responses wait for secondaries")
		return
	}
	t.shared.delayedCount++
	output.sequence = t.shared.delayedCount
	if len(t.delayed) == 0 {
		t.firstDelayedAt = output.delayedAt
	}
	heap.Push(&t.delayed, &output)
	t.markCopying()
}

// releaseOutputs sends the outputs that no longer wait, and rejects those that are overdue.
func (s *State) releaseOutputs(t *Table) {
	for len(t.delayed) > 0 {
		if output := t.delayed[0]; t.isDropped {
			// The end of the secondary ID may be the takeover that has activated the copy. Guard DELAY_DISCARDED.
			t.rejectOutput(output, meridianv1.Status_STATUS_RETRY, "the namespace has changed owner")
		} else if output.dependency <= t.getReleasedIndex() && t.isServing() { // Guard DELAY_LEASE.
			t.sendOutput(output)
		} else {
			break
		}
		heap.Pop(&t.delayed)
	}
	now := s.context.Now
	if len(t.delayed) == 0 || now.Sub(t.firstDelayedAt) <= maxDelay {
		return
	}
	t.firstDelayedAt = now
	t.delayed = slices.DeleteFunc(t.delayed, func(output *delayedOutput) bool {
		isOverdue := now.Sub(output.delayedAt) > maxDelay-overdueScanInterval
		if isOverdue {
			t.rejectOutput(output, meridianv1.Status_STATUS_UNAVAILABLE,
				"the secondary of namespace "+t.Namespace.Name+" has not acknowledged a change within "+maxDelay.String())
		} else {
			t.firstDelayedAt = min(t.firstDelayedAt, output.delayedAt)
		}
		return isOverdue
	})
	heap.Init(&t.delayed)
}

// rejectOutput drops an event or a change. Its recipient sees a gap in their numbers, and asks again.
func (t *Table) rejectOutput(output *delayedOutput, status meridianv1.Status, message string) {
	if output.batch == nil {
		t.shared.delayedSize -= output.size
		t.endNotificationDelay(output.incarnation)
		return
	}
	output.response = protocol.Marshal(&meridianv1.Response{Id: t.decodeResponse(output).Id, Status: status, Message: message})
	t.sendOutput(output)
}

// decodeResponse returns a message that the next event overwrites.
func (t *Table) decodeResponse(output *delayedOutput) *meridianv1.Response {
	response := &t.getContext().event
	*response = meridianv1.Response{}
	if err := response.UnmarshalVTUnsafe(output.response); err != nil {
		invariant.Failf("a delayed response of namespace %s cannot be decoded: %v", t.Namespace.Name, err)
	}
	return response
}

func (t *Table) sendOutput(output *delayedOutput) {
	recipient := t.getContext().Output
	if t.shared.delayedSize -= output.size; output.change != nil {
		recipient.SendChange(output.route.Gateway, output.change)
		return
	}
	response := t.decodeResponse(output)
	if output.incarnation != 0 {
		t.numberDelayedNotification(response)
	}
	recipient.SendResponse(output.route, response)
	if output.batch != nil {
		output.batch.finishResponse(recipient, output.route.Gateway)
	}
}

// finishResponse follows each delayed response of the batch.
func (b *delayedBatch) finishResponse(recipient Output, gateway GatewayID) {
	if b.responseCount--; b.responseCount == 0 && b.isExecuted {
		recipient.CompleteBatch(gateway, b.id)
	} else if b.responseCount == 0 && b.dividedBatches[b.batchKey] == b {
		delete(b.dividedBatches, b.batchKey)
	}
}

// startBatch precedes the first request of batch. It continues the count of the delayed responses to earlier parts.
func (s *State) startBatch(batch *peerpb.Batch) {
	if s.call.delayedBatch = nil; len(s.dividedBatches) > 0 { // Guard DELAY_PARTS.
		key := s.call.getBatchKey(batch)
		s.call.delayedBatch = s.dividedBatches[key]
		delete(s.dividedBatches, key)
	}
}

func (c *call) getBatchKey(batch *peerpb.Batch) batchKey {
	return batchKey{c.route.Gateway, cmp.Or(batch.Id, batch.DividedBatchId)}
}

// finishBatch follows the last request of batch. The reads that are deferred to the log are a later part of it.
func (s *State) finishBatch(batch *peerpb.Batch) {
	c := &s.call
	delayed, isLastPart := c.delayedBatch, batch.DividedBatchId == 0 && c.deferredSegments == nil
	if delayed == nil || delayed.responseCount == 0 {
		if c.Output != nil && isLastPart {
			c.Output.CompleteBatch(c.route.Gateway, batch.Id)
		}
		return
	}
	if delayed.batchKey, delayed.isExecuted = c.getBatchKey(batch), isLastPart; isLastPart {
		c.Output.DelayBatch(c.route.Gateway, batch.Id)
		return
	}
	if s.dividedBatches == nil {
		s.dividedBatches = map[batchKey]*delayedBatch{}
	}
	s.dividedBatches[delayed.batchKey], delayed.dividedBatches = delayed, s.dividedBatches
}
