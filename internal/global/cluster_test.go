package global

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// wanDelay is the one-way delay between regions.
const wanDelay = 120 * time.Millisecond

// testCluster runs real voters on a simulated clock. Each region R has a voter
// "voter-R" and a node "R", which stands for the gateway, group R and its acceptor.
type testCluster struct {
	t        *testing.T
	config   *config.Config
	now      clock.Instant
	random   *rand.Rand
	nodes    map[string]*testNode
	inFlight map[clock.Instant][]*peerpb.Envelope
	// interceptEnvelope may modify an envelope that is sent, and reports whether it is delivered.
	interceptEnvelope func(*peerpb.Envelope) bool
}

type testNode struct {
	*actortest.Environment
	cluster      *testCluster
	name         string
	isIsolated   bool
	fs           *vfs.Memory
	voter        *Voter
	follower     *directory.Follower
	acceptor     *acceptor.Acceptor
	globalLeader string
	leaseReply   *peerpb.LeaseReply
	adminReply   *peerpb.AdminReply
	nextRenewAt  clock.Instant
	// wallClockYear is 0 for a correct wall clock.
	wallClockYear   int
	wallClockOffset time.Duration
	// With mayFail, Fail sets failure and stops the node instead of the test.
	mayFail bool
	failure error
}

func (c *testCluster) addNode(name string) *testNode {
	n := &testNode{Environment: actortest.NewEnvironment(name, c.config, &c.now, c.random), cluster: c, name: name}
	c.nodes[name], n.OnSend, n.OnFail = n, n.routeEnvelope, n.recordFailure
	return n
}

func (n *testNode) WallTime() time.Time {
	return time.Date(cmp.Or(n.wallClockYear, 2027), 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(n.Now()) + n.wallClockOffset)
}

// setWallClockYear acts as if the node had started with that clock, so the change is no forward step.
func (n *testNode) setWallClockYear(year int) {
	if n.wallClockYear = year; n.voter != nil {
		n.voter.wallClockBaseline = wallClockBaseline{}
	}
}

func (n *testNode) recordFailure(err error) {
	require.True(n.cluster.t, n.mayFail, "node %s failed: %v", n.name, err)
	n.failure = err
}

func (n *testNode) routeEnvelope(envelope *peerpb.Envelope) {
	envelope.FromRole = meridianv1.Role_ROLE_REPLICA
	if n.Node().Voter {
		envelope.FromRole = meridianv1.Role_ROLE_VOTER
	} else if directory.IsLogScoped(envelope) {
		envelope.GlobalLogId = cmp.Or(envelope.GlobalLogId, n.follower.Current().GetLogId())
	}
	recipient, arrivesAt := n.cluster.nodes[envelope.To], n.Now().Add(wanDelay)
	if recipient.Node().Region == n.Node().Region {
		arrivesAt = n.Now().Add(actor.TickInterval)
	}
	if n.isIsolated == recipient.isIsolated && (n.cluster.interceptEnvelope == nil || n.cluster.interceptEnvelope(envelope)) {
		n.cluster.inFlight[arrivesAt] = append(n.cluster.inFlight[arrivesAt], envelope)
	}
}

func (n *testNode) receiveEnvelope(envelope *peerpb.Envelope) {
	switch {
	case n.failure != nil:
	case n.voter != nil:
		n.voter.Receive(envelope)
	case envelope.GetDirectoryDelta() != nil:
		if n.follower.AcceptDelta(envelope) {
			n.acceptor.SetDirectory(n.follower.Current(), n.Now())
		}
	case envelope.GetDirectory() != nil:
		n.follower.Accept(envelope.GetDirectory())
		n.acceptor.SetDirectory(n.follower.Current(), n.Now())
		n.acceptor.MarkCaughtUp()
	case envelope.GetLeaseRequest() != nil:
		n.acceptor.AnswerLeaseRequest(envelope)
	case envelope.GetViewQuery() != nil:
		reply := &peerpb.ViewReply{Challenge: envelope.GetViewQuery().Challenge, Position: directory.GetPosition(n.follower.Current()).ToMessage()}
		n.Send(&peerpb.Envelope{To: envelope.From, Body: &peerpb.Envelope_ViewReply{ViewReply: reply}})
	case envelope.GetLeaderInfo() != nil:
		n.globalLeader = envelope.From
	case envelope.GetLeaseReply().GetBootId() != 0:
		n.leaseReply = envelope.GetLeaseReply()
	case envelope.GetAdminReply() != nil && n.adminReply == nil:
		n.adminReply = envelope.GetAdminReply()
	}
}

