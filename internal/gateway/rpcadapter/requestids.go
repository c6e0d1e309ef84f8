package rpcadapter

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// idBlockSize corresponds to about one second of clock IDs.
	idBlockSize = 1 << 20
	// maxIDBlocks bounds a connection's blocks that are ahead of its clock.
	maxIDBlocks = 16384
	// maxRaisedSessions bounds a cache. An eviction costs the session one retry.
	maxRaisedSessions = 16384
)

// requestIDAllocator chooses the request IDs of one connection.
//
// Invariant: it never returns an ID twice, because a response has no other key,
// and a duplicate response may arrive after any delay.
//
// A clock ID is even and follows the wall clock in microseconds, so a session's
// commands normally have rising IDs across gateways. A session whose last ID is
// ahead of that gets raised IDs, which are odd and leave the clock IDs unchanged.
type requestIDAllocator struct {
	lastClockID uint64
	// lastIDsBySession has the ID that a session's next command must exceed.
	lastIDsBySession map[session]uint64
	// lastIDsByBlock has the highest raised ID for each value of ID / idBlockSize.
	lastIDsByBlock map[uint64]uint64
	// lastEvictedID is the highest ID of the blocks that were evicted ahead of the clock. Later raised IDs exceed it.
	lastEvictedID uint64
}

func newRequestIDAllocator() *requestIDAllocator {
	return &requestIDAllocator{lastIDsBySession: map[session]uint64{}, lastIDsByBlock: map[uint64]uint64{}}
}

func getSessionKey(request *meridianv1.Request) session {
	return session{id: request.SessionId, incarnation: request.Incarnation, namespace: request.Namespace}
}

// allocateID returns the ID for the next transmission of request. It exceeds
// request.Id even after an eviction, which orders a CANCEL after the unanswered
// ACQUIRE that it was made from.
func (a *requestIDAllocator) allocateID(request *meridianv1.Request, now time.Time) (uint64, error) {
	a.lastClockID = max(a.lastClockID+2, uint64(max(now.UnixMicro(), 0))&^1)
	lastID := max(request.Id, a.lastIDsBySession[getSessionKey(request)])
	if lastID < a.lastClockID {
		return a.lastClockID, nil
	}
	id, err := a.allocateRaisedID(lastID)
	if err == nil {
		a.raiseLastID(request, id)
	}
	return id, err
}

// allocateRaisedID requires lastID >= a.lastClockID, so a block that the clock
// has passed is never used again.
func (a *requestIDAllocator) allocateRaisedID(lastID uint64) (uint64, error) {
	if len(a.lastIDsByBlock) >= maxIDBlocks {
		a.evictBlocks()
	}
	id := (max(lastID, a.lastEvictedID) + 1) | 1
	for a.lastIDsByBlock[id/idBlockSize] >= id {
		id = a.lastIDsByBlock[id/idBlockSize] + 2
	}
	if id > protocol.MaxRequestID {
		return 0, newStatusError(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the session's request IDs have reached their limit (%d); stop renewing it and open another session", protocol.MaxRequestID)
	}
	a.lastIDsByBlock[id/idBlockSize] = id
	return id, nil
}

// evictBlocks deletes the blocks that the clock has passed, or else the lower half. The IDs of a
// session that uses several gateways at once can advance faster than the clock indefinitely.
func (a *requestIDAllocator) evictBlocks() {
	if lastIDs := slices.Sorted(maps.Values(a.lastIDsByBlock)); lastIDs[0] > a.lastClockID {
		a.lastEvictedID = lastIDs[len(lastIDs)/2]
	}
	maps.DeleteFunc(a.lastIDsByBlock, func(_, lastID uint64) bool { return lastID <= max(a.lastClockID, a.lastEvictedID) })
}

// raiseLastID makes the later IDs of the session of request exceed lastID.
func (a *requestIDAllocator) raiseLastID(request *meridianv1.Request, lastID uint64) {
	key := getSessionKey(request)
	if a.lastIDsBySession[key] == 0 && len(a.lastIDsBySession) >= maxRaisedSessions {
		clear(a.lastIDsBySession)
	}
	a.lastIDsBySession[key] = max(a.lastIDsBySession[key], lastID)
}
