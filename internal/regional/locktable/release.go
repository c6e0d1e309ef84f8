package locktable

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// ReleaseCommand ends the grants of names under token.
type ReleaseCommand struct {
	Names []string
	Token protocol.Token
	// Successor is empty, or the label of the waiter that must be next.
	Successor string
	// Sequence orders the attempts to release to a successor, unless it is 0.
	Sequence uint32
}

// Release reports whether the session held any of the locks.
func (t *Table) Release(
	sessionIndex lockstore.SessionSlot,
	command *ReleaseCommand,
) (hasReleased bool, failure *lockstore.Rejection) {
	for _, name := range command.Names {
		index := t.FindOwnLock(sessionIndex, name, command.Token)
		if index == 0 {
			continue
		}
		if command.Successor != "" {
			if failure = t.promoteNamedSuccessor(index, command); failure != nil {
				break
			}
		}
		t.endGrant(index, causeReleased)
		hasReleased = true
	}
	t.advanceQueues()
	return hasReleased, failure
}

// promoteNamedSuccessor moves the successor to the front. The holder may use its grant after
// a rejection, so that is final for every copy with the same sequence, unless this is 0.
func (t *Table) promoteNamedSuccessor(lockIndex lockstore.LockSlot, command *ReleaseCommand) *lockstore.Rejection {
	if failure := t.requireExclusive(lockIndex, "a release to a successor"); failure != nil {
		return failure
	}
	if command.Sequence != 0 && command.Sequence <= t.GetHold(lockIndex).RejectedReleaseSequence {
		return lockstore.NewRejection(
			meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"a release of %q with this sequence or a higher one was rejected, "+
				"and the call may be a delayed copy; increase sequence to try again",
			command.Names[0],
		)
	}
	index, skippedCount := t.FindSuccessor(lockIndex, command.Successor)
	if skippedCount > maxSkippedSuccessors && *t.version >= skippedSuccessorVersion {
		t.withdrawSkippedSuccessors(lockIndex, command.Successor, skippedCount)
	}
	if index == 0 {
		if command.Sequence != 0 {
			t.EditHold(lockIndex).RejectedReleaseSequence = command.Sequence
		}
		return lockstore.NewRejection(
			meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"no connected session with label %q waits for %q",
			command.Successor,
			command.Names[0],
		)
	}
	t.RemoveFromQueue(index)
	t.EditWaiter(index).IsPromoted = true
	t.InsertIntoQueue(index, t.Locks.Get(lockIndex).Waiters)
	return nil
}

// maxSkippedSuccessors is part of the rules for applying an entry.
const maxSkippedSuccessors = 64

// withdrawSkippedSuccessors gives the first count waiters with label, which are unresponsive, their turn.
// They leave the queue, so that no later search visits them.
func (t *Table) withdrawSkippedSuccessors(lockIndex lockstore.LockSlot, label string, count int) {
	skipped := make([]lockstore.WaiterSlot, 0, count)
	for index := range t.IterateLabeledWaiters(lockIndex, label) {
		if skipped = append(skipped, index); len(skipped) == count {
			break
		}
	}
	for _, index := range skipped {
		t.advanceWaiter(index)
	}
}

// CancelCommand ends an acquisition, whether that waits or was granted.
type CancelCommand struct {
	Names                 []string
	AcquireID             uint64
	IsSingleUse, IsRemote bool
}

// Cancel reports whether the acquisition existed.
func (t *Table) Cancel(
	sessionIndex lockstore.SessionSlot,
	command *CancelCommand,
) (hasCanceled bool, failure *lockstore.Rejection) {
	hasReleased, hasRemoved := t.cancelLocks(sessionIndex, command, command.Names)
	// A CANCEL that names no lock of the grant may follow an ACQUIRE that was rejected for reusing its ID.
	if hasReleased && command.IsSingleUse {
		t.cancelLocks(sessionIndex, command, t.ListGrantedNames(sessionIndex, command.AcquireID))
	}
	if command.IsSingleUse {
		t.countNotification(sessionIndex) // Another sender may await the acquisition.
		if !t.IsUsedID(sessionIndex, command.AcquireID) {
			failure = t.checkGrowth(t.Sessions.Get(sessionIndex).Identity, true)
		}
		if failure == nil {
			t.RecordUsedID(sessionIndex, command.AcquireID)
		}
	}
	t.advanceQueues()
	return hasReleased || hasRemoved, failure
}

func (t *Table) cancelLocks(
	sessionIndex lockstore.SessionSlot,
	command *CancelCommand,
	names []string,
) (hasReleased, hasRemoved bool) {
	// A native client cancels only what it has not given to its application. Another caller may have used the grant.
	cause := causeUnused
	if command.IsSingleUse {
		cause = causeReleased
	}
	for _, name := range names {
		key := lockstore.WaiterKey{Session: sessionIndex, Lock: t.FindLock(name), AcquireID: command.AcquireID}
		if index := t.FindGrant(key); index != 0 {
			mode := t.Locks.Get(index).Mode
			t.endGrant(index, cause)
			t.keepMissedTurn(key, mode, command)
			hasReleased = true
		} else if index := t.FindWaiter(key); index != 0 {
			canceled := *t.Waiters.Get(index)
			if t.remove(t.GetAcquisition(index)); canceled.State == lockstore.StateOffered {
				t.keepMissedTurn(key, canceled.Mode, command)
			}
			hasRemoved = true
		}
	}
	return hasReleased, hasRemoved
}

// ProclaimCommand replaces the value of the grant of name under token.
type ProclaimCommand struct {
	Name  string
	Token protocol.Token
	Value []byte
	// Sequence must exceed the grant's earlier ones, unless it is 0.
	Sequence uint64
}

// Proclaim accepts a superseded command if the lock has its value, so that a caller can repeat a call whose response
// was lost.
func (t *Table) Proclaim(sessionIndex lockstore.SessionSlot, command *ProclaimCommand) *lockstore.Rejection {
	index := t.FindOwnLock(sessionIndex, command.Name, command.Token)
	if index == 0 {
		return rejectionNotHeld
	}
	if failure := t.requireExclusive(index, "a value"); failure != nil {
		return failure
	}
	if lastSequence := t.GetHold(index).ValueSequence; command.Sequence != 0 && command.Sequence <= lastSequence {
		if t.HasValue(index, command.Value) {
			return nil
		}
		return lockstore.NewRejection(
			meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the call may be a delayed copy: its sequence (%d) must exceed the grant's last, %d",
			command.Sequence,
			lastSequence,
		)
	}
	failure := t.checkGrowth(t.Sessions.Get(sessionIndex).Identity, protocol.HasPriority(meridianv1.Operation_OPERATION_PROCLAIM))
	if failure != nil {
		return failure
	}
	t.SetValue(index, command.Value, command.Sequence)
	return nil
}
