package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	roleGateway = meridianv1.Role_ROLE_GATEWAY
	roleReplica = meridianv1.Role_ROLE_REPLICA
	roleVoter   = meridianv1.Role_ROLE_VOTER
	anyPeer     = meridianv1.Policy_POLICY_ANY_PEER
)

// fakeCluster has regions a to e, each with a group and a namespace of its
// name and three nodes. Node 1 of a region leads it and is a voter. Node a1 is the
// connected gateway and the global leader.
type fakeCluster struct {
	directory *meridianv1.Directory
	statuses  map[nodeRole]*meridianv1.NodeStatus
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{directory: &meridianv1.Directory{}, statuses: map[nodeRole]*meridianv1.NodeStatus{}}
	var topology []*meridianv1.NodeDescription
	regions := []string{"a", "b", "c", "d", "e"}
	terms := &meridianv1.LeaseTerms{RenewalQuorum: 2}
	for _, region := range regions {
		acceptors := &meridianv1.AcceptorSet{Region: region}
		terms.Regions = append(terms.Regions, acceptors)
		c.directory.Groups = append(c.directory.Groups, &meridianv1.Group{Name: region, Region: region, Leases: []*meridianv1.Lease{{Policy: anyPeer, Terms: terms}}})
		c.directory.Namespaces = append(c.directory.Namespaces, &meridianv1.Namespace{Name: region, Group: region, HomeGroup: region, Policy: anyPeer})
		nodes := []string{region + "1", region + "2", region + "3"}
		for _, node := range nodes {
			acceptors.Acceptors = append(acceptors.Acceptors, &meridianv1.Acceptor{Node: node, Group: region})
			roles := []meridianv1.Role{roleGateway, roleReplica}
			gateway := &meridianv1.NodeStatus{Node: node, Region: region}
			for _, destination := range regions {
				gateway.Routes = append(gateway.Routes, &meridianv1.RouteStatus{Group: destination, Region: destination, Reachable: true})
			}
			c.statuses[nodeRole{node, roleGateway, ""}] = gateway
			c.statuses[nodeRole{node, roleReplica, node[:1]}] = &meridianv1.NodeStatus{
				Consensus:  newConsensusStatus(node, nodes...),
				Leases:     []*meridianv1.LeaseStatus{{Policy: anyPeer, RemainingMs: 14_000}},
				Namespaces: []*meridianv1.NamespaceStatus{{Name: region, Serving: true, LockCount: 5}},
			}
			if node == nodes[0] {
				roles = append(roles, roleVoter)
				c.statuses[nodeRole{node, roleVoter, ""}] = &meridianv1.NodeStatus{Consensus: newConsensusStatus(node, "a1", "b1", "c1", "d1", "e1")}
			}
			topology = append(topology, &meridianv1.NodeDescription{Node: node, Region: region, Group: region, Roles: roles})
		}
	}
	c.statuses[nodeRole{"a1", roleGateway, ""}].Topology = topology
	return c
}

func newConsensusStatus(node string, voters ...string) *meridianv1.ConsensusStatus {
	status := &meridianv1.ConsensusStatus{State: "follower", Term: 1, Voters: voters}
	if node == voters[0] {
		status.State = "leader"
	}
	return status
}

