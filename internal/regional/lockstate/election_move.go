package lockstate

// An operator can revoke one grant of an elector whose work hangs. The elector waits out the
// last deadline that it gave to that work, and releases. VALIDATE_TOKEN gives deadlines too,
// which the elector does not know (spec/revocation.pml):
//
//   - The revocation is logged, so that no leader gives another. Guard REVOCATION_ENDS_VALIDITY.
//   - The elector is told only after the earlier ones. Guard REVOCATION_OUTLASTS_VALIDITY.
//   - A new leader or owner assumes that one was just given. Guard REVOCATION_INHERITS_VALIDITY.

import (
	"errors"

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
	case index == 0 || t.isTentative(index):
		c.response.Status = meridianv1.Status_STATUS_NOT_HELD
	case !move.GetRevoke() || t.locks.get(index).isRevoked:
		t.planElectionMove(c, index)
	case c.version < grantRevocationVersion:
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "a revocation needs format version %d, but the group has version %d", grantRevocationVersion, c.version)
	case !c.isLogged:
		// The planner sees it first, so that a rejected revocation leaves the grant alone.
		if t.planElectionMove(c, index); c.response.Status == meridianv1.Status_STATUS_OK {
			c.deferToLog()
		}
	default:
		if t.editLock(index).isRevoked = true; c.Output != nil {
			t.planElectionMove(c, index)
		}
	}
}

func (t *Table) planElectionMove(c *call, index lockSlot) {
	revokeAt := clock.Never
	if record := t.locks.get(index); record.isRevoked {
		revokeAt = t.liveness[record.holder].validatedAt.Add(c.Drift.Stretch(t.getTTL(record.holder)))
	}
	if err := c.electionSets.MoveElection(c.Now, plannerView{t, c.Context}, c.request, revokeAt); errors.Is(err, electionset.ErrRecovering) {
		c.reject(meridianv1.Status_STATUS_RETRY, "%s", err)
	} else if err != nil {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, "%s", err)
	}
}
