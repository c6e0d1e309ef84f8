package clientcore

import (
	"cmp"
	"errors"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

type phase uint8

const (
	phaseInactive  phase = iota // Not started, or finished.
	phaseAcquiring              // ACQUIRE is in flight, delayed or queued.
	phaseCanceling              // The caller gave up; CANCEL is unanswered.
	phaseHeld                   // The grant is valid.
	phaseRevoked                // The grant has ended, but the application may still rely on its last deadline.
	phaseReleasing              // The grant has ended; RELEASE is unanswered.
)

// Acquisition is one attempt to acquire locks, and then the grant. The caller
// sets the exported fields, passes it to Session.Acquire once, and never copies it.
type Acquisition struct {
	Namespace       string
	Name            string
	AdditionalNames []string
	Value           []byte
	// MinHoldMs is Request.MinHoldMs.
	MinHoldMs uint32
	Mode      protocol.Mode
	// Wait queues for a lock that is taken, instead of failing with ErrLocked.
	Wait bool
	// WaitForAvailability retries instead of reporting ErrUnavailable or
	// ErrResourceExhausted. It also applies to the grant's commands.
	WaitForAvailability bool
	// IsUndelivered is for a caller that discards a grant which has ended. It clears the field as it passes the grant to the application.
	IsUndelivered bool
	// Observer may be nil.
	Observer Observer

	phase     phase
	wasQueued bool
	// isLastRequestQueued is set if the latest ACQUIRE was answered with QUEUED, so that no other can take effect.
	isLastRequestQueued bool
	slot                uint16
	// delaysClose is set from the close that has ended the grant until the first release.
	delaysClose bool
	// hasEndedEarly is set by EndBeforeRelease.
	hasEndedEarly bool
	call
	acquireID uint64
	token     int64
	// firstExpiryAt is when a namespace session first expired during phaseAcquiring, or 0.
	firstExpiryAt clock.Instant
	// endCause is why the grant ended.
	endCause error
	endHook  func(cause error)
	// releaseErr is the result of Release once the acquisition is inactive.
	releaseErr error
	election   *electionState
}

// Acquire starts acquisition. done receives nil once it is a grant.
func (s *Session) Acquire(acquisition *Acquisition, done Handler) {
	c, a := s.core, acquisition
	a.call = call{core: c, operation: a, done: done}
	if s.isClosed {
		a.completeCall(ErrClosed)
		return
	}
	if !c.admitCall(&a.call) {
		return
	}
	if a.Observer != nil {
		a.Observer.ObserveStart()
	}
	c.lastAcquireID++
	a.acquireID, a.phase = c.lastAcquireID, phaseAcquiring
	if a.Wait {
		c.waiters[a.acquireID] = a
	}
	s.bindCall(&a.call, a.Namespace)
	c.transmitUnlessThrottled(&a.call)
}

// Cancel fails the acquisition with cause, and withdraws it from the server in
// the background. It does nothing if the acquisition already has a result.
func (a *Acquisition) Cancel(cause error) {
	if a.phase == phaseAcquiring {
		a.failAcquisition(cause, a.sendCount > 0)
	}
}

// failAcquisition fails the acquisition with cause. needsCancel says that the server may
// have queued or granted it.
func (a *Acquisition) failAcquisition(cause error, needsCancel bool) {
	a.endedSession = nil
	if a.Observer != nil && a.phase == phaseAcquiring {
		a.Observer.ObserveResult(cause)
	}
	if !needsCancel {
		a.setPhase(phaseInactive)
		a.completeCall(cause)
		return
	}
	a.setPhase(phaseCanceling)
	a.report(cause)
	a.core.transmit(&a.call)
}

func (a *Acquisition) setPhase(next phase) {
	if a.phase == phaseAcquiring && a.Wait {
		delete(a.core.waiters, a.acquireID)
	}
	a.phase, a.backoffStep = next, 0
}

// acceptGrant requires a confirmed namespace session. By the invariant on Core.now, its
// deadline has not passed.
func (a *Acquisition) acceptGrant(granted *meridianv1.Response) {
	a.token, a.slot, a.Value = granted.Token, uint16(granted.Slot), nil
	a.setPhase(phaseHeld)
	if a.Observer != nil {
		a.Observer.ObserveResult(nil)
	}
	a.completeCall(nil)
	a.namespaceSession.grants.moveToBack(&a.call)
}

func (a *Acquisition) buildRequest() *meridianv1.Request {
	request := &a.core.request
	*request = meridianv1.Request{}
	request.Namespace, request.Name, request.AdditionalNames = a.Namespace, a.Name, a.AdditionalNames
	switch {
	case a.phase == phaseCanceling || a.endedSession != nil:
		request.Operation, request.AcquireId, request.ExistingOnly = meridianv1.Operation_OPERATION_CANCEL, a.acquireID, a.endedSession != nil
	case a.phase == phaseReleasing:
		request.Operation, request.Token = meridianv1.Operation_OPERATION_RELEASE, a.token
		if a.election != nil {
			request.Successor = a.election.successor
		}
	default:
		request.Operation, request.AcquireId = meridianv1.Operation_OPERATION_ACQUIRE, a.acquireID
		request.Wait, request.Value, request.MinHoldMs = a.Wait, a.Value, a.MinHoldMs
		request.Shared, request.Permits = a.Mode.IsShared(), a.Mode.GetPermitCount()
		a.isLastRequestQueued = false
	}
	return request
}

func (a *Acquisition) handleResponse(response *meridianv1.Response) {
	if a.namespaceSession.retryingCleanup == a {
		a.namespaceSession.resumeCleanups()
	}
	switch {
	case a.endedSession != nil:
		a.endedSession, a.sendCount = nil, 0
		a.core.transmit(&a.call)
	case a.phase == phaseCanceling && a.namespaceSession.closure != nil:
		a.failAcquisition(nil, false)
		a.namespaceSession.closure.cancellationCount--
		a.namespaceSession.closure.schedule()
	case a.isCleanup() && isRejectedUnexecuted(response.Status):
		a.report(GetResponseError(response))
		a.namespaceSession.parkRejectedCleanup(a)
	case a.phase == phaseReleasing:
		a.handleReleaseResponse(response)
	case a.phase == phaseCanceling:
		a.failAcquisition(nil, false)
	case response.Status == meridianv1.Status_STATUS_OK && a.namespaceSession.isNearlyExpired(response.ValidityMs):
		a.core.transmit(&a.call)
	case response.Status == meridianv1.Status_STATUS_OK:
		a.acceptGrant(response)
	case response.Status == meridianv1.Status_STATUS_QUEUED:
		a.wasQueued, a.isLastRequestQueued = true, true
		a.unschedule()
		a.suspendTimeout()
		a.core.scheduleRenewal(a.namespaceSession, a.core.now.Add(maxWaitingRenewalInterval))
	default:
		// LOCKED covers all transmissions. Any other rejection covers only the last, and
		// one from the owner only the copy of it that a gateway happened to deliver.
		mayHaveCopies := a.sendCount > 1 || response.Status == meridianv1.Status_STATUS_INVALID_ARGUMENT
		a.failAcquisition(GetResponseError(response), response.Status != meridianv1.Status_STATUS_LOCKED && mayHaveCopies)
	}
}

func (a *Acquisition) handleUnavailable(err error) bool {
	if a.isCleanup() {
		if !a.WaitForAvailability {
			a.report(err)
		}
		if closing := a.namespaceSession.closure; closing != nil && closing.cancellationCount > 0 {
			closing.handleUnavailable(err)
		}
		return a.namespaceSession.deferCleanup(a)
	}
	if a.WaitForAvailability || a.wasQueued {
		return true
	}
	a.Cancel(err)
	return false
}

// handleSessionLoss leaves the decision to WaitForAvailability, since the queue is gone.
func (a *Acquisition) handleSessionLoss(error) bool {
	a.wasQueued = false
	return true
}

// handleExpiry bounds the restarts of an acquisition, none of which can succeed
// while the round trip exceeds the session's TTL.
func (a *Acquisition) handleExpiry() (shouldRetry bool) {
	a.firstExpiryAt = cmp.Or(a.firstExpiryAt, a.core.now)
	return a.core.now.Sub(a.firstExpiryAt) < unavailableTimeout || a.handleUnavailable(errRepeatedExpiry)
}

func (a *Acquisition) handleNamespaceSessionEnd(cause error) {
	switch a.phase {
	case phaseAcquiring:
		// The ended namespace session may hold the lock, or get it from a delayed transmission. A queued waiter is skipped.
		if !a.isLastRequestQueued && a.sendCount > 0 && errors.Is(cause, errDeadlinePassed) {
			a.endedSession = cmp.Or(a.endedSession, a.namespaceSession)
		}
		a.namespaceSession.session.bindCall(&a.call, a.Namespace)
		if !errors.Is(cause, errDeadlinePassed) || a.handleExpiry() {
			a.core.retryCall(&a.call, 0)
		}
	case phaseHeld:
		a.loseGrant(cause)
	case phaseReleasing:
		a.finishRelease(cause)
	default:
		a.failAcquisition(nil, false)
	}
}

func (a *Acquisition) waitsForAvailability() bool { return a.WaitForAvailability }
