package lockstate

// Executing a request is a chain of dependent cache misses: an index entry, a record, and that
// record's neighbors in a list. So the requests of a batch pass through a software pipeline. Each
// stage reads what the previous one prefetched, and prefetches the next link of the chain, while
// earlier requests execute. The stages change no state, and execution uses none of their slots.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// stageDistance is the number of requests between two stages.
	stageDistance = 7
	// pipelineLength is a power of two above the distance from the first stage to execution.
	pipelineLength = 32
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
	lock    lockSlot
	session sessionSlot
}

// requestPipeline is a ring of requests. It is empty between batches.
type requestPipeline struct {
	requests [pipelineLength]decodedRequest
	// count requests of the batch have entered the ring.
	count uint
}

// getNext returns the zeroed element for the next call of push.
func (p *requestPipeline) getNext() *decodedRequest {
	next := &p.requests[p.count%pipelineLength]
	*next = decodedRequest{}
	return next
}

// push adds the element of getNext, and executes the oldest request if it has passed every stage.
func (p *requestPipeline) push(execute func(*decodedRequest)) {
	if added := &p.requests[p.count%pipelineLength]; added.table != nil {
		added.prefetchIndexEntries()
	}
	p.count++
	p.advance(p.count-1, execute)
}

// drain executes the remaining requests, and returns the number of all that were pushed.
func (p *requestPipeline) drain(execute func(*decodedRequest)) (count uint) {
	for position := p.count; position < p.count+4*stageDistance; position++ {
		p.advance(position, execute)
	}
	count, p.count = p.count, 0
	return count
}

// advance runs the later stages for the requests behind position. A negative difference wraps around.
func (p *requestPipeline) advance(position uint, execute func(*decodedRequest)) {
	if position -= stageDistance; position < p.count {
		p.requests[position%pipelineLength].prefetchRecords()
	}
	if position -= stageDistance; position < p.count {
		p.requests[position%pipelineLength].prefetchNeighbors()
	}
	if position -= stageDistance; position < p.count {
		p.requests[position%pipelineLength].prefetchInsertion()
	}
	if position -= stageDistance; position < p.count {
		execute(&p.requests[position%pipelineLength])
	}
}

func (d *decodedRequest) prefetchIndexEntries() {
	sessionID := d.request.SessionId
	if len(d.request.SessionIds) > 0 { // A RENEW has few sessions if they are spread over many namespaces.
		sessionID = d.request.SessionIds[0]
	}
	d.nameHash, d.sessionHash = hashName(d.request.Name), hashSessionID(sessionID)
	d.table.lockIndex.prefetch(d.nameHash)
	d.table.sessionIndex.prefetch(d.sessionHash)
}

func (d *decodedRequest) prefetchRecords() {
	t := d.table
	if t == nil {
		return
	}
	if d.lock = t.lockIndex.findHash(d.nameHash); d.lock != 0 {
		cpucache.Prefetch(t.locks.get(d.lock))
	}
	d.session = t.prefetchSession(d.sessionHash)
}

// prefetchSession returns the first session with hash, or 0.
func (t *Table) prefetchSession(hash uint32) sessionSlot {
	index := t.sessionIndex.findHash(hash)
	if index != 0 {
		cpucache.Prefetch(t.sessions.get(index))
		cpucache.Prefetch(&t.liveness[index])
	}
	return index
}

func (d *decodedRequest) prefetchNeighbors() {
	if d.session == 0 {
		return
	}
	locks := &d.table.locks
	if d.lock != 0 {
		neighbors := locks.get(d.lock).holderLinks
		cpucache.Prefetch(&locks.get(neighbors.previous).holderLinks.next)
		cpucache.Prefetch(&locks.get(neighbors.next).holderLinks.previous)
	} else if first := d.findListHead(); first != nil {
		cpucache.Prefetch(first)
	}
}

// prefetchInsertion loads the last lock of the session, and a slot that a new lock will soon take.
func (d *decodedRequest) prefetchInsertion() {
	if first := d.findListHead(); first != nil {
		locks := &d.table.locks
		cpucache.Prefetch(&locks.get(first.previous).holderLinks)
		if free := locks.freeSlots; len(free) > 0 {
			cpucache.Prefetch(locks.get(free[max(len(free)-2, 0)]))
		}
	}
}

// findListHead returns the links of the session's first lock if the request probably creates a lock, and otherwise nil.
func (d *decodedRequest) findListHead() *links[lock] {
	if d.session != 0 && d.lock == 0 && d.request.Operation == meridianv1.Operation_OPERATION_ACQUIRE {
		if first := d.table.sessions.get(d.session).otherLocks; first != 0 {
			return &d.table.locks.get(first).holderLinks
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
