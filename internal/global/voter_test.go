package global

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newCreateRequest(name string) *meridianv1.AdminRequest {
	return &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: &meridianv1.CreateNamespace{Name: name, Region: "b"}}}
}

func TestTakeoverAndFailback(t *testing.T) {
	for name, losesLeader := range map[string]bool{"leader region": true, "follower region": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			lost := c.findLeader().Node().Region
			others := slices.DeleteFunc([]string{"a", "b", "c"}, func(region string) bool { return region == lost })
			if !losesLeader {
				lost = others[1]
			}
			c.isolateNodes(lost, "voter-"+lost)
			elapsed := c.runUntil(time.Minute, func() bool { return c.findNamespace(others[0], lost).Group != lost })
			t.Logf("takeover after %s of simulated time", elapsed)
			promised := c.config.Timing.MaxClockDrift.AddMargin(c.config.Timing.DelegationDuration)
			require.Greater(t, elapsed, promised-time.Second)
			require.Less(t, elapsed, promised+3*time.Second)
			require.EqualValues(t, 2, c.findNamespace(others[0], lost).Epoch)

			c.isolateNodes()
			elapsed = c.runUntil(2*time.Minute, func() bool { return c.findNamespace(others[0], lost).Move.GetDestinationGroup() == lost })
			require.InDelta(t, c.config.Timing.FailbackHoldDown.Seconds(), elapsed.Seconds(), 5)
		})
	}
}

func TestWitnessNeedsNoQuorumExceptAfterReboot(t *testing.T) {
	c := startCluster(t)
	c.isolateNodes("a", "b", "witness-1")
	c.runFor(time.Minute)
	require.Len(t, c.requestLeases("a", "witness-1", "a").Leases, 1)
	require.Equal(t, "a", c.findNamespace("e", "a").Group)

	witness := c.nodes["witness-1"]
	expectedPosition := witness.voter.Member().Applied()
	witness.startVoter(witness.fs.Clone())
	c.runFor(time.Second)
	require.Equal(t, expectedPosition, witness.voter.Member().Applied())
	require.Len(t, c.requestLeases("a", "witness-1", "a").Leases, 1)

	witness.rebootVoter()
	c.runFor(5 * time.Second)
	require.Empty(t, c.requestLeases("a", "witness-1", "a").Leases)

	c.isolateNodes()
	c.runFor(20 * time.Second)
	require.Len(t, c.requestLeases("a", "witness-1", "a").Leases, 1)
}

func TestLeaseRequestForAnotherGroupIsNotAcknowledged(t *testing.T) {
	c := startCluster(t)
	require.Len(t, c.requestLeases("b", "c", "b").Leases, 2)
	require.Empty(t, c.requestLeases("a", "c", "b").Leases)
}

func TestAdminCalls(t *testing.T) {
	c := startCluster(t)
	created := c.requireAdminSuccess(newCreateRequest("orders")).Directory
	require.Equal(t, "b", directory.FindNamespace(created, "orders").Group)
	require.NotNil(t, c.findNamespace("a", "orders"))
	require.Equal(t, meridianv1.Status_STATUS_ALREADY_EXISTS, c.callAdmin(newCreateRequest("orders")).Status)
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, c.callAdmin(newCreateRequest("or/ders")).Status)

	read := c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
	require.True(t, created.EqualVT(read.Directory))

	status := c.requireAdminSuccess(&meridianv1.AdminRequest{
		Node: "witness-1", Action: &meridianv1.AdminRequest_GetNodeStatus{GetNodeStatus: &meridianv1.GetNodeStatus{}},
	}).NodeStatus
	require.Equal(t, created.Index, status.DirectoryIndex)
	require.Len(t, status.Leases, 10)
	require.Positive(t, status.Leases[1].RemainingMs)
	require.EqualValues(t, 5, status.Counters[counterDirectoryChanges], "the bootstrap, the registrations, two records of the machines, and the creation")
}

func TestOnlyTheOwnerCanReleaseOwnership(t *testing.T) {
	c := startCluster(t)
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: "a", Region: "b"}}})
	report := &peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED, Group: "a", Namespace: "a", MoveId: c.findNamespace("a", "a").Move.Id,
	}
	for _, step := range []struct{ sender, expectedOwner string }{{"b", "a"}, {"a", "b"}} {
		c.nodes[step.sender].Send(&peerpb.Envelope{To: c.findLeader().name, Body: &peerpb.Envelope_NamespaceReport{NamespaceReport: report}})
		c.runFor(time.Second)
		require.Equal(t, step.expectedOwner, c.findNamespace("c", "a").Group)
	}
}

func TestWitnessHandsOverLeadership(t *testing.T) {
	c := startCluster(t)
	require.True(t, c.findLeader().voter.Member().TransferLeadership(func(node string) bool { return node == "witness-1" }))
	c.runUntil(time.Minute, func() bool { return c.findLeader() == c.nodes["witness-1"] })
	c.runUntil(5*time.Second, func() bool { return c.findLeader() != nil && !c.findLeader().Node().Witness })
}

