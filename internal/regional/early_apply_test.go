package regional

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func (l *contendedLeader) queueView(edit func(*meridianv1.Namespace)) {
	view := l.replica.state.View().CloneVT()
	view.Index++
	edit(view.Namespaces[0])
	l.replica.queueCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
}

func TestLeaderAppliesARequestDuringItsSyncAndAnswersAfterIt(t *testing.T) {
	leader := startContendedLeader(t)
	leader.receiveRequest(newAcquire(2, "free"))
	require.Equal(t, 2, leader.replica.state.Tables()[0].LockCount())
	require.Empty(t, leader.answeredIDs)
	require.Equal(t, []uint64{2}, leader.takeAnsweredIDs())
}

func TestReplyOfASyncedEntryPrecedesTheNextApply(t *testing.T) {
	leader := startContendedLeader(t)
	var lockCounts []int
	leader.acceptsEarlyReply = true
	leader.onEarlyReply = func() { lockCounts = append(lockCounts, leader.replica.state.Tables()[0].LockCount()) }
	leader.receiveRequest(newAcquire(2, "first"))
	leader.receiveRequest(newAcquire(3, "second")) // It waits for the first one's sync.
	leader.runEvents()
	require.Equal(t, []int{2, 3}, lockCounts)
}

func TestDirectoryIsAppliedOnlyAfterItsCommit(t *testing.T) {
	leader := startContendedLeader(t)
	leader.queueView(func(*meridianv1.Namespace) {})
	leader.replica.Flush()
	require.EqualValues(t, 1, leader.replica.state.View().Index)
	leader.runEvents()
	require.EqualValues(t, 2, leader.replica.state.View().Index)
}

func TestNothingIsAppliedEarlyDuringAMove(t *testing.T) {
	leader := startContendedLeader(t)
	leader.queueView(func(namespace *meridianv1.Namespace) {
		namespace.Move = &meridianv1.Move{Id: 2, DestinationGroup: "west"}
	})
	leader.runEvents()
	leader.receiveRequest(newAcquire(2, "free"))
	require.Len(t, leader.replica.leadership.proposals, 1)
	require.False(t, leader.replica.member.HasUncommittedState())
}

func TestChunksAndTheirAcknowledgementsLeaveOnlyFromACommittedState(t *testing.T) {
	leader := startContendedLeader(t)
	leader.queueView(func(namespace *meridianv1.Namespace) { namespace.Secondary = &meridianv1.Secondary{Id: 2} })
	leader.runEvents()
	leader.receiveRequest(newAcquire(2, "free"))
	require.True(t, leader.replica.member.HasUncommittedState())
	leader.replica.sendCopyChunk("b", "west", &peerpb.CopyChunk{})
	leader.replica.outbox.SendCopyReply("b", "west", &peerpb.CopyReply{})
	require.Zero(t, leader.copyMessageCount)
	leader.runEvents()
	require.Equal(t, 2, leader.copyMessageCount)
}

func TestReplayedStateCountsEverySessionAsRenewedWhenItTakesOver(t *testing.T) {
	leader := startContendedLeader(t)
	var snapshot bytes.Buffer
	require.NoError(t, leader.replica.CaptureSnapshot()(&snapshot))
	replay, replaceState := earlyApplier{leader.replica}.StartReplay()
	require.NoError(t, replay(snapshot.Bytes(), nil, io.Discard))
	leader.now = leader.now.Add(time.Second)
	replaceState()
	ages, _ := leader.replica.state.ListAges(nil, false, leader.now)
	require.Equal(t, []uint32{0}, ages[0].AgesMs)
}
