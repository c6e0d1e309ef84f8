// Package reference_test compares the lock table with a model of the rules in docs/concepts/queues.md and shared-locks.md.
//
// The model shares no code or data structure with the table. It has no queues and tracks no changes: it keeps
// one list of acquisitions, and after each command applies the rules to all of them until none applies.
// It omits values, capacity limits and the missed turns of remote callers and of multi-lock acquisitions.
package reference_test

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

type session struct {
	id                                          uint64
	isStale, isDisconnected, isRevoked, isEnded bool
	// missedLock is the lock whose turn the session has just canceled.
	missedLock string
	// promotedID is the highest ID that has taken a missed turn.
	promotedID uint64
}

type acquisition struct {
	session     *session
	id          uint64
	names       []string
	minHold     time.Duration
	isSingleUse bool
	isShared    bool
	permitCount int
	// connection is that of its latest ACQUIRE.
	connection uint64
	// A waiter with a promotion precedes all without. Lower values are earlier.
	promotion, arrival int
	// isDeferred is set while the acquisition is suspended only for a predecessor's hold.
	isOffered, isSuspended, isDeferred bool
	// isUsed is set once a single-use acquisition must never start again.
	isUsed bool
}

// grant is one lock of a granted acquisition. It is retained while it has no holder.
type grant struct {
	name              string
	acquisition       *acquisition
	isHeld            bool
	startAge, holdEnd time.Duration
}

// notification is an event for an acquisition.
type notification struct {
	event                            meridianv1.Event
	sessionID, acquireID, connection uint64
}

type model struct {
	age            time.Duration
	hasPredecessor bool
	// connection carries the current command.
	connection uint64
	waiters    []*acquisition
	// grants is in the order of their starts.
	grants        []*grant
	sequence      int
	notifications []notification
	// ruleCounts shows that a run has reached each rule.
	ruleCounts map[string]int
}

func (m *model) takeSequence() int { m.sequence++; return m.sequence }

// listQueue returns the waiters for name that are not suspended, in order.
func (m *model) listQueue(name string) (queue []*acquisition) {
	for _, a := range m.waiters {
		if !a.isSuspended && slices.Contains(a.names, name) {
			queue = append(queue, a)
		}
	}
	slices.SortFunc(queue, func(a, b *acquisition) int {
		const noPromotion = 1 << 30
		return cmp.Or(cmp.Compare(cmp.Or(a.promotion, noPromotion), cmp.Or(b.promotion, noPromotion)), cmp.Compare(a.arrival, b.arrival))
	})
	return queue
}

func (m *model) countWaiters(name string) (count int) {
	for _, a := range m.waiters {
		if slices.Contains(a.names, name) {
			count++
		}
	}
	return count
}

func (a *acquisition) isExclusive() bool { return !a.isShared && a.permitCount == 0 }

// fitsBeside reports whether a can hold a lock together with all of others.
func (a *acquisition) fitsBeside(others []*acquisition) bool {
	return !slices.ContainsFunc(others, func(other *acquisition) bool {
		areShared, arePermits := a.isShared && other.isShared, a.permitCount == other.permitCount && len(others) < a.permitCount
		return !areShared && !arePermits
	})
}

func (m *model) listGrants(name string) []*grant {
	return slices.DeleteFunc(slices.Clone(m.grants), func(g *grant) bool { return g.name != name })
}

func (m *model) listGrantees(name string) (grantees []*acquisition) {
	for _, g := range m.listGrants(name) {
		grantees = append(grantees, g.acquisition)
	}
	return grantees
}

func isQueued(a *acquisition) bool { return !a.isOffered }

// listOccupants returns the acquisitions that have a grant or an offer of name.
func (m *model) listOccupants(name string) []*acquisition {
	return append(m.listGrantees(name), slices.DeleteFunc(m.listQueue(name), isQueued)...)
}

// listPredecessors returns the waiters ahead of a in the queue of name.
func (m *model) listPredecessors(a *acquisition, name string) []*acquisition {
	queue := m.listQueue(name)
	return queue[:slices.Index(queue, a)]
}

