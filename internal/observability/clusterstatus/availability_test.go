package clusterstatus

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// buildReport first disconnects the nodes that start with prefixes.
func (c *fakeCluster) buildReport(t *testing.T, prefixes ...string) (report *Report) {
	c.disconnectNodes(prefixes...)
	synctest.Test(t, func(t *testing.T) {
		var err error
		report, err = BuildReport(t.Context(), c)
		require.NoError(t, err)
	})
	return report
}

func describeRisks(report *Report) (risks []string) {
	for _, risk := range report.Risks {
		risks = append(risks, risk.Describe())
	}
	return risks
}

func TestRisksNameWhatTheNextFailureStops(t *testing.T) {
	require.Empty(t, newFakeCluster().buildReport(t).Risks)
	require.Equal(t, []string{
		"if node b1 or b3 fails, group b loses its majority",
		"if node b1 or b3 fails, the any-peer namespaces of group b stop, and are taken over without their locks",
	}, describeRisks(newFakeCluster().buildReport(t, "b2")))
	require.Equal(t, []string{
		"if region a, c, d or e fails, its any-peer namespaces stop with no takeover, because too few regions can confirm that the lease has expired",
	}, describeRisks(newFakeCluster().buildReport(t, "b")))
	require.Contains(t, describeRisks(newFakeCluster().buildReport(t, "b", "c")),
		"if node a1, d1 or e1 fails, the global group loses its majority, so nothing can be created, moved or taken over")
	require.Contains(t, describeRisks(newFakeCluster().buildReport(t, "b", "c", "d")),
		"if region e fails, the any-peer namespaces of group a stop with no takeover, because no global majority is reachable")
}

func TestIsolatedRegionDoesNotBlameTheFailoverList(t *testing.T) {
	require.Equal(t, BlockerNoGlobalMajority, newFakeCluster().buildReport(t, "b", "c", "d", "e").Namespaces[1].Takeover.Blocker)
}

func TestTakeoverNamesItsBlocker(t *testing.T) {
	require.Equal(t, &Takeover{Blocker: BlockerNoConfirmation, MissingRegions: []string{"b", "c"}}, newFakeCluster().buildReport(t, "b", "c").Namespaces[1].Takeover)
	for expected, editCluster := range map[Blocker]func(*fakeCluster){
		BlockerPinned:           func(c *fakeCluster) { c.directory.Namespaces[1].Policy = meridianv1.Policy_POLICY_PINNED },
		BlockerNoCandidate:      func(c *fakeCluster) { c.directory.Namespaces[1].FailoverRegions = []string{"c"} },
		BlockerNoGlobalMajority: func(c *fakeCluster) { c.disconnectNodes("d1") },
		BlockerGlobalRecovery: func(c *fakeCluster) {
			c.directory.Recovery = &meridianv1.Recovery{Groups: []*meridianv1.RecoveryGroup{{Name: "b"}}}
		},
		"": func(c *fakeCluster) { c.directory.Groups[2].Destroyed = true },
	} {
		cluster := newFakeCluster()
		editCluster(cluster)
		require.Equal(t, expected, cluster.buildReport(t, "b", "c").Namespaces[1].Takeover.Blocker)
	}
}

func TestRebuiltGroupConfirmsNoExpiryForItsPredecessor(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.Groups[2].StartIndex = 9
	report := cluster.buildReport(t)
	require.Equal(t, HealthDegraded, report.Health)
	require.Contains(t, report.Warnings[0].Message, "group c was rebuilt")
	require.Equal(t, &Takeover{Blocker: BlockerNoConfirmation, MissingRegions: []string{"b", "c"}}, cluster.buildReport(t, "b").Namespaces[1].Takeover)
}

func TestTakeoverCountsDownToTheLastNeededPromise(t *testing.T) {
	cluster := newFakeCluster()
	// Two of the three replicas of region d must confirm.
	for node, remainingMs := range map[string]uint32{"a1": 18_000, "d1": 5000, "d2": 10_000, "d3": 15_000} {
		cluster.getReplica(node).Promises = []*meridianv1.LeaseStatus{{Group: "b", Policy: anyPeer, RemainingMs: remainingMs}}
	}
	require.Equal(t, "takeover in 7 s", cluster.buildReport(t, "b").Namespaces[1].Takeover.Describe(), "the report took 3 s")
}

func TestSummaryDistinguishesFaults(t *testing.T) {
	report := newFakeCluster().buildReport(t, "b2")
	require.Equal(t, HealthDegraded, report.Health)
	require.Equal(t, "1 unreachable node (b2); 5 of 5 namespaces serving", report.Summary)

	report = newFakeCluster().buildReport(t, "b")
	require.Equal(t, HealthCritical, report.Health)
	require.Equal(t, "1 unreachable region (b); 4 of 5 namespaces serving", report.Summary)

	takenOver := newFakeCluster()
	takenOver.directory.Namespaces[1].Group = "a"
	require.Equal(t, "group b has no leader; it owns no namespace now", takenOver.buildReport(t, "b1", "b2").Warnings[0].Message)
}

