package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const holderSessionID = 1

// contendedLeader owns a namespace in which holderSessionID holds the lock "hot".
type contendedLeader struct {
	*soleLeader
	lastID            uint64
	acceptsEarlyReply bool
}

func startContendedLeader(t *testing.T) *contendedLeader {
	l := &contendedLeader{soleLeader: startSoleLeader(t)}
	l.replica.queueCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: &meridianv1.Directory{
		Index: 1, DurationMs: 20_000, Groups: []*meridianv1.Group{{Name: "east"}},
		Namespaces: []*meridianv1.Namespace{{Name: "orders", Group: "east", Epoch: 1, TableId: 1}},
	}}})
	l.requireSettledVersion(lockstate.LatestVersion)
	l.receiveRequest(newAcquire(holderSessionID, "hot"))
	require.Equal(t, []uint64{1}, l.takeAnsweredIDs())
	return l
}

func newAcquire(sessionID uint64, name string) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ACQUIRE, SessionId: sessionID, Name: name, Wait: true}
}

// receiveRequest delivers request in a batch with the next ID, and flushes.
func (l *contendedLeader) receiveRequest(request *meridianv1.Request) {
	l.lastID++
	request.Id, request.Namespace, request.Attach = l.lastID, "orders", &meridianv1.Attach{Nonce: 1, TtlMs: 10_000}
	segments := protocol.AppendSegment(nil, protocol.Segment{Connection: 1, Items: protocol.AppendItem(nil, request)})
	l.receiveBatch(&peerpb.Batch{Id: l.lastID, Segments: segments, AcceptsEarlyReply: l.acceptsEarlyReply})
	l.replica.Flush()
}

func (l *contendedLeader) takeAnsweredIDs() (ids []uint64) {
	l.runEvents()
	ids, l.answeredIDs = l.answeredIDs, nil
	return ids
}

func newHolderCancellation() *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: holderSessionID, Name: "hot", AcquireId: 1}
}

func TestWaiterSharesTheEntryOfTheNextCommand(t *testing.T) {
	leader := startContendedLeader(t)
	leader.receiveRequest(newAcquire(2, "hot"))
	require.False(t, leader.replica.member.IsWriting())
	leader.receiveRequest(newHolderCancellation())
	require.Len(t, leader.replica.leadership.proposals, 1)
	require.Equal(t, []uint64{2, 3}, leader.takeAnsweredIDs())
}

func TestLaterWaitersDoNotExtendADeferral(t *testing.T) {
	leader := startContendedLeader(t)
	deadline := leader.now.Add(maxWaiterDeferral)
	leader.receiveRequest(newAcquire(2, "hot"))
	leader.now = deadline - 1
	leader.receiveRequest(newAcquire(3, "hot"))
	require.Empty(t, leader.takeAnsweredIDs())
	require.Equal(t, deadline, leader.FlushAt)
	leader.now = deadline
	require.Equal(t, []uint64{2, 3}, leader.takeAnsweredIDs())
}

func TestDeferralEndsWhenTheLockIsReleased(t *testing.T) {
	leader := startContendedLeader(t)
	leader.receiveRequest(newHolderCancellation())
	leader.receiveRequest(newAcquire(2, "hot"))
	require.Equal(t, []uint64{2, 3}, leader.takeAnsweredIDs())
}

func TestDeferredWaitersAreBounded(t *testing.T) {
	leader := startContendedLeader(t)
	for index := range uint64(maxDeferredWaiters + 1) {
		require.Empty(t, leader.takeAnsweredIDs())
		leader.receiveRequest(newAcquire(2+index, "hot"))
	}
	require.Len(t, leader.takeAnsweredIDs(), maxDeferredWaiters+1)
}

func TestRequestWhoseCallerAwaitsTheAnswerIsNotDeferred(t *testing.T) {
	try := newAcquire(2, "hot")
	try.Wait = false
	for _, request := range []*meridianv1.Request{try, newAcquire(2, "free"), newAcquire(holderSessionID, "hot")} {
		leader := startContendedLeader(t)
		leader.receiveRequest(request)
		require.Equal(t, []uint64{2}, leader.takeAnsweredIDs(), request)
	}
}