// hasTurns reports whether only offers precede a in its queues, and it fits beside those and the grants.
func (m *model) hasTurns(a *acquisition) bool {
	return !slices.ContainsFunc(a.names, func(name string) bool {
		predecessors := m.listPredecessors(a, name)
		return slices.ContainsFunc(predecessors, isQueued) || !a.fitsBeside(append(m.listGrantees(name), predecessors...))
	})
}

// isNextForRoom reports whether only offers precede a in the queue of a lock that has room for some acquisition.
func (m *model) isNextForRoom(a *acquisition) bool {
	return slices.ContainsFunc(a.names, func(name string) bool {
		predecessors := m.listPredecessors(a, name)
		occupants := append(m.listGrantees(name), predecessors...)
		return !slices.ContainsFunc(predecessors, isQueued) && (len(occupants) == 0 || occupants[0].fitsBeside(occupants))
	})
}

// canPassOffers reports whether a, which has just entered its queues, can be granted without affecting any offer.
func (m *model) canPassOffers(a *acquisition) bool {
	return !slices.ContainsFunc(a.names, func(name string) bool {
		return slices.ContainsFunc(m.listPredecessors(a, name), isQueued) || !a.fitsBeside(m.listOccupants(name))
	})
}

// admitsNewcomer reports whether a, which is in no queue, would get name at once.
func (m *model) admitsNewcomer(a *acquisition, name string) bool {
	return !slices.ContainsFunc(m.listQueue(name), isQueued) && a.fitsBeside(m.listOccupants(name))
}

func (m *model) listHeldGrants(a *acquisition) []*grant {
	return slices.DeleteFunc(slices.Clone(m.grants), func(g *grant) bool { return !g.isHeld || g.acquisition != a })
}

func (m *model) removeGrant(removed *grant) {
	m.grants = slices.DeleteFunc(m.grants, func(g *grant) bool { return g == removed })
}

func (*model) isReachable(a *acquisition) bool { return a.isSingleUse || !a.session.isDisconnected }

func (m *model) mustOutwaitPredecessor(a *acquisition) bool {
	return m.hasPredecessor && m.age < a.minHold
}

func (m *model) notify(event meridianv1.Event, a *acquisition, acquireID uint64) {
	m.notifications = append(m.notifications, notification{event, a.session.id, acquireID, a.connection})
}

func (m *model) removeWaiters(matches func(*acquisition) bool) {
	m.waiters = slices.DeleteFunc(m.waiters, matches)
}

func (m *model) grantLocks(a *acquisition) {
	m.removeWaiters(func(other *acquisition) bool { return other == a })
	for _, name := range a.names {
		if len(m.listGrants(name)) > 0 {
			m.ruleCounts[map[bool]string{true: "further reader", false: "further permit"}[a.isShared]]++
		}
		m.grants = append(m.grants, &grant{name: name, acquisition: a, isHeld: true, startAge: m.age, holdEnd: m.age + a.minHold})
	}
}

func (m *model) suspend(a *acquisition) {
	a.isSuspended, a.isOffered, a.promotion = true, false, 0
	m.notify(meridianv1.Event_EVENT_RESYNC, a, a.id)
}

// settle applies the rules of the queue until none applies. claimant has sent the current ACQUIRE, or is nil.
func (m *model) settle(claimant *acquisition) {
	for slices.ContainsFunc(m.waiters, m.withdrawOffer) {
		continue
	}
	for slices.ContainsFunc(slices.Clone(m.waiters), func(a *acquisition) bool {
		rule := m.applyRule(a, a == claimant)
		m.ruleCounts[rule]++
		return rule != ""
	}) {
		continue
	}
}

// withdrawOffer reports whether it has withdrawn the offer of a, which a waiter that entered ahead of it has displaced.
func (m *model) withdrawOffer(a *acquisition) bool {
	if !a.isOffered || m.hasTurns(a) {
		return false
	}
	a.isOffered = false
	m.ruleCounts["withdrawn offer"]++
	return true
}

