package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol"
)

// rules is the replicated state of one namespace, and decides every change to it. Its
// methods (commands.go, queue.go, reclaim.go) can reach neither a clock, a lease nor
// what only the leader knows, so all replicas compute the same state. They report to
// the Table through events, which return nothing.
type rules struct {
	store
	namespace *meridianv1.Namespace
	freezeState
	// version is the format version of the state that has the table.
	version *uint32
	// revision is the source of tokens and incarnations. It never decreases, and
	// is at least the token floor of the namespace's epoch.
	revision protocol.Token
	// Each ended session passes through urgentSessions, then remainingSessions.
	urgentSessions, remainingSessions []sessionSlot
	tentative                         tentativeWaiters
	tombstones                        tombstoneSet

	// These are empty between commands.
	pendingLocks      []lockSlot
	grantEvents       []grantEvent
	reservationEvents []waiterKey
	retentionEvents   []retentionEvent

	onSessionEnd func(sessionSlot)
}

func (t *rules) advanceRevision() protocol.Token {
	if t.revision++; t.revision <= 0 || t.IsFrozen() {
		invariant.Failf("namespace %s reached revision %d, which must be positive, with frozen move %d, which must be 0",
			t.namespace.GetName(), t.revision, t.frozenMoveID)
	}
	return t.revision
}

// grantLock makes a new grant of key.lock, whose token is the current revision.
// The caller advances the revision once for all locks of the acquisition.
func (t *rules) grantLock(key waiterKey, value cellSlot) {
	if holder := t.sessions.get(key.session); holder.hasEnded || holder.isRevoked {
		invariant.Failf("lock %q is granted to session %016x, which has ended or is revoked", t.getLockName(key.lock), holder.id)
	}
	t.setHolder(key, t.revision, value)
	t.prioritizeElection(key.lock)
}
