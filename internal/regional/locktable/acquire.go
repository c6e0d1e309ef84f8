package locktable

import (
	"cmp"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// AcquireCommand starts an acquisition, or repeats one.
type AcquireCommand struct {
	Names     []string
	AcquireID uint64
	Value     []byte
	Mode      protocol.Mode
	// RequestID, gateway and connection identify the transmission.
	RequestID  uint64
	Gateway    string
	Connection protocol.ConnectionID
	// MinHoldMilliseconds is how long after the grant no other acquisition gets the locks.
	MinHoldMilliseconds uint32
	// wait, ExistingOnly and IsSingleUse are as in meridianv1.Request.
	Wait, ExistingOnly, IsSingleUse bool
	// IsRemote is set if the gateway is in another region.
	IsRemote bool
}

var (
	rejectionLocked  = &lockstore.Rejection{Status: meridianv1.Status_STATUS_LOCKED}
	rejectionNotHeld = &lockstore.Rejection{Status: meridianv1.Status_STATUS_NOT_HELD}
	rejectionOffered = &lockstore.Rejection{
		Status:  meridianv1.Status_STATUS_RETRY,
		Message: "the lock is being granted to a waiter",
	}
)

// Acquire returns the acquisition's grant, or the zero value if the acquisition waits or is rejected.
func (t *Table) Acquire(
	sessionIndex lockstore.SessionSlot,
	command *AcquireCommand,
) (Grant, *lockstore.Rejection) {
	t.findCurrentLocks(command.Names)
	var grantedCount, waitingCount, freeCount int
	var waiterIndex lockstore.WaiterSlot
	key := lockstore.WaiterKey{Session: sessionIndex, AcquireID: command.AcquireID}
	for _, key.Lock = range t.lockSlots {
		if key.Lock == 0 {
			freeCount++
			continue
		}
		if t.admitsNewcomer(key.Lock, command.Mode) {
			freeCount++
		}
		if t.FindGrant(key) != 0 {
			grantedCount++
		} else if found := t.FindWaiter(key); found != 0 {
			waitingCount, waiterIndex = waitingCount+1, found
		}
	}
	nameCount := len(command.Names)
	if grantedCount+waitingCount > 0 {
		if failure := t.checkRepetition(sessionIndex, command); failure != nil {
			return Grant{}, failure
		}
	}
	switch {
	case grantedCount == nameCount:
		for _, key.Lock = range t.lockSlots {
			t.startMinimumHold(t.FindGrant(key), command.MinHoldMilliseconds) // Only format 6 lets a repetition add a hold.
		}
		key.Lock = t.lockSlots[0]
		return t.describeGrant(t.FindGrant(key)), nil
	case waitingCount == nameCount:
		return t.repeatAcquisition(t.GetAcquisition(waiterIndex), command)
	case command.ExistingOnly, command.IsSingleUse && t.IsUsedID(sessionIndex, command.AcquireID):
		return Grant{}, rejectionNotHeld
	case t.resumeDeferredWaiters(command.MinHoldMilliseconds):
		t.advanceQueues()
		return t.Acquire(sessionIndex, command)
	default:
		return t.startAcquisition(
			sessionIndex,
			command,
			freeCount == nameCount && t.getUnknownHold(command.MinHoldMilliseconds) == 0,
		)
	}
}

// findCurrentLocks sets t.lockSlots, with 0 for a name that has no record. It first hands
// on those of the locks that an ended session holds or is first for.
func (t *Table) findCurrentLocks(names []string) {
	if t.HasEndedSessions() {
		for _, name := range names {
			if index := t.FindLock(name); index != 0 {
				t.endOrphanedGrants(index)
				t.changedLocks = append(t.changedLocks, index)
			}
		}
		t.advanceQueues()
	}
	t.lockSlots = t.lockSlots[:0]
	for _, name := range names {
		t.lockSlots = append(t.lockSlots, t.FindLock(name))
	}
}

// endOrphanedGrants ends the grants of a lock whose sessions have ended.
func (t *Table) endOrphanedGrants(lockIndex lockstore.LockSlot) {
	if t.CountHolders(lockIndex).Ended == 0 {
		return
	}
	for _, index := range t.TakeOrphanedGrants(lockIndex) {
		t.endGrant(index, causeSessionEnded)
	}
}

// repeatAcquisition is the only way in which a waiter shows that it is alive.
func (t *Table) repeatAcquisition(a Acquisition, command *AcquireCommand) (Grant, *lockstore.Rejection) {
	for _, index := range a {
		t.SetSender(index, t.buildSender(command))
		record := t.EditWaiter(index)
		record.MinHoldMilliseconds = cmp.Or(record.MinHoldMilliseconds, command.MinHoldMilliseconds)
	}
	t.resumeDeferredWaiters(t.Waiters.Get(a[0]).MinHoldMilliseconds)
	switch first := t.Waiters.Get(a[0]); {
	case first.State != lockstore.StateSuspended:
	case t.getUnknownHold(first.MinHoldMilliseconds) > 0:
		t.deferAcquisition(a)
	case !t.resume(a):
		t.advanceQueues()
		return Grant{}, rejectionOffered // It stays suspended until the offers are decided.
	}
	return t.claimLocks(a), nil
}

func (t *Table) buildSender(command *AcquireCommand) lockstore.Sender {
	return lockstore.Sender{
		LastRequestID: command.RequestID,
		Connection:    command.Connection,
		Gateway:       t.InternGateway(command.Gateway),
		IsSingleUse:   command.IsSingleUse,
	}
}

// claimLocks grants a waiting acquisition during its own ACQUIRE, if its turn has come.
// Nothing else takes an offer. Guard OWN_ACQUIRE.
func (t *Table) claimLocks(a Acquisition) Grant {
	first := *t.Waiters.Get(a[0])
	for _, index := range a {
		t.changedLocks = append(t.changedLocks, t.Waiters.Get(index).Lock)
	}
	if t.claimantRevision = first.Revision; first.State == lockstore.StateOffered {
		t.grant(a)
	}
	t.advanceQueues()
	t.claimantRevision = 0
	return t.describeGrant(t.FindGrant(first.WaiterKey))
}

// startAcquisition grants the locks at t.lockSlots if isGrantable, and else queues for them or rejects a try.
func (t *Table) startAcquisition(
	sessionIndex lockstore.SessionSlot,
	command *AcquireCommand,
	isGrantable bool,
) (Grant, *lockstore.Rejection) {
	if command.Mode.GetPermitCount() != 0 && t.lockSlots[0] != 0 {
		if failure := t.checkPermitCount(command); failure != nil {
			return Grant{}, t.rejectFinally(sessionIndex, command, failure)
		}
	}
	if !isGrantable && !command.Wait {
		t.reportRejection(sessionIndex, command.Mode)
		return Grant{}, t.rejectFinally(sessionIndex, command, t.findBlockingCause(command))
	}
	if failure := t.checkLimits(t.Sessions.Get(sessionIndex), len(command.Names), isGrantable); failure != nil {
		return Grant{}, failure
	}
	if command.IsSingleUse {
		t.RecordUsedID(sessionIndex, command.AcquireID)
	}
	for i, name := range command.Names {
		if t.lockSlots[i] == 0 {
			t.lockSlots[i] = t.CreateLock(name)
		}
	}
	revision := t.AdvanceRevision()
	if !isGrantable {
		if t.ContentionObserver != nil {
			t.ContentionObserver.ObserveWaitStart()
		}
		return t.claimLocks(t.enqueue(sessionIndex, command, revision)), nil
	}
	var granted Grant
	for _, index := range t.lockSlots {
		granted = t.startGrant(
			lockstore.WaiterKey{Session: sessionIndex, Lock: index, AcquireID: command.AcquireID},
			command.Mode,
			lockstore.StoreBytes(&t.Cells, command.Value),
			command.MinHoldMilliseconds,
		)
	}
	return granted, nil
}

func (t *Table) checkLimits(owner *lockstore.Session, nameCount int, isGrantable bool) *lockstore.Rejection {
	if int(owner.LockCount+owner.WaiterCount)+nameCount > protocol.MaxLocksPerSession ||
		!isGrantable && int(owner.WaiterCount)+nameCount > protocol.MaxWaitersPerSession {
		return lockstore.NewRejection(
			meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			"the session holds %d locks (limit %d) and waits for %d (limit %d) in namespace %s",
			owner.LockCount,
			protocol.MaxLocksPerSession,
			owner.WaiterCount,
			protocol.MaxWaitersPerSession,
			t.Namespace.Name,
		)
	}
	return t.checkGrowth(owner.Identity, false)
}

// enqueue creates the waiters of a new acquisition. One that must outlast an unknown hold blocks nobody meanwhile.
func (t *Table) enqueue(
	sessionIndex lockstore.SessionSlot,
	command *AcquireCommand,
	revision protocol.Token,
) (a Acquisition) {
	template := lockstore.Waiter{
		Revision:            revision,
		Sender:              t.buildSender(command),
		MinHoldMilliseconds: command.MinHoldMilliseconds,
		State:               lockstore.StateQueued,
		Mode:                command.Mode,
		StartAge:            lockstore.ToShortAge(t.Age),
	}
	if t.getUnknownHold(command.MinHoldMilliseconds) > 0 {
		template.State = lockstore.StateSuspended
	}
	var allNames string
	if len(command.Names) > 1 {
		allNames = strings.Join(command.Names, lockstore.NameSeparator)
	}
	for _, index := range t.lockSlots {
		template.WaiterKey = lockstore.WaiterKey{Session: sessionIndex, Lock: index, AcquireID: command.AcquireID}
		a = append(a, t.CreateWaiter(template, command.Value, allNames))
		t.MarkUrgent(index)
	}
	if template.State == lockstore.StateQueued {
		t.takeMissedTurn(a[0], command)
	} else {
		t.deferAcquisition(a)
	}
	return a
}

// rejectFinally answers an ACQUIRE that is neither queued nor granted.
func (t *Table) rejectFinally(
	sessionIndex lockstore.SessionSlot,
	command *AcquireCommand,
	failure *lockstore.Rejection,
) *lockstore.Rejection {
	if failure == rejectionOffered || !command.IsSingleUse {
		return failure
	}
	if exhausted := t.checkGrowth(t.Sessions.Get(sessionIndex).Identity, false); exhausted != nil {
		return exhausted
	}
	t.RecordUsedID(sessionIndex, command.AcquireID) // A delayed copy must not get the lock.
	return failure
}

// findBlockingCause returns LOCKED, or RETRY if only offers are in the way: readers see those locks as free, and they may
// stay free.
func (t *Table) findBlockingCause(command *AcquireCommand) *lockstore.Rejection {
	failure := rejectionOffered
	if remainder := t.getUnknownHold(command.MinHoldMilliseconds); remainder > 0 {
		failure = newHoldRejection(remainder, "a takeover or a recovery may have lost a minimum hold of this length")
	}
	for _, index := range t.lockSlots {
		if index == 0 || t.admitsNewcomer(index, command.Mode) {
			continue
		}
		var remainder time.Duration
		switch {
		case !t.getGrantOccupancy(index).admitsMode(command.Mode):
			remainder = t.getBlockingHoldEnd(index, command.Mode) - t.Age
		case t.FindOffer(index) != 0:
			continue
		default:
			t.reportBlocking(t.FindNextWaiter(index))
		}
		if remainder > failure.RetryAfter {
			failure = newHoldRejection(remainder, "the last grant has a minimum hold")
		} else if failure == rejectionOffered {
			failure = rejectionLocked
		}
	}
	return failure
}
