package clientcore

import (
	"cmp"
	"errors"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// The methods in this file require an acquisition that has succeeded.

// Token returns the fencing token.
func (a *Acquisition) Token() int64 { return a.token }

// Slot returns the slot of a permit, or else 0.
func (a *Acquisition) Slot() int { return int(a.slot) }

// Deadline returns the instant before which the grant is valid, or 0 if it has
// ended. Renewals move it forward.
func (a *Acquisition) Deadline() clock.Instant {
	if !a.isActive() {
		return 0
	}
	return a.namespaceSession.deadline
}

func (a *Acquisition) isActive() bool { return a.phase == phaseHeld && !a.hasEndedEarly }

// EndBeforeRelease ends the grant, but keeps its locks until Release, so that its work has time to stop.
func (a *Acquisition) EndBeforeRelease() {
	if a.isActive() {
		a.endGrant(errReleased)
		a.hasEndedEarly = true
	}
}

// SetEndHook makes the core call hook when the grant ends, or now if it has.
// Unlike a Handler, hook runs synchronously, before any release or close is
// output, and must not call the core.
func (a *Acquisition) SetEndHook(hook func(cause error)) {
	if a.isActive() {
		a.endHook = hook
	} else {
		hook(a.endCause)
	}
}

// Release ends the grant and frees its locks. A successor other than "" is the
// label of the waiter that gets the lock, which must be the grant's only one.
// If there is no such waiter, the lock is released normally and done receives
// ErrFailedPrecondition. A repeated call shares the result of the first.
func (a *Acquisition) Release(successor string, done Handler) {
	switch a.phase {
	case phaseHeld:
		if successor != "" {
			err := protocol.ValidateLabel(successor)
			if len(a.AdditionalNames) > 0 {
				err = errors.New("a grant of several locks cannot have a successor")
			}
			if err != nil {
				a.core.QueueCompletion(done, wrapInvalidArgument(err))
				return
			}
		}
		a.endGrant(errReleased)
		a.sendRelease(successor, done)
	case phaseReleasing:
		a.done = joinHandlers(a.done, done)
	default:
		if a.delaysClose {
			a.delaysClose = false
			a.namespaceSession.closure.recordRelease()
		}
		a.core.QueueCompletion(done, a.releaseErr)
	}
}

func (a *Acquisition) sendRelease(successor string, done Handler) {
	if successor != "" {
		a.getElectionState().successor = successor
	}
	a.setPhase(phaseReleasing)
	a.done = done
	a.namespaceSession.commands.moveToBack(&a.call)
	a.core.transmit(&a.call)
}

// revokeGrant ends the grant, so that no renewal extends it, and returns its last deadline.
// The session holds the lock until sendRelease.
func (a *Acquisition) revokeGrant() (lastDeadline clock.Instant) {
	lastDeadline, a.releaseErr = a.namespaceSession.deadline, errGrantRevoked
	a.endGrant(errGrantRevoked)
	a.setPhase(phaseRevoked)
	return lastDeadline
}

func (a *Acquisition) handleReleaseResponse(response *meridianv1.Response) {
	err := GetResponseError(response)
	if response.Status == meridianv1.Status_STATUS_FAILED_PRECONDITION && a.election != nil && a.election.successor != "" {
		// The lock is still held, but the grant cannot become valid again.
		a.election.successor, a.releaseErr = "", err
		a.core.transmit(&a.call)
		return
	}
	a.finishRelease(cmp.Or(err, a.releaseErr))
}

func (a *Acquisition) finishRelease(err error) {
	a.releaseErr = err
	a.setPhase(phaseInactive)
	a.completeCall(err)
}

// loseGrant ends the grant without sending a release.
func (a *Acquisition) loseGrant(cause error) {
	a.endGrant(cause)
	a.finishRelease(cause)
}

func (a *Acquisition) endGrant(cause error) {
	a.endCause = cause
	if a.endHook != nil {
		a.endHook(cause)
		a.endHook = nil
	}
	if a.Observer != nil && a.isActive() { // A close ends a revoked grant again.
		a.Observer.ObserveEnd(cause)
	}
	if a.election != nil {
		for _, proclamation := range a.election.proclamations {
			proclamation.completeCall(cause)
		}
		a.election.proclamations = nil
	}
}