func TestWitnessReplacementChangesTheTerms(t *testing.T) {
	c := startCluster(t)
	c.addVoterNode("witness-3", "site")
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: "witness-3"}}})
	c.runUntil(time.Minute, func() bool { return directory.FindVoter(c.nodes["e"].follower.Current(), "witness-3") != nil })
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveMember{RemoveMember: &meridianv1.RemoveMember{Node: "witness-1"}}})
	c.runFor(time.Minute)

	for _, group := range c.nodes["a"].follower.Current().Groups {
		lease := directory.FindLease(group, meridianv1.Policy_POLICY_MAJORITY)
		require.Contains(t, lease.Terms.Voters, "witness-3")
		require.NotContains(t, lease.Terms.Voters, "witness-1")
		require.Nil(t, lease.PreviousTerms)
		require.EqualValues(t, 1, c.findNamespace("a", group.Name).Epoch, "no namespace was taken over")
	}
	require.Len(t, c.requestLeases("b", "witness-3", "b").Leases, 1)
}

func TestWitnessWithEmptyDiskRejoinsWithoutChangingTheTerms(t *testing.T) {
	c := startCluster(t)
	expected := c.requireAdminSuccess(newCreateRequest("orders")).Directory
	c.nodes["witness-2"].startVoter(vfs.NewMemory())
	require.Empty(t, c.requestLeases("d", "witness-2", "d").Leases)
	c.runFor(30 * time.Second)
	require.Len(t, c.requestLeases("d", "witness-2", "d").Leases, 1)
	c.runFor(15 * time.Second) // These groups report no renewals, so each of the two new epochs waits for the earlier promises.
	actual := c.nodes["witness-2"].voter.Directory().CloneVT()
	actual.Index = expected.Index
	for id, lease := range directory.IterateLeases(actual) {
		lease.Epoch = id.FindIn(expected).Epoch
	}
	require.True(t, expected.EqualVT(actual), "only the index and the lease epochs may differ:\n%v\n%v", expected, actual)
	require.False(t, c.nodes["witness-2"].voter.Member().IsStoreForeign())
}

func TestFollowerPollsRemoteVotersWhenItsLocalVoterIsUnreachable(t *testing.T) {
	c := startCluster(t)
	c.isolateNodes("a")
	c.requireAdminSuccess(newCreateRequest("orders"))
	c.isolateNodes("voter-a")
	require.Nil(t, c.findNamespace("a", "orders"))
	c.runUntil(3*time.Second, func() bool { return c.findNamespace("a", "orders") != nil })
	require.False(t, c.nodes["a"].follower.Accept(&meridianv1.Directory{Index: 1}))
}

func TestCopyOfAnsweredCallHasNoEffect(t *testing.T) {
	c := startCluster(t)
	action := &meridianv1.AdminRequest_DeleteNamespace{DeleteNamespace: &meridianv1.DeleteNamespace{Name: "orders"}}
	deletion := &peerpb.AdminCall{Id: 1, Gateway: "e", Request: &meridianv1.AdminRequest{Action: action}, AwaitsOutcome: true}
	require.Equal(t, meridianv1.Status_STATUS_NOT_FOUND, c.sendAdminCall(deletion).Status)
	creation := &peerpb.AdminCall{Id: 2, Gateway: "e", Request: newCreateRequest("orders")}
	for range 2 {
		require.Equal(t, meridianv1.Status_STATUS_OK, c.sendAdminCall(creation).Status)
		require.NotEqual(t, meridianv1.Status_STATUS_OK, c.sendAdminCall(deletion).Status)
	}
	require.Nil(t, c.findNamespace("a", "orders").Move)
}

func TestForgottenCallHasAnUnknownOutcome(t *testing.T) {
	const recordedCallCount = 4096
	c := startCluster(t)
	creation := &peerpb.AdminCall{Id: 1, Gateway: "e", Request: newCreateRequest("orders")}
	require.Equal(t, meridianv1.Status_STATUS_OK, c.sendAdminCall(creation).Status)
	action := &meridianv1.AdminRequest_SetFailoverRegions{SetFailoverRegions: &meridianv1.SetFailoverRegions{Name: "orders"}}
	for range recordedCallCount {
		c.requireAdminSuccess(&meridianv1.AdminRequest{Action: action})
	}
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, c.sendAdminCall(creation).Status)
}

func TestUsedTicketConfirmsNoOtherAction(t *testing.T) {
	c := startCluster(t)
	creation := &peerpb.AdminCall{Id: 1, Gateway: "e", Request: newCreateRequest("orders")}
	require.Equal(t, meridianv1.Status_STATUS_OK, c.sendAdminCall(creation).Status)
	other := &peerpb.AdminCall{Id: 2, Gateway: "e", Request: newCreateRequest("trades"), Ticket: creation.Ticket}
	require.Equal(t, meridianv1.Status_STATUS_RETRY, c.sendAdminCall(other).Status)
}