func (n *testNode) runTick() {
	if n.failure != nil {
		return
	}
	if n.voter != nil {
		n.RunBackgroundWork()
		n.voter.Tick()
		n.voter.Flush()
		return
	}
	n.follower.Tick()
	if n.acceptor.IsReportDue(n.globalLeader, n.Now()) {
		// Only the leader of a registered history sets Members.
		n.acceptor.SendReport(n.globalLeader, &peerpb.AcceptorReport{Members: &meridianv1.GroupMembers{}}, n.Now())
	}
	if n.Now() >= n.nextRenewAt {
		n.nextRenewAt = n.Now().Add(time.Second)
		for _, node := range n.Config().Nodes {
			n.sendLeaseRequest(node.Name, n.name, 0)
		}
	}
}

func (n *testNode) sendLeaseRequest(voter, group string, bootID uint64) {
	request := &peerpb.LeaseRequest{Group: group, BootId: bootID, ForAcceptor: true, GlobalLogId: n.follower.Current().GetLogId()}
	for _, lease := range directory.FindGroup(n.follower.Current(), group).GetLeases() {
		request.Leases = append(request.Leases, &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: lease.Epoch})
	}
	n.Send(&peerpb.Envelope{To: voter, Body: &peerpb.Envelope_LeaseRequest{LeaseRequest: request}})
}

func (n *testNode) startVoter(fs *vfs.Memory) {
	voter, err := Open(n, fs, replication.Tuning{SnapshotInterval: 256, RetainedLogSize: 256})
	require.NoError(n.cluster.t, err)
	n.fs, n.voter, n.failure = fs, voter, nil
	n.DiscardBackgroundWork()
}

func (n *testNode) rebootVoter() {
	disk := n.fs.Clone()
	disk.SetMarkers(vfs.MemoryMarkers{})
	n.startVoter(disk)
}

// startCluster starts regions a to e, each the owner of a namespace with its
// name, and two witnesses.
// newCluster returns a first cluster in which no time has passed.
func newCluster(t *testing.T) *testCluster {
	cfg := &config.Config{Cluster: "test", Timing: config.DefaultTiming()}
	for _, region := range []string{"a", "b", "c", "d", "e"} {
		cfg.Nodes = append(cfg.Nodes,
			config.Node{Name: "voter-" + region, Region: region, Voter: true, DataDirectory: "/data"},
			config.Node{Name: region, Region: region, Group: region})
		cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: region, Group: region})
	}
	for _, name := range []string{"witness-1", "witness-2"} {
		cfg.Nodes = append(cfg.Nodes, config.Node{Name: name, Region: "site", Voter: true, Witness: true, DataDirectory: "/data"})
	}
	c := &testCluster{
		t: t, config: cfg, now: clock.Instant(time.Hour), random: rand.New(rand.NewPCG(1, 1)),
		nodes: map[string]*testNode{}, inFlight: map[clock.Instant][]*peerpb.Envelope{},
	}
	for _, entry := range cfg.Nodes {
		node := c.addNode(entry.Name)
		node.wallClockYear = 2026
		if !entry.Voter {
			node.follower = directory.NewFollower(node)
			getDrift := func() clock.Drift { return cfg.Timing.MaxClockDrift }
			node.acceptor = acceptor.New(node, soleReplicaLog{}, acceptor.NewPromises(quorum.AcceptorID{Node: entry.Name, Group: entry.Group}, getDrift, c.now))
			continue
		}
		fs := vfs.NewMemory()
		require.NoError(t, Initialize(fs, cfg, &entry, nil, false))
		node.startVoter(fs)
	}
	return c
}

func startCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	c.runUntil(time.Minute, func() bool { return c.findLeader() != nil && c.findLeader().voter.Directory().GetLogId() != 0 })
	c.runUntil(time.Minute, func() bool { return !c.reportRecovery() })
	for _, node := range c.nodes {
		node.setWallClockYear(0) // A year later, the token ranges reach their full size.
	}
	c.runFor(30 * time.Second)
	return c
}

// sendRecoveryReports sends the report of each group that the leader awaits.
func (c *testCluster) sendRecoveryReports() (isFrozen bool) {
	leader := c.findLeader()
	recovery := leader.voter.Directory().GetRecovery()
	for _, group := range slices.DeleteFunc(directory.ListAwaitedGroups(recovery), directory.IsPlaceholderGroup) {
		report := &peerpb.RecoveryReport{Recovery: recovery, Group: group, BarredNodes: c.config.ListReplicas(group.Name), Challenge: leader.voter.leader.getReportChallenge()}
		c.nodes[group.Name].Send(&peerpb.Envelope{To: leader.name, Body: &peerpb.Envelope_RecoveryReport{RecoveryReport: report}})
	}
	return leader.voter.promises.State().IsFrozen()
}

// reportRecovery sends each report and registration that the leader awaits.
func (c *testCluster) reportRecovery() (isRecovering bool) {
	leader := c.findLeader()
	if leader == nil {
		return true
	}
	c.sendRecoveryReports()
	for _, group := range directory.ListUnregisteredGroups(leader.voter.Directory()) {
		c.sendRegistration(group, 7, minGroupFormatVersions[directory.LatestVersion])
	}
	return leader.voter.Directory().GetRecovery() != nil
}