// Admin never answers for a disconnected node.
func (c *fakeCluster) Admin(ctx context.Context, request *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	if request.GetGetDirectory().GetCached() {
		if c.directory == nil {
			return nil, errors.New("no directory")
		}
		return &meridianv1.AdminResponse{Directory: c.directory}, nil
	}
	if status := c.statuses[nodeRole{cmp.Or(request.Node, "a1"), request.Role, request.Group}]; status != nil {
		if request.GetGetNodeStatus().GetIdentityId() == 0xabc && request.Node == "d2" {
			status = &meridianv1.NodeStatus{IdentityName: "reports"}
		}
		return &meridianv1.AdminResponse{NodeStatus: status}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func (c *fakeCluster) getReplica(node string) *meridianv1.NodeStatus {
	return c.statuses[nodeRole{node, roleReplica, node[:1]}]
}

func (c *fakeCluster) addNode(node *meridianv1.NodeDescription) {
	gateway := c.statuses[nodeRole{"a1", roleGateway, ""}]
	gateway.Topology = append(gateway.Topology, node)
}

func (c *fakeCluster) disconnectNodes(prefixes ...string) {
	for _, prefix := range prefixes {
		maps.DeleteFunc(c.statuses, func(target nodeRole, _ *meridianv1.NodeStatus) bool { return strings.HasPrefix(target.node, prefix) })
	}
	for _, status := range c.statuses {
		for _, route := range status.Routes {
			route.Reachable = c.getReplica(route.Group+"1") != nil
		}
	}
}

func TestReportWarnsOnceForEachRootCause(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault      func(*fakeCluster)
		expectedState    NamespaceState // Of namespace b.
		expectedWarnings []string
	}{
		"healthy":         {func(*fakeCluster) {}, StateServing, nil},
		"failed node":     {func(c *fakeCluster) { c.disconnectNodes("b2") }, StateServing, []string{"node_unreachable b2"}},
		"failed region":   {func(c *fakeCluster) { c.disconnectNodes("b") }, StateUnreachable, []string{"region_unreachable b"}},
		"timed-out lease": {func(c *fakeCluster) { c.getReplica("b1").Leases = nil }, StateNoLease, []string{"lease_lapsed b/any-peer"}},
		"one abort":       {func(c *fakeCluster) { c.directory.Namespaces[1].LastAbort = &meridianv1.MoveAbort{Count: 1} }, StateServing, nil},
		"repeated aborts": {func(c *fakeCluster) {
			c.directory.Namespaces[1].LastAbort = &meridianv1.MoveAbort{Count: 2, DestinationGroup: "a"}
		}, StateServing, []string{"moves_aborted b->a"}},
		"no owner":        {func(c *fakeCluster) { c.directory.Namespaces[1].Group = "" }, StateNoOwner, []string{"no_owner b"}},
		"learner":         {func(c *fakeCluster) { c.getReplica("b2").Consensus.State = "learner" }, StateServing, []string{"node_not_voting b2"}},
		"move":            {func(c *fakeCluster) { c.directory.Namespaces[1].Move = &meridianv1.Move{DestinationGroup: "a"} }, StateMoving, nil},
		"table is absent": {func(c *fakeCluster) { c.getReplica("b1").Namespaces = nil }, StateActivating, nil},
		"undecided move": {func(c *fakeCluster) {
			c.directory.Namespaces[1].Move, c.getReplica("b1").Namespaces[0].SurrenderedMs = &meridianv1.Move{DestinationGroup: "a"}, 5000
		}, StateFrozen, []string{"move_undecided b"}},
		"reinitialized group": {func(c *fakeCluster) {
			c.directory.Groups[1].LogId, c.getReplica("b1").LogId, c.getReplica("b1").Leases = 1, 3, nil
		}, StateUnregistered, []string{"group_reinitialized b"}},
		"removed node": {func(c *fakeCluster) {
			set := c.directory.Groups[1].Leases[0].Terms.Regions[1]
			set.Acceptors = set.Acceptors[:2]
			c.disconnectNodes("b3")
			c.getReplica("b1").Consensus.Voters = []string{"b1", "b2"}
		}, StateServing, nil},
		"deposed leader": {func(c *fakeCluster) {
			deposed := c.getReplica("b3")
			deposed.Consensus.State, deposed.Consensus.Term, deposed.Leases = "leader", 0, nil
		}, StateServing, nil},
		"nearly full group": {func(c *fakeCluster) {
			c.getReplica("b1").StateSize = &meridianv1.StateSize{Bytes: 75, MaxBytes: 100}
		}, StateServing, []string{"state_nearly_full b"}},
		"fetched history": {func(c *fakeCluster) { c.getReplica("b1").FetchedHistoryCount = 1 }, StateServing, []string{"history_incomplete b1"}},
		"relayed link": {func(c *fakeCluster) {
			c.statuses[nodeRole{"c1", roleGateway, ""}].Routes[1].Relay = "a1"
			c.statuses[nodeRole{"b1", roleGateway, ""}].Routes[2].Relay = "a1"
		}, StateServing, []string{"link_relayed b<->c"}},
		"dead separate gateway": {func(c *fakeCluster) {
			c.addNode(&meridianv1.NodeDescription{Node: "b4", Region: "b", Roles: []meridianv1.Role{roleGateway}})
		}, StateServing, []string{"node_unreachable b4"}},
		"group that was not added": {func(c *fakeCluster) {
			c.addNode(&meridianv1.NodeDescription{Node: "b4", Region: "b", AdditionalGroups: []string{"new"}, Roles: []meridianv1.Role{roleReplica}})
			c.statuses[nodeRole{"b4", roleReplica, "new"}] = &meridianv1.NodeStatus{Consensus: newConsensusStatus("b4", "b4")}
		}, StateServing, []string{"group_not_added new"}},
		"attested voter": {func(c *fakeCluster) {
			delete(c.statuses, nodeRole{"b1", roleVoter, ""})
			c.directory.Voters = []*meridianv1.Voter{{Node: "b1", Destroyed: true}}
		}, StateServing, []string{"attested_destroyed b1"}},
		"failing election set": {func(c *fakeCluster) {
			c.getReplica("b1").Namespaces[0].ElectionSets = []*meridianv1.ElectionSetStatus{{Name: "books", LeaderlessCount: 1, FailingMemberCount: 1}}
		}, StateServing, []string{"elections_leaderless b/books", "election_members_failing b/books"}},
		"dominant namespace": {func(c *fakeCluster) { c.getReplica("b1").DominantNamespace = "b" }, StateServing, []string{"namespace_too_busy b"}},
		"failed link": {func(c *fakeCluster) {
			for _, node := range []string{"c1", "c2", "c3"} {
				c.statuses[nodeRole{node, roleGateway, ""}].Routes[1].Reachable = false
			}
		}, StateServing, []string{"link_down c->b"}},
		"missed reload": {func(c *fakeCluster) {
			c.statuses[nodeRole{"a1", roleGateway, ""}].TopologyHash, c.getReplica("b2").TopologyHash = 1, 3
		}, StateServing, []string{"configuration_differs a1"}},
		"changed region": {func(c *fakeCluster) {
			c.directory.Voters = []*meridianv1.Voter{{Node: "b1", Region: "c"}}
		}, StateServing, []string{"region_differs b1"}},
		"removed acceptor": {func(c *fakeCluster) { c.getReplica("b1").Consensus.Voters = []string{"b1", "b2"} }, StateServing, []string{"removal_incomplete b3"}},
		"rebuilt voter": {func(c *fakeCluster) {
			c.statuses[nodeRole{"b1", roleVoter, ""}].Consensus.UnverifiedNodes = []string{"b1"}
		}, StateServing, []string{"predecessor_may_run b1"}},
		"blocked recovery": {func(c *fakeCluster) {
			c.disconnectNodes("b1")
			c.getReplica("b2").Consensus = &meridianv1.ConsensusStatus{State: "recovering", AwaitedNodes: []string{"b1"}}
		}, StateNoLeader, []string{"recovery_blocked cluster"}},
		"isolated gateway": {func(c *fakeCluster) {
			c.disconnectNodes("b", "c", "d")
			c.statuses[nodeRole{"a1", roleVoter, ""}].Consensus.State = "candidate"
		}, StateUnreachable, []string{"region_unreachable b", "region_unreachable c", "region_unreachable d", "no_global_leader global",
			"takeover_blocked b/any-peer/no_global_majority", "takeover_blocked c/any-peer/no_global_majority", "takeover_blocked d/any-peer/no_global_majority"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster()
				test.injectFault(cluster)
				start := time.Now()
				report, err := BuildReport(t.Context(), cluster)
				require.NoError(t, err)
				require.LessOrEqual(t, time.Since(start), nodeTimeout, "queries must be concurrent")

				var warnings []string
				for _, warning := range report.Warnings {
					warnings = append(warnings, warning.Code+" "+warning.Subject)
				}
				require.Equal(t, test.expectedWarnings, warnings)
				require.Equal(t, warnings == nil, report.Healthy)
				require.Equal(t, test.expectedState, report.Namespaces[1].State)
				require.Equal(t, Namespace{
					Name: "a", Region: "a", Group: "a", HomeGroup: "a", Policy: "any-peer",
					State: StateServing, LeaseRemainingMs: new(uint32(14_000)), LockCount: 5,
				}, report.Namespaces[0])
			})
		})
	}
}

