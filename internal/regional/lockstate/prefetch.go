package lockstate

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// prefetchWindow is about the number of cache misses that a core can overlap.
const prefetchWindow = 16

// decodedRequest is a request of a batch that has not been executed yet.
type decodedRequest struct {
	request    meridianv1.Request
	connection protocol.ConnectionID
	identity   protocol.IdentityID
	// table is nil if the group does not own the namespace.
	table *Table
}

// getFirstSessionID also covers a RENEW, which has few sessions if they are spread over many namespaces.
func (d *decodedRequest) getFirstSessionID() uint64 {
	if len(d.request.SessionIds) > 0 {
		return d.request.SessionIds[0]
	}
	return d.request.SessionId
}

func matchesAny[T any](slot[T]) bool { return true }

// prefetchRecords reads the memory that requests will probably use. Executing a
// request is a chain of dependent cache misses; each short loop here has one
// independent load per request, so their misses overlap. The result only keeps
// the compiler from removing the loads.
func prefetchRecords(requests []decodedRequest) (sum uint32) {
	var targets [prefetchWindow]struct {
		table                 *Table
		lockHash, sessionHash uint32
		lock                  lockSlot
		session               sessionSlot
		neighbors             links[lock]
	}
	count := 0
	for i := range requests {
		if decoded := &requests[i]; decoded.table != nil {
			target := &targets[count]
			target.table, target.lockHash, target.sessionHash = decoded.table, hashName(decoded.request.Name), hashKey(decoded.getFirstSessionID())
			count++
		}
	}
	for i := range count {
		target := &targets[i]
		sum += target.table.lockIndex.getFirstProbe(target.lockHash) + target.table.sessionIndex.getFirstProbe(target.sessionHash)
	}
	for i := range count {
		target := &targets[i]
		target.lock = target.table.lockIndex.find(target.lockHash, matchesAny)
		target.session = target.table.sessionIndex.find(target.sessionHash, matchesAny)
	}
	// A record spans two cache lines, so a field near each end is read.
	for i := range count {
		target := &targets[i]
		if target.lock != 0 {
			record := target.table.locks.get(target.lock)
			target.neighbors, sum = record.holderLinks, sum+uint32(record.name.overflow)+record.version
		}
		if target.session != 0 {
			record := target.table.sessions.get(target.session)
			sum += uint32(record.id) + record.waiterCount + uint32(target.table.liveness[target.session].route.Gateway)
			if target.lock == 0 {
				target.neighbors = links[lock]{record.otherLocks, record.otherLocks}
			}
		}
	}
	// A new lock goes between the last and the first lock of its session.
	for i := range count {
		if target := &targets[i]; target.lock == 0 && target.neighbors.next != 0 {
			target.neighbors.previous = target.table.locks.get(target.neighbors.next).holderLinks.previous
		}
	}
	for i := range count {
		if target := &targets[i]; target.neighbors.next != 0 {
			locks := target.table.locks.pages
			sum += uint32(locks.get(target.neighbors.previous).holderLinks.next + locks.get(target.neighbors.next).holderLinks.previous)
		}
	}
	return sum
}