func (c *testCluster) sendRegistration(group string, logID uint64, formatVersion uint32) {
	leader := c.findLeader()
	registration := &peerpb.LogRegistration{Group: group, LogId: logID, FormatVersion: formatVersion}
	c.nodes[group].Send(&peerpb.Envelope{To: leader.name, GlobalLogId: leader.voter.Directory().LogId, Body: &peerpb.Envelope_LogRegistration{LogRegistration: registration}})
}

func (c *testCluster) setConfig(cfg *config.Config) {
	c.config = cfg
	for _, node := range c.nodes {
		node.SetConfig(cfg)
	}
}

// addVoterNode adds a voter with an empty disk to the configuration.
func (c *testCluster) addVoterNode(name, region string) {
	reloaded := *c.config
	reloaded.Nodes = append(slices.Clone(reloaded.Nodes), config.Node{Name: name, Region: region, Voter: true, Witness: region == "site", DataDirectory: "/data"})
	c.setConfig(&reloaded)
	c.addNode(name).startVoter(vfs.NewMemory())
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / actor.TickInterval {
		c.now = c.now.Add(actor.TickInterval)
		for _, envelope := range c.inFlight[c.now] {
			c.nodes[envelope.To].receiveEnvelope(envelope)
		}
		delete(c.inFlight, c.now)
		for _, node := range c.config.Nodes {
			c.nodes[node.Name].runTick()
		}
	}
}

func (c *testCluster) runUntil(timeout time.Duration, condition func() bool) (elapsed time.Duration) {
	c.t.Helper()
	for ; !condition(); elapsed += actor.TickInterval {
		require.Less(c.t, elapsed, timeout, "the condition did not hold within the timeout")
		c.runFor(actor.TickInterval)
	}
	return elapsed
}

// isolateNodes partitions the named nodes from all others, replacing the last partition.
func (c *testCluster) isolateNodes(names ...string) {
	for name, node := range c.nodes {
		node.isIsolated = slices.Contains(names, name)
	}
}

func (c *testCluster) findLeader() *testNode {
	for _, name := range c.config.ListVoters() {
		if node := c.nodes[name]; node.voter.Member().IsLeader() && !node.isIsolated {
			return node
		}
	}
	return nil
}

// findNamespace looks name up in the directory that the node of region has received.
func (c *testCluster) findNamespace(region, name string) *meridianv1.Namespace {
	return directory.FindNamespace(c.nodes[region].follower.Current(), name)
}

// callAdmin sends request from node "e" to every voter, or to request.Node, and
// returns the first reply.
func (c *testCluster) callAdmin(request *meridianv1.AdminRequest) *meridianv1.Response {
	c.t.Helper()
	return c.sendAdminCall(&peerpb.AdminCall{Id: c.random.Uint64(), Gateway: "e", Request: request, AwaitsOutcome: request.GetDeleteNamespace() != nil})
}

func (c *testCluster) sendAdminCall(call *peerpb.AdminCall) *meridianv1.Response {
	c.t.Helper()
	gateway, request := c.nodes["e"], call.Request
	gateway.adminReply = nil
	for _, voter := range c.config.ListVoters() {
		if request.Node == "" || request.Node == voter {
			gateway.Send(&peerpb.Envelope{To: voter, Body: &peerpb.Envelope_AdminCall{AdminCall: call}})
		}
	}
	c.runFor(time.Second)
	require.Equal(c.t, call.Id, gateway.adminReply.GetId(), "the call was not answered")
	if gateway.adminReply.Ticket != 0 {
		call.Ticket = gateway.adminReply.Ticket
		return c.sendAdminCall(call)
	}
	return gateway.adminReply.Response
}

func (c *testCluster) requireAdminSuccess(request *meridianv1.AdminRequest) *meridianv1.AdminResponse {
	c.t.Helper()
	response := c.callAdmin(request)
	require.Equal(c.t, meridianv1.Status_STATUS_OK, response.Status, response.Message)
	return response.Admin
}

func (c *testCluster) requestLeases(sender, voter, group string) *peerpb.LeaseReply {
	c.t.Helper()
	bootID := c.random.Uint64()
	c.nodes[sender].sendLeaseRequest(voter, group, bootID)
	c.runUntil(time.Second, func() bool { return c.nodes[sender].leaseReply.GetBootId() == bootID })
	return c.nodes[sender].leaseReply
}

// soleReplicaLog is the log of a replica that always leads its group.
type soleReplicaLog struct{}

func (soleReplicaLog) Leader() string             { return "leader" }
func (soleReplicaLog) ReadIndex(done func(bool))  { done(true) }
func (soleReplicaLog) GetActivationID() uint64    { return 1 }
func (soleReplicaLog) IsStoreForeign() bool       { return false }
func (soleReplicaLog) GetUniqueMachineID() uint64 { return 0 }
