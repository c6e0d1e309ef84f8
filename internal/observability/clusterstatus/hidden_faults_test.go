package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestReportFindsFaultsWhileEveryConfiguredNodeAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault     func(*fakeCluster)
		expectedHealth  Health
		expectedWarning string
	}{
		"voter whose table was deleted": {func(c *fakeCluster) {
			for _, node := range []string{"a1", "b1", "c1", "d1", "e1"} {
				c.statuses[nodeRole{node, roleVoter, ""}].Consensus = newConsensusStatus(node, "a1", "b1", "c1", "d1", "e1", "f1")
			}
		}, HealthDegraded, "node_unreachable f1: remove it"},
		"replica whose table was deleted": {func(c *fakeCluster) {
			c.getReplica("b1").Consensus = newConsensusStatus("b1", "b1", "b2", "b3", "b4")
		}, HealthDegraded, "node_unreachable b4: remove it"},
		"pinned namespace after a reboot": {func(c *fakeCluster) {
			c.directory.Namespaces[1].Policy, c.getReplica("b1").Namespaces[0].Serving = meridianv1.Policy_POLICY_PINNED, false
			c.getReplica("b1").Leases = []*meridianv1.LeaseStatus{{Policy: meridianv1.Policy_POLICY_PINNED}}
		}, HealthCritical, "lease_lapsed b/pinned: wait"},
		"rebuilt group without namespaces": {func(c *fakeCluster) {
			c.directory.Namespaces, c.directory.Groups[1].LogId, c.getReplica("b1").LogId = nil, 1, 3
		}, HealthDegraded, "group_reinitialized b"},
		"group that is being removed": {func(c *fakeCluster) {
			c.directory.Namespaces, c.directory.Groups[1].Removing = nil, true
		}, HealthDegraded, "removal_incomplete b"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newFakeCluster()
			test.injectFault(c)
			report, err := BuildReport(t.Context(), c)
			require.NoError(t, err)
			require.Equal(t, test.expectedHealth, report.Health)
			first := report.Warnings[0]
			require.Contains(t, first.Code+" "+first.Subject+": "+first.Action, test.expectedWarning)
		})
	}
}

func TestReportPrefersARecordedLeaderInAnyTerm(t *testing.T) {
	c := newFakeCluster()
	c.directory.Groups[1].Members = &meridianv1.GroupMembers{Nodes: []string{"b1", "b2"}}
	c.getReplica("b3").Consensus = &meridianv1.ConsensusStatus{State: "leader", Term: 100, Voters: []string{"b3"}}
	report, err := BuildReport(t.Context(), c)
	require.NoError(t, err)
	require.Equal(t, "b1", report.Groups[1].Leader)
}
