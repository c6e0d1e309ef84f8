package lockstate

// Executing a request is a chain of dependent cache misses: an index entry, a record, and that
// record's neighbors in a list. So requests are decoded a window at a time, and each link of the
// chain is prefetched for the whole window in one short loop. That overlaps the misses, and also
// their page walks, for which a prefetch instruction waits. Execution checks each slot that it found.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// decodedRequest is a request of a batch that has not been executed yet.
type decodedRequest struct {
	request    meridianv1.Request
	connection protocol.ConnectionID
	identity   protocol.IdentityID
	// table is nil if the group does not own the namespace.
	table                 *Table
	nameHash, sessionHash uint32
	// lock and session are guesses, because earlier requests may free and reuse slots.
	lock    lockstore.LockSlot
	session lockstore.SessionSlot
}

func prefetchRequests(window []decodedRequest) {
	for i := range window {
		window[i].hashKeys()
	}
	for i := range window {
		if d := &window[i]; d.table != nil {
			d.table.LockIndex.Prefetch(d.nameHash)
			d.table.SessionIndex.Prefetch(d.sessionHash)
		}
	}
	for i := range window {
		if d := &window[i]; d.table != nil {
			d.lock, d.session = d.table.LockIndex.FindHash(d.nameHash), d.table.SessionIndex.FindHash(d.sessionHash)
		}
	}
	for i := range window {
		window[i].prefetchRecords()
	}
	for i := range window {
		window[i].prefetchNeighbors()
	}
	for i := range window {
		window[i].prefetchInsertion()
	}
}

func (d *decodedRequest) hashKeys() {
	sessionID := d.request.SessionId
	if len(d.request.SessionIds) > 0 { // A RENEW has few sessions if they are spread over many namespaces.
		sessionID = d.request.SessionIds[0]
	}
	d.nameHash, d.sessionHash = lockstore.HashName(d.request.Name), lockstore.HashSessionID(sessionID)
}

func (d *decodedRequest) prefetchRecords() {
	if d.lock != 0 {
		cpucache.Prefetch(d.table.Locks.Get(d.lock))
	}
	if d.session != 0 {
		d.table.prefetchSession(d.session)
	}
}

func (t *Table) prefetchSession(index lockstore.SessionSlot) {
	cpucache.Prefetch(t.Sessions.Get(index))
	cpucache.Prefetch(t.liveness.get(index))
}

func (d *decodedRequest) prefetchNeighbors() {
	if d.session == 0 {
		return
	}
	locks := &d.table.Locks
	if d.lock != 0 {
		neighbors := locks.Get(d.lock).HolderLinks
		cpucache.Prefetch(&locks.Get(neighbors.Previous).HolderLinks.Next)
		cpucache.Prefetch(&locks.Get(neighbors.Next).HolderLinks.Previous)
	} else if first := d.findListHead(); first != nil {
		cpucache.Prefetch(first)
	}
}

// prefetchInsertion loads the last lock of the session, and a slot that a new lock will soon take.
func (d *decodedRequest) prefetchInsertion() {
	if first := d.findListHead(); first != nil {
		locks := &d.table.Locks
		cpucache.Prefetch(&locks.Get(first.Previous).HolderLinks)
		if free := locks.FreeSlots; len(free) > 0 {
			cpucache.Prefetch(locks.Get(free[max(len(free)-2, 0)]))
		}
	}
}

// findListHead returns the links of the session's first lock if the request probably creates a lock, and otherwise nil.
func (d *decodedRequest) findListHead() *lockstore.Links[lockstore.Lock] {
	if d.session != 0 && d.lock == 0 && d.request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
		if first := d.table.Sessions.Get(d.session).OtherLocks; first != 0 {
			return &d.table.Locks.Get(first).HolderLinks
		}
	}
	return nil
}

// prefetchItems loads the requests that will be decoded soon. Another core has usually received them.
func prefetchItems(items []byte) {
	const distance, size = 512, 128
	if len(items) >= distance+size {
		cpucache.Prefetch((*[size]byte)(items[distance:]))
	}
}
