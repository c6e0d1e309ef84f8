package rpcadapter

import (
	"cmp"
	"context"
	"errors"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const maxWait = time.Hour

var errWaitElapsed = errors.New("wait_ms has elapsed")

func newAcquisitionEndedError(acquireID uint64) error {
	return newStatusError(meridianv1.Status_STATUS_ACQUISITION_ENDED,
		"acquire_id %d was aborted, canceled or released, or is below the session's %d highest ranges of used IDs; "+
			"take a new acquire_id from a counter", acquireID, protocol.MaxAcquireIDRanges)
}

// Acquire implements LockService.
func (s *Service) Acquire(ctx context.Context, call *meridianv1.AcquireRequest) (*meridianv1.AcquireResponse, error) {
	request, err := buildLockCommand(meridianv1.Operation_OPERATION_ACQUIRE, call, call.AdditionalLocks)
	if err != nil {
		return nil, err
	}
	wait := clock.FromMilliseconds(call.WaitMs)
	if wait > maxWait {
		return nil, newArgumentError("wait_ms (%d) must not exceed %d", call.WaitMs, maxWait.Milliseconds())
	}
	if call.AcquireId == 0 {
		return nil, newMissingNumberError("acquire_id", "number the session's acquisitions 1, 2, 3 and so on")
	}
	request.AcquireId, request.SingleUse, request.Wait, request.Value = call.AcquireId, true, wait > 0, call.Value
	request.MinHoldMs, request.Shared, request.Permits = call.MinHoldMs, call.Shared, call.Permits

	caller := getCaller(ctx)
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	started, err := caller.acquisitions.addAcquisition(request, interrupt)
	if err != nil {
		return nil, err
	}
	defer caller.acquisitions.removeAcquisition(started)
	// A failed call cancels nothing: the caller may have repeated it elsewhere and be using the grant.
	grant, err := s.awaitGrant(ctx, &waiter{
		connection: caller.sessions, poller: caller.poller, request: request, changed: started.changed, needsPoll: started.needsPoll,
	}, wait)
	if errors.Is(err, errWaitElapsed) {
		return nil, newStatusError(meridianv1.Status_STATUS_QUEUED,
			"acquire_id %d is still queued after wait_ms (%d); repeat the call or call Cancel", call.AcquireId, call.WaitMs)
	}
	return grant, err
}

// waiter follows one acquisition through the queue.
type waiter struct {
	connection *connection
	poller     *poller
	request    *meridianv1.Request
	changed    <-chan struct{}
	needsPoll  <-chan struct{}
	// isPollUrgent is set from a signal on needsPoll until the next poll is joined.
	isPollUrgent bool
	// timeout is nil until the acquisition has been queued.
	timeout <-chan time.Time
	// outageErr is set if the latest poll found the namespace unavailable. The queue may then be gone.
	outageErr error
}

// awaitGrant takes a grant only from the response to an ACQUIRE, which has the
// token and a validity from the same instant. Events only prompt a transmission.
func (s *Service) awaitGrant(ctx context.Context, w *waiter, wait time.Duration) (*meridianv1.AcquireResponse, error) {
	receivedAt := clock.Now()
	for {
		elapsed := clock.Now().Sub(receivedAt)
		response, err := w.connection.execute(ctx, w.request)
		switch {
		case ctx.Err() != nil && (isTransient(err) || response.GetStatus() == meridianv1.Status_STATUS_QUEUED):
			return nil, getContextError(ctx)
		case err != nil && getStatus(err) == meridianv1.Status_STATUS_NOT_HELD:
			return nil, newAcquisitionEndedError(w.request.AcquireId)
		case err != nil && (w.timeout == nil || !isTransient(err) || isSessionLoss(err)):
			return nil, err
		case err == nil && response.Status == meridianv1.Status_STATUS_OK:
			// The caller sent its request before receivedAt, so its clock had advanced
			// by at least SubtractMargin(elapsed) at this transmission.
			validity := s.getDrift().SubtractMargin(elapsed) + clock.FromMilliseconds(response.ValidityMs)
			return &meridianv1.AcquireResponse{
				Token: response.Token, Slot: response.Slot, ValidityMs: clock.ToMilliseconds(validity), AcquireId: w.request.AcquireId,
			}, nil
		case w.timeout == nil:
			w.timeout = time.After(wait - clock.Now().Sub(receivedAt))
			w.request.ExistingOnly = true // While it is queued, such a request renews no session that holds a lock.
		}
		if err := w.waitForChange(ctx, err != nil); err != nil {
			return nil, err
		}
	}
}

// waitForChange polls the session until the ACQUIRE should be sent again.
// hasFailed says that its latest transmission was not answered by the owner.
func (w *waiter) waitForChange(ctx context.Context, hasFailed bool) error {
	for {
		if needsTransmission, err := w.waitForPoll(ctx, hasFailed); needsTransmission || err != nil {
			return err
		}
	}
}

// waitForPoll is one round of waitForChange.
func (w *waiter) waitForPoll(ctx context.Context, hasFailed bool) (needsTransmission bool, err error) {
	session := sessionKey{w.request.SessionId, w.request.Incarnation}
	joined := w.poller.joinPoll(pollKey{w.request.Namespace, w.isPollUrgent}, session)
	w.isPollUrgent = false
	defer w.poller.leavePoll(joined, session)
	select {
	case <-w.changed:
		return true, nil
	case <-w.needsPoll:
		w.isPollUrgent = true // The joined poll may be on its way to the previous owner.
		return false, nil
	case <-w.timeout:
		return false, cmp.Or(w.outageErr, errWaitElapsed)
	case <-ctx.Done():
		return false, getContextError(ctx)
	case <-joined.done:
	}
	if w.outageErr = nil; getStatus(joined.err) == meridianv1.Status_STATUS_UNAVAILABLE {
		w.outageErr = joined.err
	}
	switch {
	case isTransient(joined.err) && !isSessionLoss(joined.err) && !w.connection.isClosed():
		return false, nil // The queue outlasts an outage.
	case joined.err != nil:
		return false, joined.err
	default:
		return hasFailed || joined.endedSessions[session], nil // If the session has ended, the ACQUIRE reports that.
	}
}
