package locktable

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Caller is what every session command says about its session.
type Caller struct {
	Identity                          protocol.IdentityID
	Connection                        protocol.ConnectionID
	SessionID, Incarnation, RequestID uint64
	// Region is that of the gateway.
	Region protocol.RegionID
	// Attach creates the session if incarnation is 0.
	Attach *meridianv1.Attach
	// MatchesAnyIncarnation and MayBeRevoked are set for commands that only give something up.
	MatchesAnyIncarnation, MayBeRevoked bool
	// OpensHandle is set if the session that Attach creates is for gRPC or HTTP callers.
	OpensHandle bool
}

// Admit returns the session that may execute the caller's command. current is the applied directory.
func (t *Table) Admit(
	sender *Caller,
	current *meridianv1.Directory,
) (index lockstore.SessionSlot, isNew bool, failure *lockstore.Rejection) {
	if index = t.FindSession(sender.SessionID); index == 0 {
		index, failure = t.attach(sender, current)
		isNew = true
	} else {
		failure = t.checkCaller(sender, t.Sessions.Get(index))
	}
	if failure != nil {
		return 0, false, failure
	}
	owner := t.Sessions.Edit(index)
	owner.LastRequestID, owner.Connection = sender.RequestID, sender.Connection
	owner.IsDisconnected, owner.IsStale = false, false
	t.ReportSessionChange(index)
	return index, isNew, nil
}

func (t *Table) checkCaller(sender *Caller, record *lockstore.Session) *lockstore.Rejection {
	isSameIncarnation := record.Incarnation == sender.Incarnation || sender.MatchesAnyIncarnation ||
		sender.Incarnation == 0 && sender.Attach != nil && record.Nonce == sender.Attach.Nonce
	switch {
	case record.Identity != sender.Identity:
		return lockstore.NewForeignSessionRejection(sender.SessionID)
	case !isSameIncarnation || record.HasEnded || record.IsRevoked && !sender.MayBeRevoked:
		return t.newExpiredRejection(sender)
	case sender.RequestID <= record.LastRequestID:
		failure := lockstore.NewRejection(
			meridianv1.Status_STATUS_RETRY,
			"request id %d does not exceed the session's last, %d",
			sender.RequestID,
			record.LastRequestID,
		)
		failure.LastRequestID = record.LastRequestID
		return failure
	default:
		return nil
	}
}

func (t *Table) newExpiredRejection(sender *Caller) *lockstore.Rejection {
	return lockstore.NewRejection(
		meridianv1.Status_STATUS_SESSION_EXPIRED,
		"session %016x has ended in namespace %s",
		sender.SessionID,
		t.Namespace.Name,
	)
}

func (t *Table) attach(sender *Caller, current *meridianv1.Directory) (lockstore.SessionSlot, *lockstore.Rejection) {
	attach := sender.Attach
	switch {
	case sender.Incarnation != 0 || attach == nil || t.hasTombstone(lockstore.GetTombstoneKey(sender.SessionID, attach.Nonce)):
		return 0, t.newExpiredRejection(sender)
	case t.mayPredateTable(attach, current):
		failure := lockstore.NewRejection(
			meridianv1.Status_STATUS_RETRY,
			"the request may be older than the table of namespace %s",
			t.Namespace.Name,
		)
		failure.NeedsDirectory = true
		return 0, failure
	case t.Namespace.MaxTtlMs != 0 && attach.TtlMs > t.Namespace.MaxTtlMs:
		return 0, lockstore.NewMaxTTLRejection(attach.TtlMs, t.Namespace)
	case t.Namespace.MaxTtlMs == 0 && attach.TtlMs > current.DurationMs:
		return 0, lockstore.NewLongTTLRejection(attach.TtlMs, current.DurationMs, t.Namespace.Name)
	}
	if failure := t.checkGrowth(sender.Identity, true); failure != nil {
		return 0, failure
	}
	index := t.CreateSession(sender.SessionID, sender.Identity, attach.Label)
	record := t.Sessions.Edit(index)
	record.Nonce, record.TTLMilliseconds = attach.Nonce, attach.TtlMs
	t.ReplaceSessionBytes(index, &record.IdentityName, []byte(attach.Identity))
	record.Incarnation = uint64(t.AdvanceRevision())
	record.HasHandle, record.Region = sender.OpensHandle, sender.Region
	return index, nil
}

func (t *Table) hasTombstone(key uint64) bool {
	if *t.version < sharedTombstoneKeyVersion {
		return t.Tombstones.ContainsKeyBeforeFormat7(key)
	}
	return t.Tombstones.ContainsKey(key)
}

// mayPredateTable reports whether an earlier table, whose tombstones are lost, may have closed the session
// since the attach was sent. Only a live client sends it again, with the directory from the rejection.
func (t *Table) mayPredateTable(attach *meridianv1.Attach, current *meridianv1.Directory) bool {
	return attach.DirectoryIndex != 0 &&
		(attach.DirectoryLogId != current.LogId || attach.DirectoryIndex < t.StartIndex)
}

// listAcquisitions returns the waiting acquisitions of a session, oldest first.
func (t *Table) listAcquisitions(sessionIndex lockstore.SessionSlot) []Acquisition {
	return t.collectAcquisitions(slices.Collect(t.IterateSessionWaiters(sessionIndex)))
}

// collectAcquisitions returns the acquisitions of waiters, oldest first. It overwrites waiters.
func (t *Table) collectAcquisitions(waiters []lockstore.WaiterSlot) (acquisitions []Acquisition) {
	compareRevisions := func(a, b lockstore.WaiterSlot) int {
		return cmp.Compare(t.Waiters.Get(a).Revision, t.Waiters.Get(b).Revision)
	}
	slices.SortFunc(waiters, compareRevisions)
	for _, index := range slices.CompactFunc(waiters, func(a, b lockstore.WaiterSlot) bool { return compareRevisions(a, b) == 0 }) {
		acquisitions = append(acquisitions, t.GetAcquisition(index))
	}
	return acquisitions
}

// SuspendSession suspends every waiter of a session that has been silent for long.
func (t *Table) SuspendSession(sessionIndex lockstore.SessionSlot) {
	t.Sessions.Edit(sessionIndex).IsDisconnected = true
	for _, a := range t.listAcquisitions(sessionIndex) {
		if t.Waiters.Get(a[0]).State != lockstore.StateSuspended {
			t.suspend(a)
		}
	}
	t.advanceQueues()
}

// ForceRelease reports whether the lock name has a grant under token. It stops the renewals of a holder, which may not
// hear of that, so the lock stays held until the session expires. Of a retained grant, it ends the minimum hold.
func (t *Table) ForceRelease(name string, token protocol.Token) bool {
	index := t.FindHeldLock(name, token)
	if index == 0 {
		return t.cancelMinimumHold(name, token)
	}
	holder := t.Locks.Get(index).Holder
	t.Sessions.Edit(holder).IsRevoked = true
	t.ReportSessionChange(holder)
	t.removeWaiters(holder)
	return true
}
