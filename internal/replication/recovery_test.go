package replication

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
	"github.com/cinderholt/meridian/internal/vfs"
)

// slowNode is the environment and state machine of a member whose restore takes a minute.
type slowNode struct {
	actor.Environment
	StateMachine
	now              clock.Instant
	joinRequestCount int
}

func (*slowNode) Node() *config.Node     { return &config.Node{Name: "a"} }
func (*slowNode) Config() *config.Config { return &config.Config{} }
func (*slowNode) Logger() *slog.Logger   { return slog.New(slog.DiscardHandler) }
func (*slowNode) Random() *rand.Rand     { return rand.New(rand.NewPCG(1, 1)) }
func (n *slowNode) Now() clock.Instant   { return n.now }

func (n *slowNode) Send(envelope *peerpb.Envelope) {
	if envelope.GetReplication().GetJoinRequest() != nil {
		n.joinRequestCount++
	}
}

func (n *slowNode) RestoreSnapshot([]byte) error {
	n.now = n.now.Add(time.Minute)
	return nil
}

func TestRejoinTimeoutExcludesTheRestore(t *testing.T) {
	fs, node := vfs.NewMemory(), &slowNode{}
	require.NoError(t, Initialize(fs, "/store", storage.Identity{Node: "a"}, []string{"a", "b", "c"}, nil))
	member, err := Open(Options{Environment: node, StateMachine: node, FS: fs, Directory: "/store", ElectionTimeout: time.Second})
	require.NoError(t, err)
	member.Tick()
	reply := &peerpb.RecoveryReply{Nonce: member.recovery.nonce, Term: 2, Membership: member.Membership(), IsLeader: true}

	member.receiveRecoveryReply("b", reply)
	require.Zero(t, node.joinRequestCount)

	node.now = node.now.Add(time.Second + 2*rejoinDelay)
	member.receiveRecoveryReply("b", reply)
	require.Equal(t, 1, node.joinRequestCount, "c has not answered within the timeout")
}
