package rpcadapter

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const bootID uint64 = 1 << 50

var startTime = time.UnixMicro(int64(bootID))

func TestRequestIDsAreUniqueAndRiseInEachSession(t *testing.T) {
	for seed := range uint64(20) {
		ids, random, now := newRequestIDAllocator(), rand.New(rand.NewPCG(seed, 0)), startTime
		isAllocated, lastIDs := map[uint64]bool{}, map[uint64]uint64{}
		for range 2000 {
			now = now.Add(time.Duration(random.IntN(3000)-1000) * time.Microsecond)
			request := &meridianv1.Request{SessionId: random.Uint64N(20)}
			if request.SessionId > 0 && random.IntN(20) == 0 {
				// The sessions collide near the boundaries of a few blocks.
				raisedID := bootID + random.Uint64N(4)*idBlockSize - random.Uint64N(30)
				ids.raiseLastID(request, raisedID)
				lastIDs[request.SessionId] = max(lastIDs[request.SessionId], raisedID)
			}
			id, err := ids.allocateID(request, now)
			require.NoError(t, err)
			require.False(t, isAllocated[id], "seed %d", seed)
			require.Greater(t, id, lastIDs[request.SessionId], "seed %d", seed)
			isAllocated[id], lastIDs[request.SessionId] = true, id
		}
	}
}

func TestRaisedSessionDoesNotAffectAnother(t *testing.T) {
	for lastID, expected := range map[uint64]meridianv1.Status{
		2 * bootID:                meridianv1.Status_STATUS_OK,
		protocol.MaxRequestID - 1: meridianv1.Status_STATUS_OK,
		protocol.MaxRequestID:     meridianv1.Status_STATUS_FAILED_PRECONDITION,
		math.MaxUint64:            meridianv1.Status_STATUS_FAILED_PRECONDITION,
	} {
		c, raised := newConnection(nil), &meridianv1.Request{SessionId: 1, Namespace: "orders"}
		c.raiseLastID(raised, lastID, 0)
		_, err := c.ids.allocateID(raised, startTime)
		require.Equal(t, expected, getStatus(err))
		for index, other := range []*meridianv1.Request{{SessionId: 2, Namespace: "orders"}, {SessionId: 1, Namespace: "payroll"}} {
			id, err := c.ids.allocateID(other, startTime)
			require.NoError(t, err)
			require.Equal(t, bootID+2*uint64(index+1), id)
		}
	}
}

func TestRaisedIDStateIsBounded(t *testing.T) {
	ids, isAllocated := newRequestIDAllocator(), map[uint64]bool{}
	allocateAbove := func(request *meridianv1.Request, lastID uint64) {
		id, err := ids.allocateID(request, startTime)
		require.NoError(t, err)
		require.Greater(t, id, lastID)
		require.False(t, isAllocated[id], "ID %d is repeated", id)
		require.LessOrEqual(t, len(ids.lastIDsByBlock), maxIDBlocks)
		require.LessOrEqual(t, len(ids.lastIDsBySession), maxRaisedSessions)
		request.Id, isAllocated[id] = id, true
	}
	// The second half of the sessions returns to the evicted blocks of the first.
	const blockCount = 2 * maxIDBlocks
	requests := make([]*meridianv1.Request, 2*blockCount)
	for index := range uint64(len(requests)) {
		requests[index] = &meridianv1.Request{SessionId: index}
		lastID := bootID + (1+index%blockCount)*idBlockSize
		ids.raiseLastID(requests[index], lastID)
		allocateAbove(requests[index], lastID)
	}
	evicted := requests[len(requests)-maxRaisedSessions-1]
	require.NotContains(t, ids.lastIDsBySession, getSessionKey(evicted))
	allocateAbove(evicted, evicted.Id)

	unraised := &meridianv1.Request{SessionId: math.MaxUint64}
	allocateAbove(unraised, bootID)
	require.Equal(t, ids.lastClockID, unraised.Id)
}

func TestBlocksBehindTheClockAreEvictedFirst(t *testing.T) {
	ids := newRequestIDAllocator()
	for index := range uint64(maxIDBlocks) {
		_, err := ids.allocateID(&meridianv1.Request{Id: bootID + (1+index)*idBlockSize}, startTime)
		require.NoError(t, err)
	}
	const lastID = bootID + 100*idBlockSize
	id, err := ids.allocateID(&meridianv1.Request{SessionId: 1, Id: lastID}, startTime.Add(time.Minute))
	require.NoError(t, err)
	require.Equal(t, lastID+3, id)
}