// applyRule returns the name of the rule that it has applied to a, or "".
func (m *model) applyRule(a *acquisition, isClaimant bool) string {
	switch {
	case a.isSuspended:
		return ""
	case !m.isReachable(a) && m.isNextForRoom(a):
		m.suspend(a)
		return "suspension after a disconnect"
	case !m.hasTurns(a):
		return ""
	case isClaimant:
		m.grantLocks(a)
		return "claim"
	case a.isOffered:
		return ""
	case a.isSingleUse || a.session.isStale:
		a.isOffered = true
		m.notify(meridianv1.Event_EVENT_RESYNC, a, a.id)
		return "offer"
	default:
		m.grantLocks(a)
		m.notify(meridianv1.Event_EVENT_GRANTED, a, a.id)
		return "direct grant"
	}
}

// admit reports whether the session may execute a command, which then shows that it is alive.
func (*model) admit(s *session) bool {
	if s.isEnded || s.isRevoked {
		return false
	}
	s.isStale, s.isDisconnected = false, false
	return true
}

func (m *model) acquire(a *acquisition, wait, existingOnly bool) meridianv1.Status {
	switch heldCount := len(m.listHeldGrants(a)); {
	case !m.admit(a.session):
		return meridianv1.Status_STATUS_SESSION_EXPIRED
	case heldCount == len(a.names):
		return meridianv1.Status_STATUS_OK
	case heldCount > 0:
		return meridianv1.Status_STATUS_INVALID_ARGUMENT
	case slices.Contains(m.waiters, a):
		m.resumeDeferred(a)
		if a.isDeferred = a.isSuspended && m.mustOutwaitPredecessor(a); a.isSuspended && !a.isDeferred {
			a.isSuspended = false
			m.ruleCounts["resumption"]++
			if m.canPassOffers(a) {
				m.grantLocks(a)
			}
		}
	case existingOnly || a.isUsed:
		return meridianv1.Status_STATUS_NOT_HELD
	case m.resumeDeferred(a):
		m.settle(nil)
		return m.acquire(a, wait, existingOnly)
	case m.hasOtherPermitCount(a):
		a.isUsed = a.isSingleUse
		m.ruleCounts["other number of permits"]++
		return meridianv1.Status_STATUS_FAILED_PRECONDITION
	case !m.mustOutwaitPredecessor(a) && !slices.ContainsFunc(a.names, func(name string) bool { return !m.admitsNewcomer(a, name) }):
		a.isUsed = a.isSingleUse
		m.grantLocks(a)
		return meridianv1.Status_STATUS_OK
	case !wait:
		return m.rejectTry(a)
	default:
		m.enqueue(a)
	}
	a.connection = m.connection
	if m.settle(a); len(m.listHeldGrants(a)) > 0 {
		return meridianv1.Status_STATUS_OK
	}
	return meridianv1.Status_STATUS_QUEUED
}

// resumeDeferred queues the waiters that share a lock with rival, if both have outlasted a predecessor's hold.
func (m *model) resumeDeferred(rival *acquisition) (hasResumed bool) {
	isDue := func(a *acquisition) bool { return a.minHold != 0 && !m.mustOutwaitPredecessor(a) }
	for _, a := range m.waiters {
		if a.isDeferred && isDue(a) && isDue(rival) && slices.ContainsFunc(rival.names, func(name string) bool { return slices.Contains(a.names, name) }) {
			a.isDeferred, a.isSuspended, hasResumed = false, false, true
			m.resumeDeferred(a)
		}
	}
	return hasResumed
}

func (m *model) hasOtherPermitCount(a *acquisition) bool {
	return a.permitCount != 0 && slices.ContainsFunc(append(m.listGrantees(a.names[0]), m.waiters...), func(other *acquisition) bool {
		return other.permitCount != 0 && other.permitCount != a.permitCount && other.names[0] == a.names[0]
	})
}

// isReserved reports whether name has no grant, but a multi-lock waiter that still lacks another lock.
func (m *model) isReserved(name string) bool {
	return len(m.listOccupants(name)) == 0 && len(m.listQueue(name)) > 0
}

func (m *model) rejectTry(a *acquisition) meridianv1.Status {
	isLocked := func(name string) bool {
		queue := m.listQueue(name)
		return !a.fitsBeside(m.listGrantees(name)) || len(queue) > 0 && !queue[0].isOffered
	}
	if !m.mustOutwaitPredecessor(a) && !slices.ContainsFunc(a.names, isLocked) {
		m.ruleCounts["try during an offer"]++
		return meridianv1.Status_STATUS_RETRY
	}
	a.isUsed = a.isSingleUse
	return meridianv1.Status_STATUS_LOCKED
}

