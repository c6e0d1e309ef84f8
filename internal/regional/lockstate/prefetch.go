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
	// Consecutive requests of a pipelining client have the same session, which is looked up once.
	for i := range window {
		if d := &window[i]; d.table != nil {
			if d.table.LockIndex.Prefetch(d.nameHash); !hasPreviousSession(window, i) {
				d.table.SessionIndex.Prefetch(d.sessionHash)
			}
		}
	}
	for i := range window {
		if d := &window[i]; d.table != nil {
			if d.lock = d.table.LockIndex.FindHash(d.nameHash); hasPreviousSession(window, i) {
				d.session = window[i-1].session
			} else {
				d.session = d.table.SessionIndex.FindHash(d.sessionHash)
			}
		}
	}
	// Acquires and releases alternate at random, so the later loops would mispredict a test of the operation.
	var updates, creations requestList
	for i := range window {
		d := &window[i]
		if d.session != 0 && !hasPreviousSession(window, i) {
			d.table.prefetchSession(d.session)
		}
		if d.lock != 0 {
			d.table.Locks.Prefetch(d.lock)
			updates.add(i)
		} else if d.session != 0 && d.request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
			creations.add(i)
		}
	}
	for _, i := range updates.listIndexes() {
		window[i].prefetchNeighbors()
	}
	for count, i := range creations.listIndexes() {
		window[i].prefetchCreation(count)
	}
	for _, i := range creations.listIndexes() {
		window[i].prefetchListTail()
	}
}

func hasPreviousSession(window []decodedRequest, index int) bool {
	return index > 0 && window[index].sessionHash == window[index-1].sessionHash && window[index].table == window[index-1].table
}

// requestList has indexes into a window.
type requestList struct {
	indexes [lockstore.PrefetchWindow]uint8
	count   int
}

func (l *requestList) add(index int) { l.indexes[l.count], l.count = uint8(index), l.count+1 }

func (l *requestList) listIndexes() []uint8 { return l.indexes[:l.count] }

func (d *decodedRequest) hashKeys() {
	sessionID := d.request.SessionId
	if len(d.request.SessionIds) > 0 { // A RENEW has few sessions if they are spread over many namespaces.
		sessionID = d.request.SessionIds[0]
	}
	d.nameHash, d.sessionHash = lockstore.HashName(d.request.Name), lockstore.HashSessionID(sessionID)
}

func (t *Table) prefetchSession(index lockstore.SessionSlot) {
	t.Sessions.Prefetch(index)
	cpucache.Prefetch(t.liveness.get(index))
}

func (d *decodedRequest) prefetchNeighbors() {
	neighbors := d.table.Locks.Get(d.lock).HolderLinks
	d.table.PrefetchHolderLinks(neighbors.Previous)
	d.table.PrefetchHolderLinks(neighbors.Next)
}

// prefetchCreation loads the session's first lock, and the slot that a new lock takes after earlierCount others.
func (d *decodedRequest) prefetchCreation(earlierCount int) {
	if first := d.table.Sessions.Get(d.session).OtherLocks; first != 0 {
		d.table.PrefetchHolderLinks(first)
	}
	if free := d.table.Locks.FreeSlots; len(free) > 0 {
		d.table.Locks.Prefetch(free[max(len(free)-1-earlierCount, 0)])
	}
}

func (d *decodedRequest) prefetchListTail() {
	if first := d.table.Sessions.Get(d.session).OtherLocks; first != 0 {
		d.table.PrefetchHolderLinks(d.table.Locks.Get(first).HolderLinks.Previous)
	}
}

// prefetchItems loads the requests that will be decoded soon. Another core has usually received them.
func prefetchItems(items []byte) {
	const distance, size = 512, 128
	if len(items) >= distance+size {
		cpucache.Prefetch((*[size]byte)(items[distance:]))
	}
}
