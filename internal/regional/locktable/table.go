package locktable

import (
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// Table applies the commands of the current format to one namespace's store.
type Table struct {
	*lockstore.Store
	// version is the format version of the state that has the table (version.go).
	version *uint32
	work    *EntryWork
	// GrantObserver is nil unless the namespace has a history.
	GrantObserver GrantObserver
	// ContentionObserver is nil unless this replica has a sampling window for the namespace.
	ContentionObserver ContentionObserver
	// Durations may be nil. The tables of a replica share it.
	Durations *Durations
	// events has the effects that the caller has yet to take.
	events []Event
	// changedLocks has the locks whose first waiter may be able to advance. It is empty between commands.
	changedLocks []lockstore.LockSlot
	// claimantRevision identifies the waiting acquisition whose own ACQUIRE is in progress, or is 0.
	claimantRevision protocol.Token
	// blockedRevision is 0, or identifies an acquisition that advanceQueues has found to lack its turn, with no change since.
	blockedRevision protocol.Token
	// frontWaiters has lists for some of the sessions that have lost a connection (disconnection.go).
	frontWaiters map[lockstore.SessionSlot][]lockstore.WaiterSlot
	// lockSlots is reused across commands.
	lockSlots []lockstore.LockSlot
}

// New requires a store that is empty, or has the records of the current format. The tables of a state share work.
func New(records *lockstore.Store, version *uint32, work *EntryWork) *Table {
	records.HasHeader = true
	return &Table{Store: records, version: version, work: work, frontWaiters: map[lockstore.SessionSlot][]lockstore.WaiterSlot{}}
}

// eventKind is what an event reports.
type eventKind uint8

const (
	// eventGranted is a grant from a queue that no response reports.
	eventGranted eventKind = iota
	// EventOffered asks for the acquisition's own ACQUIRE.
	EventOffered
	// EventSuspended tells a live client to send the ACQUIRE again.
	EventSuspended
	// EventBlocking is a queued acquisition that keeps the room of a lock from another one.
	EventBlocking
	// EventInterrupted is such an acquisition that may have its turn, but that the command had no time to advance.
	EventInterrupted
	// EventRetained is a grant that has outlasted its holder.
	EventRetained
	// EventCounted is a notification without a message. The client sees the gap at its next renewal.
	EventCounted
)

// Grant is what an acquisition gets. Slot is 0 unless it is a permit.
type Grant struct {
	Token protocol.Token
	Slot  uint16
}

// describeGrant returns the zero value if index is 0.
func (t *Table) describeGrant(index lockstore.LockSlot) Grant {
	if index == 0 {
		return Grant{}
	}
	return Grant{t.Locks.Get(index).Token, t.Locks.Get(index).Slot}
}

// Event is an effect of a command on one acquisition. The store reports the changes of holders and values itself.
type Event struct {
	Kind eventKind
	// Key has the acquisition's first lock, or the record of a retained grant. A later effect of the command may have ended the acquisition.
	Key    lockstore.WaiterKey
	Sender lockstore.Sender
	// Grant is set for a grant.
	Grant
	// NotificationCount is the session's count after an event that raises it.
	NotificationCount uint64
	HasSeveralLocks   bool
}

// TakeEvents returns the events since its last call. The next command overwrites them.
func (t *Table) TakeEvents() []Event {
	events := t.events
	t.events = events[:0]
	return events
}

// notifyClient counts an event, so that a client that misses it sees a gap at its next renewal.
func (t *Table) notifyClient(kind eventKind, record *lockstore.Waiter, granted Grant) {
	owner := t.Sessions.Edit(record.Session)
	owner.NotificationCount++
	t.events = append(t.events, Event{kind, record.WaiterKey, record.Sender, granted, owner.NotificationCount, record.AllNames != 0})
}

// countNotification makes the senders of a session repeat their waiting acquisitions.
func (t *Table) countNotification(sessionIndex lockstore.SessionSlot) {
	t.notifyClient(EventCounted, &lockstore.Waiter{WaiterKey: lockstore.WaiterKey{Session: sessionIndex}}, Grant{})
}

// checkGrowth returns a rejection if identity may not add records, or the table may issue no token.
func (t *Table) checkGrowth(identity protocol.IdentityID, hasMargin bool) *lockstore.Rejection {
	if failure := t.CheckGroupCapacity(); failure != nil {
		return failure
	}
	if t.LacksTokensForRecords() { // Guard TOKEN_RESERVE.
		return t.RejectForTokens()
	}
	return t.CheckIdentityShare(identity, hasMargin)
}