func TestNewClusterIsStartingAndRolledBackOneIsCritical(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.LogId, cluster.directory.Recovery = 7, &meridianv1.Recovery{Id: 7}
	cluster.statuses[nodeRole{"a1", roleVoter, ""}].RecoveryRemainingMs = 41_500
	report := cluster.buildReport(t)
	require.Equal(t, HealthStarting, report.Health)
	require.Contains(t, report.Warnings[0].Message, "newly initialized; every namespace serves in 42 s")

	cluster.directory.TokenLimit = 1 << 60
	report = cluster.buildReport(t)
	require.Equal(t, HealthCritical, report.Health)
	require.Contains(t, report.Warnings[0].Message, "rolled back")
}

func TestAnyGatewayNamesTheLargestIdentityName(t *testing.T) {
	cluster := newFakeCluster()
	cluster.getReplica("b1").StateSize = &meridianv1.StateSize{Bytes: 75, MaxBytes: 100, LargestIdentityName: "0000000000000abc"}
	require.Contains(t, cluster.buildReport(t).Warnings[0].Message, "identity reports has")
}

func TestGlobalRecoveryNamesTheReplicasThatBlockIt(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.Recovery = &meridianv1.Recovery{Id: 7, Groups: []*meridianv1.RecoveryGroup{{Name: "b"}, {Name: "c"}}}
	cluster.statuses[nodeRole{node: cluster.buildReport(t).Global.Leader, role: meridianv1.Role_ROLE_VOTER}].UnfencedNodes = []string{"b2", "c2", "c3"}
	warnings := cluster.buildReport(t, "b2", "c3").Warnings
	index := slices.IndexFunc(warnings, func(warning Warning) bool { return warning.Code == "global_recovery" })
	require.Contains(t, warnings[index].Action, "start or reconnect b2, c2, c3;")
	require.Contains(t, warnings[index].Action, "`meridian attest stopped b2,c3 --confirm b2,c3`", "c2 answers")
}

func TestGlobalRecoveryNamesUnlistedNodes(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.Recovery = &meridianv1.Recovery{Id: 7}
	status := cluster.statuses[nodeRole{node: cluster.buildReport(t).Global.Leader, role: meridianv1.Role_ROLE_VOTER}]
	status.UnlistedNodes, status.RecoveryRemainingMs = []string{"b4"}, 27000
	warnings := cluster.buildReport(t).Warnings
	warning := warnings[slices.IndexFunc(warnings, func(warning Warning) bool { return warning.Code == "global_recovery" })]
	require.Equal(t, SeverityCritical, warning.Severity)
	require.Contains(t, warning.Action, "stop b4;")
}

func TestGlobalRecoveryNamesGroupWithDisjointLeaders(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.Recovery = &meridianv1.Recovery{Id: 7, Groups: []*meridianv1.RecoveryGroup{{Name: "b"}}}
	cluster.statuses[nodeRole{"a1", roleVoter, ""}].UnfencedNodes = []string{"b2"}
	for _, node := range []string{"b1", "b2"} {
		cluster.getReplica(node).Consensus = &meridianv1.ConsensusStatus{State: "leader", Leader: node, Voters: []string{node}}
	}
	warnings := cluster.buildReport(t).Warnings
	warning := warnings[slices.IndexFunc(warnings, func(warning Warning) bool { return warning.Code == "global_recovery" })]
	require.Contains(t, warning.Action, "group b has two leaders")
}

func TestGlobalRecoveryAdvisesKeepingTheRecordedMembersUnlessTheyAreStopped(t *testing.T) {
	for expected, stoppedNodes := range map[string][]string{
		"stop b2, run b1, and then attest b2 as stopped": {"b3"},
		"`meridian attest stopped b1 --confirm b1`":      {"b1", "b3"},
	} {
		cluster := newFakeCluster()
		cluster.directory.Recovery = &meridianv1.Recovery{Id: 7, Groups: []*meridianv1.RecoveryGroup{{Name: "b"}}}
		index := slices.IndexFunc(cluster.directory.Groups, func(group *meridianv1.Group) bool { return group.Name == "b" })
		cluster.directory.Groups[index].Members = &meridianv1.GroupMembers{Nodes: []string{"b1"}}
		for _, node := range []string{"b1", "b2"} {
			cluster.getReplica(node).Consensus = &meridianv1.ConsensusStatus{State: "leader", Leader: node, Voters: []string{node}}
		}
		cluster.getReplica("b2").UnfencedNodes = []string{"b1"}
		warnings := cluster.buildReport(t, stoppedNodes...).Warnings
		warning := warnings[slices.IndexFunc(warnings, func(warning Warning) bool { return warning.Code == "global_recovery" })]
		require.Contains(t, warning.Action, expected)
	}
}

func TestIsolatedRegionCallsNoTakeoverBlocked(t *testing.T) {
	report := newFakeCluster().buildReport(t, "b", "c", "d", "e")
	require.Equal(t, "takeover unknown from here", report.Namespaces[1].Takeover.Describe())
	require.Contains(t, report.Summary, "region a seems cut off")
	require.NotContains(t, newFakeCluster().buildReport(t, "b").Summary, "cut off")
}

func TestRegionWithTheGlobalMajorityIsNotCutOff(t *testing.T) {
	c := newFakeCluster()
	c.statuses[nodeRole{"a1", roleVoter, ""}].Consensus = newConsensusStatus("a1", "a1")
	report := c.buildReport(t, "b", "c", "d", "e")
	require.Equal(t, 1, report.Global.QuorumSize)
	require.False(t, report.IsIsolated())
}
