package simulation

import (
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// callRetryInterval is below the latency of some calls, so copies overlap.
const callRetryInterval = 250 * time.Millisecond

// singleUseCaller follows docs/using/http-api.md with one session. Each call goes to any
// gateway, after any delay, so the commands of its session have no order, and only
// single_use keeps a late ACQUIRE from leaving an orphan lock.
type singleUseCaller struct {
	simulation *simulation
	name       string
	clock      *driftingClock
	gateways   []*node
	namespace  string
	ttl        time.Duration

	sessionID, incarnation, lastAcquireID uint64
	// deadline is provisional until the session has an incarnation.
	deadline clock.Instant
	hasEnded bool
	// isIdle is set once the faults and the caller's last acquisition have ended.
	isIdle bool
	held   *grant
}

// startSingleUseCaller adds a caller that is replaced whenever its session ends during the faults.
func (s *simulation) startSingleUseCaller() {
	c := &singleUseCaller{
		simulation: s, name: fmt.Sprint("caller", len(s.singleUseCallers)), clock: s.newClock(false, false),
		gateways:  drawItem(s.random, s.listGateways(s.drawRegion()), s.selectNodes((*node).IsGateway)),
		namespace: s.drawNamespace(), ttl: s.drawTTL(), sessionID: s.random.Uint64() | 1,
	}
	c.deadline, s.singleUseCallers = c.clock.read().Add(c.ttl), append(s.singleUseCallers, c)
	opening := c.newCommand(meridianv1.Operation_OPERATION_OPEN_SESSION)
	opening.Attach = &meridianv1.Attach{Nonce: s.random.Uint64(), TtlMs: clock.ToMilliseconds(c.ttl), Label: c.name}
	c.sendCall(opening, func(response *meridianv1.Response, _ time.Duration) {
		if response.Status == meridianv1.Status_STATUS_OK {
			c.incarnation = response.Incarnation
			c.startAcquisition()
		}
	})
	s.pollUntil(c.ttl/5, func() bool {
		if c.isAlive() && c.incarnation != 0 {
			c.sendCall(&meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: c.namespace, SessionIds: []uint64{c.sessionID}, Incarnations: []uint64{c.incarnation},
			}, func(*meridianv1.Response, time.Duration) {})
		}
		if c.hasEnded && s.now < s.faultsEndAt {
			s.startSingleUseCaller()
		}
		return c.hasEnded
	})
}

func (c *singleUseCaller) isAlive() bool {
	c.hasEnded = c.hasEnded || c.clock.read() >= c.deadline
	return !c.hasEnded
}

func (c *singleUseCaller) newCommand(operation meridianv1.Operation) *meridianv1.Request {
	return &meridianv1.Request{Operation: operation, Namespace: c.namespace, SessionId: c.sessionID, Incarnation: c.incarnation}
}

// sendCall applies the deadline rules to the response, and calls handle if the session is still alive.
func (c *singleUseCaller) sendCall(request *meridianv1.Request, handle responseHandler) {
	s, sentAt := c.simulation, c.clock.read()
	arrivalAt := s.now + s.drawLANDelay()
	if s.random.drawBool(0.1) {
		arrivalAt = max(arrivalAt, s.drawFaultEnd())
	}
	s.scheduleAt(arrivalAt, func() {
		drawItem(s.random, c.gateways...).executeCall(request, func(response *meridianv1.Response, submittedAt time.Duration) {
			if response.Status == meridianv1.Status_STATUS_SESSION_EXPIRED || len(response.Renewals) > 0 && response.Renewals[0] == 0 {
				c.hasEnded = true
			}
			if c.isAlive() {
				c.extendDeadline(response, sentAt)
				handle(response, submittedAt)
			}
		})
	})
}

func (c *singleUseCaller) extendDeadline(response *meridianv1.Response, sentAt clock.Instant) {
	deadline := sentAt.Add(min(clock.FromMilliseconds(response.ValidityMs), c.ttl))
	if response.Status == meridianv1.Status_STATUS_OK && (deadline > c.deadline || c.incarnation == 0) {
		c.deadline = deadline
	}
	if c.held != nil {
		c.held.deadline = c.deadline
	}
}

// repeatCall sends request until isDone is true or the session ends.
func (c *singleUseCaller) repeatCall(request *meridianv1.Request, isDone *bool, handle responseHandler) {
	if !*isDone && c.isAlive() {
		c.sendCall(request, handle)
		c.simulation.scheduleAfter(callRetryInterval, func() { c.repeatCall(request, isDone, handle) })
	}
}

