package replication

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	testGroupName = "east"
	// exchangeTime suffices for a commit, and is below every timeout.
	exchangeTime = 10 * actor.TickInterval
)

var testNodeNames = []string{"a", "b", "c"}

// testGroup runs three members on a simulated clock. A message or a disk write takes one tick.
type testGroup struct {
	t            *testing.T
	config       config.Config
	now          clock.Instant
	random       *rand.Rand
	nodes        map[string]*testNode
	inFlight     []*peerpb.Envelope
	adminReplies map[uint64]*peerpb.AdminReply
	// interceptMessage may modify a message that arrives, and reports whether it is delivered.
	interceptMessage func(*peerpb.Envelope) bool
}

// testNode is a member's environment, and a state machine that concatenates the entries.
type testNode struct {
	*testGroup
	*actortest.Environment
	name                      string
	fs                        *vfs.Memory
	member                    *Member
	state                     string
	isDiskStalled, isIsolated bool
	// isPaused stops the ticks. A test sets isIsolated with it.
	isPaused bool
	// appliesEarly makes a leader apply each entry early, and ask for the notices that their senders keep in notices.
	appliesEarly bool
	notices      []*peerpb.LogProgress
	// onMayApplyEarly, if set, precedes each read of appliesEarly by the member.
	onMayApplyEarly func()
	testAttachments
}

func (g *testGroup) addNode(name string) *testNode {
	n := &testNode{testGroup: g, Environment: actortest.NewEnvironment(name, &g.config, &g.now, g.random), name: name}
	n.OnSend, n.OnFail = n.routeEnvelope, func(err error) { require.NoError(g.t, err) }
	g.nodes[name], g.config.Nodes = n, append(g.config.Nodes, config.Node{Name: name, Group: testGroupName})
	return n
}

func (n *testNode) Apply(_ uint64, data []byte) { n.state += string(data) }
func (*testNode) SetLeadership(bool)            {}

func (n *testNode) CaptureSnapshot() func(io.Writer) error {
	state := n.state
	return func(writer io.Writer) error {
		_, err := io.WriteString(writer, state)
		return err
	}
}

func (n *testNode) StartRestore() (io.Writer, func() error) {
	var buffer bytes.Buffer
	return &buffer, func() error {
		n.state = buffer.String()
		return nil
	}
}

func (n *testNode) routeEnvelope(envelope *peerpb.Envelope) {
	if reply := envelope.GetAdminReply(); reply != nil {
		n.adminReplies[reply.Id] = reply
	} else if notice := envelope.GetSyncNotice(); notice != nil {
		n.notices = append(n.notices, notice)
	} else if !n.isIsolated && !n.nodes[envelope.To].isIsolated {
		n.inFlight = append(n.inFlight, envelope)
	}
}

func (n *testNode) startMember() {
	member, err := Open(Options{
		Environment: n, StateMachine: n, Role: meridianv1.Role_ROLE_REPLICA, Group: testGroupName,
		FS: n.fs, Directory: "/store", ElectionTimeout: time.Second, EarlyApply: n, Attachments: n,
	})
	require.NoError(n.t, err)
	n.member = member
	n.DiscardBackgroundWork()
}

// initializeMember starts the member as a founder, on a new machine.
func (n *testNode) initializeMember() {
	n.fs = vfs.NewMemory()
	require.NoError(n.t, Initialize(n.fs, "/store", storage.Identity{Group: testGroupName, Node: n.name}, testNodeNames, nil))
	n.startMember()
}

func (n *testNode) restartMember() {
	n.fs = n.fs.Clone()
	n.startMember()
}

func startGroup(t *testing.T) (g *testGroup, leader *testNode, followers []*testNode) {
	g = &testGroup{
		t: t, now: clock.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 1)),
		nodes: map[string]*testNode{}, adminReplies: map[uint64]*peerpb.AdminReply{},
	}
	for _, name := range testNodeNames {
		g.addNode(name).initializeMember()
	}
	g.runFor(10 * time.Second)
	for _, name := range testNodeNames {
		if node := g.nodes[name]; node.member.IsLeader() {
			leader = node
		} else {
			followers = append(followers, node)
		}
	}
	require.Len(t, followers, 2)
	return g, leader, followers
}

func (g *testGroup) runFor(duration time.Duration) {
	for range duration / actor.TickInterval {
		arrivals := g.inFlight
		g.now, g.inFlight = g.now.Add(actor.TickInterval), nil
		for _, envelope := range arrivals {
			if g.interceptMessage == nil || g.interceptMessage(envelope) {
				g.nodes[envelope.To].member.Receive(envelope.From, envelope.GetReplication())
			}
		}
		for _, entry := range g.config.Nodes {
			node := g.nodes[entry.Name]
			if node.isPaused {
				continue
			}
			if !node.isDiskStalled {
				node.DrainBackgroundWork()
			}
			node.member.Tick()
			node.member.Flush()
		}
	}
}

// addLearner makes the leader n add a node with an empty disk, and returns before that node joins.
func (n *testNode) addLearner(name string) *testNode {
	learner := n.addNode(name)
	learner.fs, learner.isIsolated = vfs.NewMemory(), true
	learner.startMember()
	n.executeRequest(newAddition(learner))
	learner.isIsolated = false
	return learner
}
