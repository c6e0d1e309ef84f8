package lockstate

// An operator can revoke one grant of an elector whose work hangs. The elector waits out the
// last deadline that it gave to that work, and releases. VALIDATE_TOKEN gives deadlines too,
// which the elector does not know (spec/revocation.pml):
//
//   - The revocation is logged, so that no leader gives another. Guard REVOCATION_ENDS_VALIDITY.
//   - The elector is told only after the earlier ones. Guard REVOCATION_OUTLASTS_VALIDITY.
//   - A new leader or owner assumes that one was given just before it applied the revocation, or else just now.
//     Guard REVOCATION_INHERITS_VALIDITY.

import (
	"cmp"
	"errors"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/electionset"
)

const grantRevocationVersion = 4

// moveElection is a read, except that the first request of a revocation goes through the log.
func (t *Table) moveElection(c *call) {
	move := c.request.ElectionMove
	index := t.findHeldLock(protocol.JoinElectionName(c.request.Name, move.GetElection()), c.getToken())
	switch {
	case index == 0 || t.isTentative(index) || t.isRetained(index) && !move.GetRevoke():
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
	case !move.GetRevoke():
		t.rejectMoveOnError(c, c.electionSets.MoveElection(c.Now, plannerView{t, c.Context}, c.request))
	case c.version < grantRevocationVersion:
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "a revocation needs format version %d, but the group has version %d", grantRevocationVersion, c.version)
	case !c.isLogged && !t.locks.get(index).isRevoked:
		// The planner sees it first, so that a rejected revocation leaves the grant alone.
		// It must not plan yet: before the commit, a new target would start an undelayed handover.
		t.rejectMoveOnError(c, c.electionSets.ValidateMove(c.Now, plannerView{t, c.Context}, c.request))
		if c.response.Status == meridianv1.Status_STATUS_OK {
			c.deferToLog()
		}
	default:
		if !t.locks.get(index).isRevoked {
			t.revokeGrant(index, c.Now)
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

func (t *Table) revokeGrant(index lockSlot, appliedAt clock.Instant) {
	t.pruneRevokedGrants()
	t.editLock(index).isRevoked = true
	t.revokedLockCount++
	t.revokedGrants = append(t.revokedGrants, revokedGrant{name: string(t.getLockName(index)), token: t.locks.get(index).token, appliedAt: appliedAt})
}

func (t *Table) pruneRevokedGrants() {
	t.revokedGrants = slices.DeleteFunc(t.revokedGrants, func(revoked revokedGrant) bool {
		index := t.findHeldLock(revoked.name, revoked.token)
		return index == 0 || !t.locks.get(index).isRevoked
	})
}

// getValidityEnd follows, on a leader, every validity that was given for the revoked grant of holder.
func (t *Table) getValidityEnd(revoked revokedGrant, holder sessionSlot, drift clock.Drift) clock.Instant {
	return cmp.Or(revoked.notBefore, min(t.liveness[holder].validatedAt, revoked.appliedAt).Add(drift.Stretch(t.getTTL(holder))))
}

func (v plannerView) ListRevocations() (revocations []electionset.Revocation) {
	t := v.table
	t.pruneRevokedGrants()
	for i := range t.revokedGrants {
		revoked := &t.revokedGrants[i]
		holder := t.locks.get(t.findLock(revoked.name)).holder
		revoked.notBefore = t.getValidityEnd(*revoked, holder, v.context.Drift)
		revocations = append(revocations, electionset.Revocation{SessionID: t.sessions.get(holder).id, Token: int64(revoked.token), NotBefore: revoked.notBefore})
	}
	return revocations
}