// singleUseAcquisition is one acquire ID.
type singleUseAcquisition struct {
	*singleUseCaller
	request *meridianv1.Request
	// isDecided is set once the caller has an outcome, or has abandoned the acquisition.
	isDecided bool
	// isFinished is set at finishedAt, when the caller was told that the ID holds nothing.
	isFinished bool
	finishedAt time.Duration
}

func (c *singleUseCaller) startAcquisition() {
	s := c.simulation
	if c.isIdle = s.now >= s.faultsEndAt; c.isIdle {
		return
	}
	c.lastAcquireID++
	a := &singleUseAcquisition{singleUseCaller: c, request: c.newCommand(meridianv1.Operation_OPERATION_ACQUIRE)}
	a.request.Name, a.request.AcquireId, a.request.SingleUse, a.request.Wait = s.drawLockName(), c.lastAcquireID, true, s.random.drawBool(0.5)
	mode := s.drawMode(a.request.Name, 1)
	a.request.Shared, a.request.Permits = mode.IsShared(), mode.GetPermitCount()
	s.tracef("%s acquires %s/%s with ID %d, wait %t", c.name, c.namespace, a.request.Name, c.lastAcquireID, a.request.Wait)
	c.repeatCall(a.request, &a.isDecided, a.handleOutcome)
	s.scheduleAfter(s.random.drawLogDuration(time.Millisecond, 4*time.Second), func() {
		if !a.isDecided {
			a.cancel()
		}
	})
}

func (a *singleUseAcquisition) handleOutcome(response *meridianv1.Response, submittedAt time.Duration) {
	s, isGranted := a.simulation, response.Status == meridianv1.Status_STATUS_OK
	switch {
	case a.isFinished && submittedAt > a.finishedAt:
		s.countEvent("late single-use acquires")
		if isGranted || response.Status == meridianv1.Status_STATUS_QUEUED {
			s.failCheck(checkNoOrphan, "a late copy of {%v} by %s got %s, although that acquisition ended at %s", a.request, a.name, response.Status, a.finishedAt)
		}
	case a.isDecided:
	case isGranted:
		a.holdGrant(response.Token, int(response.Slot))
	case response.Status == meridianv1.Status_STATUS_LOCKED, response.Status == meridianv1.Status_STATUS_NOT_HELD,
		response.Reason == meridianv1.ErrorReason_ERROR_REASON_PERMIT_MISMATCH:
		a.finish() // The ID is used, so the caller need not cancel its other copies.
	}
}

func (a *singleUseAcquisition) holdGrant(token int64, slot int) {
	s := a.simulation
	s.countEvent("single-use grants")
	a.isDecided, a.held = true, &grant{
		Acquisition: &clientcore.Acquisition{Namespace: a.namespace, Name: a.request.Name, Mode: protocol.NewMode(a.request.Shared, a.request.Permits)},
		token:       token, slot: slot, holderName: a.name, holderClock: a.clock, names: []string{a.request.Name}, ttl: a.ttl, deadline: a.deadline,
	}
	s.recordGrant(a.held)
	s.scheduleAt(s.drawReleaseTime(), func() {
		// A grant that was lost stays in force until its deadline.
		if a.isAlive() {
			release := a.newCommand(meridianv1.Operation_OPERATION_RELEASE)
			release.Name, release.Token, a.held.isReleased = a.request.Name, token, true
			a.repeatCall(release, &a.isFinished, a.handleCleanup)
		}
	})
}

func (a *singleUseAcquisition) cancel() {
	cancellation := a.newCommand(meridianv1.Operation_OPERATION_CANCEL)
	cancellation.Name, cancellation.AcquireId, cancellation.SingleUse, a.isDecided = a.request.Name, a.request.AcquireId, true, true
	a.repeatCall(cancellation, &a.isFinished, a.handleCleanup)
}

func (a *singleUseAcquisition) handleCleanup(response *meridianv1.Response, _ time.Duration) {
	if !a.isFinished && response.Status == meridianv1.Status_STATUS_OK {
		a.finish()
	}
}

func (a *singleUseAcquisition) finish() {
	s := a.simulation
	if a.held != nil {
		a.held.releaseAcknowledgedAt = s.now
	}
	a.isDecided, a.isFinished, a.finishedAt, a.held = true, true, s.now, nil
	s.scheduleAfter(s.random.drawLogDuration(10*time.Millisecond, time.Second), a.startAcquisition)
}
