package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func TestRiskOfAFailoverListNamesItsNamespace(t *testing.T) {
	cluster := newFakeCluster()
	directory.FindNamespace(cluster.directory, "b").FailoverRegions = []string{"b"}
	require.Equal(t, []string{
		"if region b fails, some any-peer namespaces, such as b, stop with no takeover, because no group on the failover list can serve",
	}, describeRisks(cluster.buildReport(t)))
}

func TestCountdownOfARecoveryExceptsLongNamespaces(t *testing.T) {
	cluster := newFakeCluster()
	cluster.directory.LogId, cluster.directory.Recovery = 7, &meridianv1.Recovery{Id: 7}
	cluster.directory.Namespaces = append(cluster.directory.Namespaces, &meridianv1.Namespace{Name: "long.jobs"})
	cluster.statuses[nodeRole{"a1", roleVoter, ""}].RecoveryRemainingMs = 25_000
	require.Contains(t, cluster.buildReport(t).Warnings[0].Message, `, except that those with the prefix "long." may wait another 5m0s plus drift`)
}

func TestDestroyedGroupIsNotToBeRestored(t *testing.T) {
	cluster := newFakeCluster()
	namespace := directory.FindNamespace(cluster.directory, "b")
	namespace.Group, namespace.SuspendedGroup, namespace.ResidualValidity = "", "b", &meridianv1.ResidualValidity{DurationMs: 60_000}
	directory.FindGroup(cluster.directory, "b").Destroyed = true
	for _, warning := range cluster.buildReport(t, "b").Warnings {
		require.NotContains(t, warning.Action, "restore group b")
		require.NotContains(t, warning.Message, "group b returns")
	}
}

func TestVotersWithoutDisksNeedARestore(t *testing.T) {
	cluster := newFakeCluster()
	for target, status := range cluster.statuses {
		if target.role == roleVoter {
			status.Consensus = &meridianv1.ConsensusStatus{State: "follower"}
		}
	}
	cluster.statuses[nodeRole{"a1", roleVoter, ""}].Consensus = &meridianv1.ConsensusStatus{State: "follower", LastIndex: 9, HasLostMajority: true}
	warning := cluster.buildReport(t).Warnings[0]
	require.Equal(t, "no_global_leader", warning.Code)
	require.Contains(t, warning.Action, "restore the cluster from a backup")
}