func (m *model) enqueue(a *acquisition) {
	a.arrival, a.promotion, a.isOffered, a.isUsed = m.takeSequence(), 0, false, a.isSingleUse
	a.isDeferred = m.mustOutwaitPredecessor(a)
	if a.isSuspended = a.isDeferred; a.isSuspended {
		m.ruleCounts["wait for a predecessor's hold"]++
	} else {
		if len(a.names) == 1 && !a.isShared && a.session.missedLock == a.names[0] && !m.isReserved(a.names[0]) {
			a.promotion, a.session.promotedID = a.arrival, max(a.session.promotedID, a.id)
			m.ruleCounts["missed turn"]++
		}
		a.session.missedLock = ""
	}
	m.waiters = append(m.waiters, a)
}

// endGrant keeps the grant for its minimum hold, unless no application has seen it.
func (m *model) endGrant(g *grant, mayHaveBeenUsed bool) {
	if g.isHeld = false; !mayHaveBeenUsed || g.holdEnd <= m.age {
		m.removeGrant(g)
	} else {
		m.ruleCounts["retention"]++
	}
}

// release takes a successor only with one name.
func (m *model) release(a *acquisition, names []string, successor *session) meridianv1.Status {
	if !m.admit(a.session) {
		return meridianv1.Status_STATUS_SESSION_EXPIRED
	}
	for _, g := range m.listHeldGrants(a) {
		if !slices.Contains(names, g.name) {
			continue
		}
		if queue := m.listQueue(g.name); successor != nil {
			index := slices.IndexFunc(queue, func(w *acquisition) bool {
				return w.session == successor && len(w.names) == 1 && w.isExclusive() && m.isReachable(w)
			})
			if index < 0 || !a.isExclusive() {
				return meridianv1.Status_STATUS_FAILED_PRECONDITION
			}
			queue[index].promotion = -m.takeSequence()
			m.ruleCounts["named successor"]++
		}
		m.endGrant(g, true)
	}
	m.settle(nil)
	return meridianv1.Status_STATUS_OK
}

func (m *model) hasTurn(a *acquisition) bool {
	return len(m.listHeldGrants(a)) > 0 || a.isOffered && slices.Contains(m.waiters, a)
}

func (m *model) cancel(a *acquisition) meridianv1.Status {
	if !m.admit(a.session) {
		return meridianv1.Status_STATUS_SESSION_EXPIRED
	}
	hadTurn := m.hasTurn(a)
	m.removeWaiters(func(other *acquisition) bool { return other == a })
	for _, g := range m.listHeldGrants(a) {
		m.endGrant(g, a.isSingleUse)
	}
	if hadTurn && !a.isShared && !a.isSingleUse && a.id > a.session.promotedID && len(m.listQueue(a.names[0])) > 0 {
		a.session.missedLock = a.names[0]
	}
	a.isUsed = a.isSingleUse
	m.settle(nil)
	return meridianv1.Status_STATUS_OK
}

func (m *model) endSession(s *session) {
	s.isEnded = true
	m.removeWaiters(func(a *acquisition) bool { return a.session == s })
	for _, g := range slices.Clone(m.grants) {
		if g.isHeld && g.acquisition.session == s {
			m.endGrant(g, true)
		}
	}
	m.settle(nil)
}

// timeOut suspends the waiters that match.
func (m *model) timeOut(matches func(*acquisition) bool) {
	for _, a := range m.waiters {
		if !a.isSuspended && matches(a) {
			m.suspend(a)
		}
	}
	m.settle(nil)
}

func (m *model) forceRelease(g *grant) {
	if g.isHeld {
		g.acquisition.session.isRevoked = true
		m.removeWaiters(func(a *acquisition) bool { return a.session == g.acquisition.session })
	} else {
		m.removeGrant(g)
	}
	m.settle(nil)
}

func (m *model) endRetention(g *grant) {
	if !g.isHeld && g.holdEnd <= m.age {
		m.removeGrant(g)
		m.ruleCounts["end of a retention"]++
	}
	m.settle(nil)
}
