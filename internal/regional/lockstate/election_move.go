package lockstate

// An operator can revoke one grant of an elector whose work hangs. The elector waits out the
// last deadline that it gave to that work, and releases. VALIDATE_TOKEN gives deadlines too,
// which the elector does not know (spec/revocation.pml):
//
//   - The revocation is logged, so that no leader gives another. Guard REVOCATION_ENDS_VALIDITY.
//   - The elector is told only after the earlier ones. Guard REVOCATION_OUTLASTS_VALIDITY.
//   - A new leader or owner assumes that one was given just before it applied the revocation, or else just now.
//     Guard REVOCATION_INHERITS_VALIDITY.
//   - A leader that has applied the revocation logs when the last one ends, so that no move or election
//     starts the wait again. Guard REVOCATION_LOGS_FINAL_END.

import (
	"cmp"
	"errors"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/electionset"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// moveElection is a read, except that the first request of a revocation goes through the log.
func (t *Table) moveElection(c *call) {
	move := c.request.ElectionMove
	name := protocol.JoinElectionName(c.request.Name, move.GetElection())
	index := cmp.Or(t.FindHeldLock(name, c.getToken()), t.FindRevokedGrant(name, c.getToken()))
	switch {
	case index == 0 || t.Locks.Get(index).Mode != protocol.ModeExclusive || t.isTentative(index) ||
		(t.Locks.Get(index).Holder == 0 || t.rules.isHidden(index)) && !move.GetRevoke():
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
	case !move.GetRevoke():
		t.rejectMoveOnError(c, c.electionSets.MoveElection(c.Now, plannerView{t, c.Context}, c.request))
	case c.version < legacytable.GrantRevocationVersion:
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "a revocation needs format version %d, but the group has version %d", legacytable.GrantRevocationVersion, c.version)
	case !c.isLogged && t.Locks.Get(index).State == lockstore.StateHeld:
		// The planner sees it first, so that a rejected revocation leaves the grant alone.
		// It must not plan yet: before the commit, a new target would start an undelayed handover.
		t.rejectMoveOnError(c, c.electionSets.ValidateMove(c.Now, plannerView{t, c.Context}, c.request))
		if c.response.Status == meridianv1.Status_STATUS_OK {
			c.deferToLog()
		}
	default:
		if t.Locks.Get(index).State == lockstore.StateHeld {
			t.pruneRevokedGrants()
			t.rules.revokeGrant(index)
			t.addRevokedGrant(index, c.Now)
		}
		if c.Output != nil {
			// The term ends even if the successor has become unavailable, so that is no longer a rejection.
			_ = c.electionSets.MoveElection(c.Now, plannerView{t, c.Context}, c.request)
		}
	}
}

func (t *Table) rejectMoveOnError(c *call, err error) {
	if errors.Is(err, electionset.ErrRecovering) || err != nil && c.electionSets.MayLackMembers(t.arrivedAt, c.Now) {
		c.reject(meridianv1.Status_STATUS_RETRY, "%s", err)
	} else if err != nil {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "%s", err)
	}
}

// revokedGrant is an entry of the index by which any leader finds the revoked locks.
type revokedGrant struct {
	name  string
	token protocol.Token
	// appliedAt follows the commit of the revocation, and so the send time of every validation that got a validity. It is
	// clock.Never after a snapshot or a move.
	appliedAt clock.Instant
	// notBefore is 0 until this replica lists the grant as a leader. Validations after that are of other grants.
	notBefore clock.Instant
}

func (t *Table) addRevokedGrant(index lockstore.LockSlot, appliedAt clock.Instant) {
	t.revokedGrants = append(t.revokedGrants, revokedGrant{name: string(t.GetLockName(index)), token: t.Locks.Get(index).Token, appliedAt: appliedAt})
}

// indexRevokedGrants follows the loading of the table's records.
func (t *Table) indexRevokedGrants() {
	if t.RevokedLockCount == 0 && t.Holds.GetCount() == 0 {
		return
	}
	for index, record := range t.Locks.Iterate(0, t.Locks.GetCapacity()) {
		if record.State == lockstore.StateRevoked || t.GetHold(index).ValidityMilliseconds != 0 {
			t.addRevokedGrant(index, clock.Never)
		}
	}
}

// getRevokedGrant requires a lock whose grant is revoked, or retained after that. If the index lacks the grant,
// it adds an entry that assumes the latest possible validation.
func (t *Table) getRevokedGrant(index lockstore.LockSlot) *revokedGrant {
	name, token := string(t.GetLockName(index)), t.Locks.Get(index).Token
	position := slices.IndexFunc(t.revokedGrants, func(revoked revokedGrant) bool { return revoked.token == token && revoked.name == name })
	if position < 0 {
		position = len(t.revokedGrants)
		t.addRevokedGrant(index, clock.Never)
	}
	return &t.revokedGrants[position]
}

func (t *Table) pruneRevokedGrants() {
	t.revokedGrants = slices.DeleteFunc(t.revokedGrants, func(revoked revokedGrant) bool {
		return t.FindRevokedGrant(revoked.name, revoked.token) == 0
	})
}

// getValidityEnd follows, on a leader, every validity that was given for the revoked grant of holder.
func (t *Table) getValidityEnd(revoked *revokedGrant, holder lockstore.SessionSlot) clock.Instant {
	return t.boundValidity(revoked, t.liveness.get(holder).validatedAt, t.getTTL(holder))
}

// boundValidity takes an instant that follows every validation of a revoked grant, and the longest validity.
func (t *Table) boundValidity(revoked *revokedGrant, validatedAt clock.Instant, ttl time.Duration) clock.Instant {
	endTime := cmp.Or(revoked.notBefore, min(validatedAt, revoked.appliedAt).Add(t.getContext().Drift.AddMargin(ttl)))
	if endAge := t.GetHold(t.FindLock(revoked.name)).ValidityEndAge; endAge != 0 {
		return max(min(endTime, t.getTimeAtAge(endAge)), 1) // 0 stands for an unknown instant.
	}
	return endTime
}

func (v plannerView) ListRevocations() (revocations []electionset.Revocation) {
	t := v.table
	t.pruneRevokedGrants()
	for i := range t.revokedGrants {
		revoked := &t.revokedGrants[i]
		holder := t.Locks.Get(t.FindLock(revoked.name)).Holder
		if holder == 0 {
			continue // The elector has released the grant.
		}
		revoked.notBefore = t.getValidityEnd(revoked, holder)
		revocations = append(revocations, electionset.Revocation{SessionID: t.Sessions.Get(holder).ID, Token: int64(revoked.token), NotBefore: revoked.notBefore})
	}
	return revocations
}
