package lockstate

// A stale waiter that is probed only after the release has committed needs a second commit
// for its answer. So the leader probes it when the release arrives, and the answer commits
// with the release, or right behind it. This changes only when the probe is sent.

import (
	"math"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxInspectedBatchSize exempts the batches of a leader near its capacity, where decoding
	// each request twice would cost throughput.
	maxInspectedBatchSize = 2048
	// noAcquireID makes a probe deliver only its notification count.
	noAcquireID = math.MaxUint64
)

// ProbeSuccessors probes the stale waiters that the releases of an unlogged batch will grant to.
// If the batch has no other request, it returns the gateway of the last such waiter, and else 0.
func (s *State) ProbeSuccessors(getContext func() *Context, batch *peerpb.Batch) (answering GatewayID, hasProbed bool) {
	if len(batch.Segments) > maxInspectedBatchSize {
		return 0, false
	}
	hasOtherRequest := false
	for segment, segments, err := protocol.CutSegment(batch.Segments); err == nil; segment, segments, err = protocol.CutSegment(segments) {
		for item, items, err := protocol.CutItem(segment.Items); err == nil; item, items, err = protocol.CutItem(items) {
			if t, successor := s.findStaleSuccessor(item); successor != 0 {
				key := t.waiters.get(successor).waiterKey
				t.probeWaiter(key, 0, getContext())
				t.probeNextWaiters(key.lock, getContext())
				known := &t.liveness[key.session]
				known.earlyAcquireID, answering, hasProbed = key.acquireID, known.route.Gateway, true
			} else {
				hasOtherRequest = true
			}
		}
	}
	if hasOtherRequest {
		return 0, hasProbed
	}
	return answering, hasProbed
}

// findStaleSuccessor returns the slot 0 unless item is a release whose successor needs a probe.
func (s *State) findStaleSuccessor(item []byte) (*Table, waiterSlot) {
	var request meridianv1.Request
	if request.UnmarshalVTUnsafe(item) != nil || request.Operation != meridianv1.Operation_OPERATION_RELEASE {
		return nil, 0
	}
	t := s.tablesByName[request.Namespace]
	if t == nil || t.waiters.getCount() == 0 || t.IsFrozen() {
		return nil, 0
	}
	lockIndex := t.findOwnLock(t.findSession(request.SessionId), request.Name, protocol.Token(request.Token))
	if lockIndex == 0 {
		return nil, 0
	}
	successor := t.locks.get(lockIndex).waiters
	if request.Successor != "" {
		successor = t.findNamedSuccessor(lockIndex, request.Successor)
	}
	if successor == 0 || !t.sessions.get(t.waiters.get(successor).session).isStale || !t.canProbe(successor) {
		return nil, 0
	}
	return t, successor
}

// finishEarlyProbe delivers the grant's notification count once its ACQUIRE is answered with
// the token. Until then the client must see a gap, because the early probe may be lost.
func (t *Table) finishEarlyProbe(index sessionSlot, c *call) {
	if known := &t.liveness[index]; known.earlyNotificationCount != 0 && c.response.Token != 0 && c.getAcquireID() == known.earlyAcquireID {
		c.event = meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC, AcquireId: noAcquireID, NotificationCount: known.earlyNotificationCount}
		known.earlyNotificationCount = 0
		t.sendEvent(index, c.Context)
	}
}
