package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const manyReaderCount = 10_000

// acquireShared returns the responses to the sessions from 1 to count.
func (f *fixture) acquireShared(count uint64) (responses []*meridianv1.Response) {
	for sessionID := range count {
		request := buildAcquire(1+sessionID, true, "a")
		request.Shared = true
		responses = append(responses, f.write(request))
	}
	return responses
}

func TestStateOfManyReadersIsBoundedAndOmitsEndedSessions(t *testing.T) {
	f := newFixture(t)
	responses := f.acquireShared(manyReaderCount)
	ended := &statepb.SessionList{Namespace: testNamespace, TableId: 1}
	for _, index := range []int{0, 1, manyReaderCount - 1} {
		ended.SessionIds, ended.Incarnations = append(ended.SessionIds, uint64(1+index)), append(ended.Incarnations, responses[index].Incarnation)
	}
	f.apply(&statepb.Command{Kind: &statepb.Command_Expire{Expire: ended}})

	state := f.getLock("a")
	require.EqualValues(t, manyReaderCount-3, state.HolderCount)
	require.Len(t, state.Holders, protocol.MaxDescribedHolders)
	require.Equal(t, []int64{responses[2].Token, responses[manyReaderCount-2].Token}, []int64{state.Token, state.NewestToken})
	require.NoError(t, f.state.CheckInvariants())
	require.EqualValues(t, 1, f.getTable().GetStatus(f.context).LockCount)
}

func TestPermitGetsTheLowestFreeSlot(t *testing.T) {
	const permitCount = 200
	f := newFixture(t)
	acquirePermit := func() *meridianv1.Response {
		request := buildAcquire(1, false, "a")
		request.Permits = permitCount
		return f.write(request)
	}
	var tokens []int64
	for slot := range uint32(permitCount) {
		response := acquirePermit()
		require.Equal(t, slot, response.Slot)
		tokens = append(tokens, response.Token)
	}
	for _, slot := range []int{199, 64, 0, 127} {
		f.write(buildRelease(1, tokens[slot], "a"))
	}
	for _, expected := range []uint32{0, 64, 127, 199} {
		require.Equal(t, expected, acquirePermit().Slot)
	}
	require.Equal(t, statusLocked, acquirePermit().Status)
}

func TestChangeOfOneReaderCopiesNoOther(t *testing.T) {
	f := newCopyFixture(t)
	f.isRemote = true
	f.acquireShared(manyReaderCount)
	f.synchronize()
	f.write(buildRelease(2, f.getTable().describeLock("a", "").Holders[1].Token, "a"))
	f.advanceCopies()
	require.Len(t, f.chunks, 1)
	require.Less(t, len(f.chunks[0].Data), 500)
	f.synchronize()
	require.EqualValues(t, manyReaderCount-1, f.takeOver().getLock("a").HolderCount)
}

// A gRPC or HTTP caller can end each of its grants with a cancellation, which counts as a missed turn.
func TestRemoteSessionThatCancelsOverlappingPermitsCannotStarveAWriter(t *testing.T) {
	const callerID, writerID, permitCount = 1, 2, 2
	f := newFixture(t)
	acquirePermit := func(acquireID uint64) {
		request := buildAcquire(callerID, true, "a")
		request.AcquireId, request.Permits, request.SingleUse, f.isRemote = acquireID, permitCount, true, true
		f.write(request)
	}
	acquirePermit(1)
	acquirePermit(2)
	f.isRemote = false
	f.acquire(writerID, "a")
	for acquireID := uint64(1); acquireID <= 2*permitCount; acquireID++ {
		f.isRemote = true
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: callerID, Name: "a", AcquireId: acquireID, SingleUse: true})
		acquirePermit(acquireID + permitCount)
	}
	require.EqualValues(t, writerID, f.getLock("a").SessionId)
}
