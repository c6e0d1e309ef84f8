package delegation

import (
	"bytes"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	testDrift    clock.Drift = 0.1
	testDuration             = 9 * time.Second
	// promiseDuration is testDrift.AddMargin(testDuration), to the millisecond.
	promiseDuration = 11 * time.Second
	testHoldDown    = 20 * time.Second
)

// newTestConfig gives each region R a voter, a group and a namespace, all called
// R, and adds the witnesses w1 and w2.
func newTestConfig(regions ...string) *config.Config {
	cfg := &config.Config{Timing: config.Timing{MaxClockDrift: testDrift, DelegationDuration: testDuration, FailbackHoldDown: testHoldDown}}
	for _, region := range regions {
		cfg.Nodes = append(cfg.Nodes, config.Node{Name: region, Region: region, Group: region, Voter: true})
		cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: region, Group: region})
	}
	for _, name := range []string{"w1", "w2"} {
		cfg.Nodes = append(cfg.Nodes, config.Node{Name: name, Region: "site", Voter: true, Witness: true})
	}
	return cfg
}

// fixture connects acceptors and a coordinator with no network delay.
type fixture struct {
	// raisedDrift replaces testDrift in the acceptors if it is higher.
	raisedDrift clock.Drift

	t              testing.TB
	config         *config.Config
	now            clock.Instant
	index          uint64
	state          *State
	members        []string
	voters         map[string]*PromiseTable
	replicas       map[string]*acceptor.Promises
	reports        *ReportTable
	coordinator    *Coordinator
	wallClockError time.Duration
	// stoppedGroups do not renew. unresponsiveNodes neither acknowledge nor report.
	stoppedGroups, unresponsiveNodes []string
}

// newFixture returns five regions whose startup promises have expired.
func newFixture(t testing.TB) *fixture {
	f := newStartingFixture(t, "a", "b", "c", "d", "e")
	f.runFor(2 * promiseDuration)
	return f
}

// bootstrapState returns the state of a new cluster after its first round of reports.
func bootstrapState(t testing.TB, cfg *config.Config) *State {
	state, err := NewState(cfg, nil)
	require.NoError(t, err)
	f := &fixture{t: t, index: initialIndex, state: state}
	f.startTerm(false)
	for _, group := range state.Directory.Groups {
		f.reportRecovery(nil, group.Name)
	}
	require.Nil(t, f.commitAction(&Command_FinishRestore{&FinishRestoreCommand{RecoveryId: f.state.Directory.Recovery.Id}}))
	return f.state
}

func newStartingFixture(t testing.TB, regions ...string) *fixture {
	cfg := newTestConfig(regions...)
	state := bootstrapState(t, cfg)
	f := &fixture{
		t: t, config: cfg, now: clock.Instant(time.Hour), index: state.Directory.Index, state: state,
		members: cfg.ListVoters(), voters: map[string]*PromiseTable{}, replicas: map[string]*acceptor.Promises{},
	}
	for _, node := range f.members {
		f.restartVoter(node)
	}
	for _, region := range regions {
		f.restartReplica(region, state.Directory)
	}
	f.changeLeader()
	return f
}

// useVoterTerms makes the voters the acceptors, as in regions that have no group.
func (f *fixture) useVoterTerms() {
	for _, group := range f.state.Directory.Groups {
		group.Members = nil
	}
	for _, lease := range f.state.iterateLeases() {
		lease.Terms = computeTerms(f.state.Directory, lease.Policy)
	}
}

func getReplicaID(region string) quorum.AcceptorID {
	return quorum.AcceptorID{Node: region, Group: region}
}

func (f *fixture) restartReplica(region string, view *meridianv1.Directory) {
	f.replicas[region] = acceptor.NewPromises(getReplicaID(region), f.getDrift, f.now)
	f.replicas[region].SetDirectory(view, f.now)
	f.replicas[region].MarkCaughtUp()
}

// iterateAcceptors yields the acceptors of the voter and the replica on node.
func (f *fixture) iterateAcceptors(node string) iter.Seq2[quorum.AcceptorID, *acceptor.Promises] {
	return func(yield func(quorum.AcceptorID, *acceptor.Promises) bool) {
		if yield(quorum.AcceptorID{Node: node}, f.voters[node].Promises) && f.replicas[node] != nil {
			yield(getReplicaID(node), f.replicas[node])
		}
	}
}

func (f *fixture) restartVoter(node string) {
	f.voters[node] = NewPromiseTable(node, f.getDrift, f.now)
	f.voters[node].InstallSnapshot(f.state, f.now)
	f.voters[node].MarkCaughtUp()
}

func (f *fixture) changeLeader() {
	f.reports = NewReportTable()
	f.coordinator = NewCoordinator(f.reports, f.now)
}

func (f *fixture) newLeaseRequest(group *meridianv1.Group) *peerpb.LeaseRequest {
	request := &peerpb.LeaseRequest{Group: group.Name, GlobalLogId: f.state.Directory.LogId}
	for _, lease := range group.Leases {
		request.Leases = append(request.Leases, &peerpb.LeaseGrant{Policy: lease.Policy, Epoch: lease.Epoch})
	}
	return request
}