func TestReportWithoutDirectory(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory = nil
	report, err := BuildReport(t.Context(), cluster)
	require.NoError(t, err)
	require.Equal(t, "no_directory", report.Warnings[0].Code)
	require.Equal(t, "a1", report.Global.Leader)
}

func TestDiagnoseLockSelectsReason(t *testing.T) {
	report := &Report{Namespaces: []Namespace{{Name: "ns", Region: "b", State: StateUnreachable}}}
	held := &meridianv1.LockState{Held: true}
	for expectedCode, observed := range map[string]LockObservation{
		"free":                {State: &meridianv1.LockState{}},
		"waiters_suspended":   {State: &meridianv1.LockState{WaiterCount: 1}, Waiters: []*meridianv1.WaiterState{{Suspended: true}}},
		"reserved":            {State: &meridianv1.LockState{WaiterCount: 1}},
		"retained":            {State: &meridianv1.LockState{WaiterCount: 1, RetainedToken: 7}},
		"holder_ended":        {State: held},
		"holder_revoked":      {State: held, Holder: &meridianv1.SessionState{TtlMs: 10, ExpiresInMs: 2, Revoked: true}},
		"holder_not_renewing": {State: held, Holder: &meridianv1.SessionState{TtlMs: 10, ExpiresInMs: 2}},
		"holder_waiting":      {State: held, Holder: &meridianv1.SessionState{TtlMs: 10, ExpiresInMs: 9}, Waits: WaitSearch{Chain: []Wait{{}}}},
		"holder_renewing":     {State: held, Holder: &meridianv1.SessionState{TtlMs: 10, ExpiresInMs: 9}},
		"unreadable":          {State: held, Err: errors.New("unavailable")},
	} {
		require.Equal(t, expectedCode, report.DiagnoseLock(observed).Code)
	}
	diagnosis := report.DiagnoseLock(LockObservation{Namespace: "ns", Err: errors.New("unavailable")})
	require.Contains(t, diagnosis.Reason, "region b, which is unreachable")
}

func TestDescribeWaitersOrdersEachQueue(t *testing.T) {
	var actual []string
	for _, waiter := range DescribeWaiters("ns", []*meridianv1.WaiterState{
		{Name: "b", Label: "x", Revision: 1}, {Name: "a", Label: "y", Revision: 9}, {Name: "a", Label: "z", Revision: 2},
	}) {
		actual = append(actual, fmt.Sprintf("%s %d %s", waiter.Path, waiter.Position, waiter.Label))
	}
	require.Equal(t, []string{"ns/a 1 z", "ns/a 2 y", "ns/b 1 x"}, actual)
}
