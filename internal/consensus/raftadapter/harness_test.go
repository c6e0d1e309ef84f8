package raftadapter

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	testTimeout = time.Second
	// testTerm is the term of a node's first campaign.
	testTerm = 2
)

// testNode is member 1, with its Host and its clock. The test plays the other members.
type testNode struct {
	isApplyPaused bool
	*Node
	now   clock.Instant
	sent  []*peerpb.RaftMessage
	state string
}

func (n *testNode) SendMessage(message *peerpb.RaftMessage) { n.sent = append(n.sent, message) }
func (n *testNode) MayApply(raftlog.Position) bool          { return !n.isApplyPaused }

func (n *testNode) ApplyEntry(_ raftlog.Position, data []byte) { n.state += string(data) }
func (*testNode) ApplyMembership(*peerpb.Membership)           {}
func (*testNode) IsHistoryProven() bool                        { return true }
func (*testNode) ObserveRole()                                 {}
func (*testNode) ObserveTerm()                                 {}

func (n *testNode) RestoreSnapshot(position raftlog.Position, data []byte) error {
	n.ResetLog(position, n.Membership())
	n.state = string(data)
	return nil
}

// startNode returns a follower in term 1 with a snapshot at index 1. Each of
// entries follows it, and is not known to be committed.
func startNode(voterCount uint64, entries ...string) *testNode {
	n := &testNode{now: clock.Instant(time.Hour)}
	environment := actortest.NewEnvironment("", nil, &n.now, actortest.NewRandom())
	n.Node = New(Options{Host: n, Environment: environment, ElectionTimeout: testTimeout}, storage.HardState{MemberID: 1, Term: 1, Commit: 1})
	membership := &peerpb.Membership{}
	for index := range voterCount {
		membership.Members = append(membership.Members, &peerpb.Member{Id: index + 1})
	}
	n.ResetLog(raftlog.NewPosition(1, 1), membership)
	var recovered storage.Recovered
	for i, data := range entries {
		recovered.Entries = append(recovered.Entries, &peerpb.RaftEntry{Term: 1, Index: uint64(i + 2), Data: []byte(data)})
	}
	n.LoadEntries(recovered, nil)
	n.Restart()
	return n
}

// runWithoutSync leaves the pending write incomplete.
func (n *testNode) runWithoutSync() {
	for n.HasReady() {
		if _, err := n.HandleReady(func() {}); err != nil {
			panic(err)
		}
	}
}

// syncOnce completes one write.
func (n *testNode) syncOnce() {
	n.runWithoutSync()
	n.CompleteWrite(n.TakeWrite())
	n.runWithoutSync()
}

// receive delivers message in testTerm, unless it has a term.
func (n *testNode) receive(kind MessageType, from uint64, message *peerpb.RaftMessage) {
	message.Type, message.From, message.To, message.Term = int32(kind), from, 1, cmp.Or(message.Term, testTerm)
	n.Step(message, n.Membership())
	n.runWithoutSync()
}

func (n *testNode) advanceTime(duration time.Duration) {
	for range duration / actor.TickInterval {
		n.now = n.now.Add(actor.TickInterval)
		n.TickElection(n.now, false, true)
		n.runWithoutSync()
	}
}

// winElection returns before the term's first entry is synced.
func (n *testNode) winElection(t *testing.T) {
	require.NoError(t, n.raw.Campaign())
	for _, kind := range []MessageType{raftpb.MsgPreVoteResp, MessageVoteResponse} {
		n.syncOnce()
		for _, member := range n.Membership().Members[1:] {
			n.receive(kind, member.Id, &peerpb.RaftMessage{})
		}
	}
	require.Equal(t, RoleLeader, n.Role())
}

// takeSent returns the sent messages of kind, and forgets all of them.
func (n *testNode) takeSent(kind MessageType) (messages []*peerpb.RaftMessage) {
	messages, n.sent = n.sent, nil
	return slices.DeleteFunc(messages, func(message *peerpb.RaftMessage) bool { return MessageType(message.Type) != kind })
}