func (f *fixture) planCommands() []*Command {
	membership := &peerpb.Membership{Nodes: f.members}
	for _, node := range f.members {
		membership.Members = append(membership.Members, &peerpb.Member{Node: node})
	}
	return f.coordinator.Plan(f.state, f.config, membership, f.now)
}

func (f *fixture) runFor(duration time.Duration) {
	for range duration / ReportInterval {
		f.now = f.now.Add(ReportInterval)
		for _, node := range f.members {
			if slices.Contains(f.unresponsiveNodes, node) {
				continue
			}
			for id, promises := range f.iterateAcceptors(node) {
				f.runAcceptor(id, promises)
			}
		}
		for _, group := range directory.ListUnregisteredGroups(f.state.Directory) {
			if !f.state.IsFrozen() && !slices.Contains(f.stoppedGroups, group) {
				f.registerFirstLog(group)
			}
		}
		for _, command := range f.planCommands() {
			f.commitAction(command.Action)
		}
	}
}

func (f *fixture) runAcceptor(id quorum.AcceptorID, promises *acceptor.Promises) {
	promises.SetDirectory(f.state.Directory, f.now)
	for _, group := range f.state.Directory.Groups {
		if !slices.Contains(f.stoppedGroups, group.Name) {
			promises.Acknowledge(f.newLeaseRequest(group), f.now)
		}
	}
	f.reports.Record(id, promises.BuildReport(f.now), f.now)
}

func (f *fixture) commitAction(action isCommand_Action) *Rejection {
	data, err := f.state.EncodeCommand(&Command{Action: action, WallClock: minWallClock + int64(f.now.Add(f.wallClockError))})
	require.NoError(f.t, err)
	command, err := DecodeCommand(data)
	require.NoError(f.t, err)
	f.index++
	previous, encoded := f.state, protocol.Marshal(f.state)
	defer func() {
		require.True(f.t, bytes.Equal(encoded, protocol.Marshal(previous)), "a command has modified an entry that it shares with the previous state")
	}()
	for _, voter := range f.voters {
		voter.Apply(f.index, command, f.now)
	}
	result := f.state.Apply(f.index, command)
	f.state = result.State
	return result.Rejection
}

// newAdminCommand takes an AdminRequest in the protobuf text format.
func (f *fixture) newAdminCommand(text string) (*Command, *Rejection) {
	request := &meridianv1.AdminRequest{}
	require.NoError(f.t, prototext.Unmarshal([]byte(text), request))
	return f.coordinator.NewAdminCommand(f.state, f.config, &peerpb.AdminCall{Id: f.index, Request: request}, f.now)
}

func (f *fixture) callAdmin(text string) *Rejection {
	command, rejection := f.newAdminCommand(text)
	if rejection != nil {
		return rejection
	}
	return f.commitAction(command.Action)
}

func (f *fixture) requireAdminSuccess(text string) {
	f.t.Helper()
	require.Nil(f.t, f.callAdmin(text), text)
}

func (f *fixture) findNamespace(name string) *meridianv1.Namespace {
	return directory.FindNamespace(f.state.Directory, name)
}

func (f *fixture) findGroup(name string) *meridianv1.Group {
	return directory.FindGroup(f.state.Directory, name)
}

func (f *fixture) findAnyPeerLease(group string) *meridianv1.Lease {
	return directory.FindLease(f.findGroup(group), policyAnyPeer)
}

func (f *fixture) getAnyPeerEpoch(group string) *LeaseEpoch {
	return &LeaseEpoch{Group: group, Policy: policyAnyPeer, Epoch: f.findAnyPeerLease(group).Epoch}
}

func (f *fixture) revokeLease(group string) {
	f.t.Helper()
	require.Nil(f.t, f.commitAction(&Command_Revoke{f.getAnyPeerEpoch(group)}))
}

func newOwnershipRelease(namespace *meridianv1.Namespace) isCommand_Action {
	return &Command_NamespaceReport{&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED, Group: namespace.Group, Namespace: namespace.Name, MoveId: namespace.Move.GetId(),
	}}
}

func (f *fixture) releaseOwnership(name string) {
	f.t.Helper()
	require.Nil(f.t, f.commitAction(newOwnershipRelease(f.findNamespace(name))))
}

// requireTransitionAfter checks that condition becomes true after delay, give or
// take one second.
func (f *fixture) requireTransitionAfter(delay time.Duration, condition func() bool) {
	f.t.Helper()
	for range (delay - time.Second) / ReportInterval {
		f.runFor(ReportInterval)
		require.False(f.t, condition(), "the transition happened before %s", delay)
	}
	f.runFor(2 * time.Second)
	require.True(f.t, condition(), "the transition did not happen after %s", delay)
}

func (f *fixture) requireTakeoverAfterPromise(name string) {
	f.t.Helper()
	owner := f.findNamespace(name).Group
	f.requireTransitionAfter(promiseDuration, func() bool { return f.findNamespace(name).Group != owner })
}

func (f *fixture) getDrift() clock.Drift { return max(testDrift, f.raisedDrift) }
