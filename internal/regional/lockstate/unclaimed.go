package lockstate

// A sender of single-use IDs can abandon one acquisition while its session stays active, so the session's commands
// prove nothing about that acquisition. Its grant from a queue is therefore unclaimed: it stays tentative (tentative.go)
// until its own ACQUIRE is applied. Guard ACQUIRE_CLAIMS. The leader withdraws it after a timeout, unless it
// has been claimed by then. Guard WITHDRAW_UNCLAIMED.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	unclaimedGrantVersion = 5
	// claimTimeout is no shorter than a session's timeout for a tentative grant.
	claimTimeout = probeTimeout + withdrawalTimeout
)

type claimRoute struct {
	route Route
	// incarnation identifies the session, because waiter slots are reused.
	incarnation uint64
}

func (t *rules) mustClaimGrants(sessionIndex sessionSlot) bool {
	return t.sessions.get(sessionIndex).usedAcquireIDs != 0 && *t.version >= unclaimedGrantVersion
}

// setUnclaimed requires a held lock whose flag differs from isUnclaimed.
func (t *store) setUnclaimed(index lockSlot, isUnclaimed bool) {
	record := t.editLock(index)
	if record.isUnclaimed = isUnclaimed; isUnclaimed {
		t.sessions.edit(record.holder).unclaimedCount++
	} else {
		t.sessions.edit(record.holder).unclaimedCount--
	}
}

// claimGrant makes the acquisition that holds c.lockSlots final, with a new token as in finalizeTentativeGrants.
func (t *rules) claimGrant(c *command, sessionIndex sessionSlot) {
	isUnaffected := func(index lockSlot) bool {
		return !t.locks.get(index).isUnclaimed || t.locks.get(index).acquireID != c.getAcquireID()
	}
	indexes := c.lockSlots
	if slices.ContainsFunc(indexes, isUnaffected) {
		return
	}
	if int(t.sessions.get(sessionIndex).unclaimedCount) > len(indexes) { // The request may omit locks of the acquisition.
		indexes = slices.DeleteFunc(t.listTentativeGrants(sessionIndex), isUnaffected)
	}
	token := t.advanceRevision()
	for _, index := range indexes {
		t.setUnclaimed(index, false)
		t.removeTentativeWaiter(index)
		t.editLock(index).token = token
		t.onLockChange(index)
	}
}

// withdrawUnclaimedGrants reports whether the session had any with a token up to maxToken.
func (t *rules) withdrawUnclaimedGrants(sessionIndex sessionSlot, maxToken protocol.Token) (hasWithdrawn bool) {
	for _, index := range t.listTentativeGrants(sessionIndex) {
		if record := t.locks.get(index); record.isUnclaimed && record.token <= maxToken {
			t.keepSkippedTurn(waiterKey{sessionIndex, index, record.acquireID})
			t.releaseLock(index)
			t.sessions.edit(sessionIndex).notificationCount++
			hasWithdrawn = true
		}
	}
	t.grantNextWaiters()
	return hasWithdrawn
}

// applyClaimTimeout treats the session as one that has missed a probe, so that a slow sender does not starve.
func (t *Table) applyClaimTimeout(index sessionSlot, maxToken protocol.Token, context *Context) {
	if known := &t.liveness[index]; t.withdrawUnclaimedGrants(index, maxToken) && context.Output != nil {
		known.earliestStaleTime, known.retestDeadline = clock.Never, clock.Never
	}
	t.sendNotifications(context)
}

// recordClaimRoute follows a QUEUED. A grant's event names the last lock of its acquisition.
func (t *Table) recordClaimRoute(sessionIndex sessionSlot, c *call) {
	if !t.mustClaimGrants(sessionIndex) {
		return
	}
	key := waiterKey{sessionIndex, t.findLock(c.names[len(c.names)-1]), c.getAcquireID()}
	index := t.findWaiter(key)
	for int(index) >= len(t.claimRoutes) {
		t.claimRoutes = append(t.claimRoutes, claimRoute{})
	}
	t.claimRoutes[index] = claimRoute{c.route, t.sessions.get(sessionIndex).incarnation}
}

// probeClaimRoute reaches a call that waits at another gateway than the session's last. Its next
// poll would take up to 200 ms, and gets and tries would rarely find a busy lock between two such grants.
func (t *Table) probeClaimRoute(key waiterKey, context *Context) {
	index, owner := t.tentative.slotsByLock[key.lock], t.sessions.get(key.session)
	if int(index) >= len(t.claimRoutes) {
		return
	}
	if claim := t.claimRoutes[index]; claim.incarnation == owner.incarnation && claim.route != t.liveness[key.session].route {
		context.event = meridianv1.Response{Event: meridianv1.Event_EVENT_RESYNC, SessionId: owner.id, Incarnation: owner.incarnation, AcquireId: key.acquireID}
		context.Output.SendResponse(claim.route, &context.event)
	}
}

// startClaimTimeout covers the session's present grants, unless the timeout is running.
func (t *Table) startClaimTimeout(index sessionSlot, now clock.Instant) {
	known, timeout := &t.liveness[index], claimTimeout
	if known.earliestStaleTime == clock.Never {
		timeout = max(timeout, t.getTTL(index))
	}
	if known.claimDeadline == 0 {
		known.claimDeadline, known.maxUnclaimedToken = now.Add(timeout), t.revision
	}
	t.scheduleCheck(index, known.claimDeadline)
}

func (t *Table) appendClaimTimeout(commands []*statepb.Command, index sessionSlot, now clock.Instant) []*statepb.Command {
	known := &t.liveness[index]
	if t.sessions.get(index).unclaimedCount == 0 {
		known.claimDeadline = 0
		return commands
	}
	if known.claimDeadline != 0 && now >= known.claimDeadline {
		known.claimDeadline = 0
		timeout := &statepb.ClaimTimeout{Sessions: t.buildSessionList([]sessionSlot{index}), MaxToken: int64(known.maxUnclaimedToken)}
		commands = append(commands, &statepb.Command{Kind: &statepb.Command_WithdrawUnclaimed{WithdrawUnclaimed: timeout}})
	}
	t.startClaimTimeout(index, now)
	return commands
}
