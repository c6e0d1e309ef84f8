package clientcore

import (
	"cmp"
	"container/heap"
	"errors"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Close ends the session's grants and acquisitions with ErrClosed, and closes its namespace sessions once those
// grants are released or StopTimeout has passed. done receives the first error once all have ended.
func (s *Session) Close(done Handler) {
	s.isClosed = true
	s.core.closeNamespaceSessions(s.namespaceSessions, newCloseGroup(done))
}

// Close fails all queries and watches with ErrClosed, and closes all sessions.
// An elector closes its own session, once its work has stopped.
func (c *Core) Close(done Handler) {
	c.isClosed = true
	for _, call := range c.listCalls() {
		if call.namespaceSession == nil {
			call.completeCall(ErrClosed)
		}
	}
	group, namespaceSessions := newCloseGroup(done), c.listNamespaceSessions()
	for _, e := range c.electors {
		group.remainingCount++
		e.closeGroups = append(e.closeGroups, group)
		e.Stop(ErrClosed)
		namespaceSessions = slices.DeleteFunc(namespaceSessions, func(a *namespaceSession) bool { return a.session == e.session })
	}
	c.closeNamespaceSessions(namespaceSessions, group)
}

// IsClosed reports whether Close was called.
func (c *Core) IsClosed() bool { return c.isClosed }

// GetCloseDelay returns the longest remaining stop timeout of the closing sessions.
func (c *Core) GetCloseDelay() (delay time.Duration) {
	for _, a := range c.listNamespaceSessions() {
		if !a.isEnded && a.closure != nil {
			delay = max(delay, a.closure.getRemainingDelay())
		}
	}
	return delay
}

// Abort follows Close, and completes the calls that are still unanswered.
func (c *Core) Abort() {
	for _, a := range c.listNamespaceSessions() {
		if !a.isEnded {
			c.endNamespaceSession(a, errDeadlinePassed)
		}
	}
	for _, e := range c.electors {
		e.advanceRevocations()
	}
}

// closeGroup collects the results of the closures that one caller waits for.
type closeGroup struct {
	remainingCount int
	err            error
	done           Handler
}

// newCloseGroup counts one result, which closeNamespaceSessions adds last.
func newCloseGroup(done Handler) *closeGroup { return &closeGroup{remainingCount: 1, done: done} }

func (g *closeGroup) addResult(c *Core, err error) {
	g.err = cmp.Or(g.err, err)
	if g.remainingCount--; g.remainingCount == 0 {
		c.QueueCompletion(g.done, g.err)
	}
}

func (c *Core) closeNamespaceSessions(namespaceSessions []*namespaceSession, group *closeGroup) {
	for _, a := range slices.Clone(namespaceSessions) {
		if !a.isEnded && a.closure == nil {
			c.startClosure(a)
		}
		if !a.isEnded {
			group.remainingCount++
			a.closure.groups = append(a.closure.groups, group)
		}
	}
	group.addResult(c, nil)
}

func (c *Core) startClosure(a *namespaceSession) {
	unreleasedCount := 0
	for a.grants.head != nil {
		grant := a.grants.head.operation.(*Acquisition)
		if grant.IsUndelivered { // No work runs under it, so it ends like an unfinished acquisition. Guard CLOSE_CANCELS_UNDELIVERED.
			grant.endGrant(ErrClosed)
			grant.setPhase(phaseCanceling)
			a.commands.moveToBack(&grant.call)
			continue
		}
		unreleasedCount++
		grant.delaysClose = true
		grant.loseGrant(ErrClosed)
	}
	cancellationCount := 0
	a.retryingCleanup = nil
	for _, call := range a.commands.collect() {
		// CLOSE_SESSION does the work of CANCEL, but keeps a minimum hold. A release still gets its own result.
		if acquisition := call.operation.(*Acquisition); acquisition.phase != phaseReleasing {
			needsCancel := acquisition.MinHoldMs != 0 && acquisition.sendCount > 0 && acquisition.endedSession == nil
			if acquisition.failAcquisition(ErrClosed, needsCancel); needsCancel {
				cancellationCount++
			}
		}
	}
	if a.deadline == clock.Never { // Nothing was ever sent.
		c.endNamespaceSession(a, ErrClosed)
		return
	}
	a.closure = &closure{unreleasedCount: unreleasedCount, cancellationCount: cancellationCount, stopAt: c.now.Add(a.session.StopTimeout)}
	a.closure.call = call{core: c, operation: a.closure, namespaceSession: a, dueAt: a.closure.stopAt}
	if !a.isRenewable() {
		a.renewAt = clock.Never
	}
	a.commands.moveToBack(&a.closure.call)
	a.closure.schedule()
}

// closure is the CLOSE_SESSION command of one namespace session.
type closure struct {
	call
	groups []*closeGroup
	// unreleasedCount counts the grants that the close has ended, and whose work may still run.
	unreleasedCount int
	// cancellationCount counts the unanswered CANCELs of acquisitions with a minimum hold.
	cancellationCount int
	// stopAt is the end of the stop timeout.
	stopAt clock.Instant
}

// getRemainingDelay returns how much longer the work under the ended grants may run.
func (c *closure) getRemainingDelay() time.Duration {
	if c.unreleasedCount == 0 {
		return 0
	}
	return max(c.stopAt.Sub(c.core.now), 0)
}

// isRenewable is false once a is closing, unless its deadline could pass during the stop timeout or the close that follows.
// Guard CLOSE_RENEWS_DURING_STOP_TIMEOUT.
func (a *namespaceSession) isRenewable() bool {
	return a.closure == nil || a.closure.getRemainingDelay() > 0 && a.deadline < a.closure.stopAt.Add(a.getRenewalInterval())
}

// schedule sends the command after the last of those CANCELs, and after the stop timeout if work may still run.
func (c *closure) schedule() {
	switch {
	case c.cancellationCount > 0:
	case c.unreleasedCount > 0 && c.dueAt > c.core.now:
		heap.Push(&c.core.delayed, &c.call)
	default:
		c.core.transmit(&c.call)
	}
}

// recordRelease ends the wait for the stop timeout at the last release.
func (c *closure) recordRelease() {
	if c.unreleasedCount--; c.unreleasedCount == 0 && c.isDelayed {
		c.core.transmit(&c.call)
	}
}

func (c *closure) buildRequest() *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: c.namespaceSession.namespace}
}

func (c *closure) handleResponse(response *meridianv1.Response) {
	// Whatever rejected an unconfirmed namespace session's commands also rejects its close.
	if c.namespaceSession.isConfirmed() {
		c.reportToGroups(GetResponseError(response))
	}
	c.core.endNamespaceSession(c.namespaceSession, ErrClosed)
}

func (c *closure) handleUnavailable(error) bool {
	// An unconfirmed namespace session gave the caller no lock, so the caller does not
	// wait for an owner that was never reached.
	if !c.namespaceSession.isConfirmed() {
		c.reportToGroups(nil)
	}
	return true
}

func (c *closure) handleNamespaceSessionEnd(cause error) {
	c.completeCall(nil)
	if errors.Is(cause, errDeadlinePassed) {
		c.reportToGroups(errCloseUnanswered)
	} else {
		c.reportToGroups(nil)
	}
}

func (c *closure) reportToGroups(err error) {
	for _, group := range c.groups {
		group.addResult(c.core, err)
	}
	c.groups = nil
}
