package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (o output) addElectionSets(group string, namespace *meridianv1.NamespaceStatus) {
	for _, set := range namespace.ElectionSets {
		labels := prometheus.Labels{"group": group, "namespace": namespace.Name, "set": set.Name}
		o.addGauge("election_set_members", "Instances in the election set.", labels, float64(set.MemberCount))
		o.addGauge("election_set_failing_members", "Instances in backoff, or on probation after a failure.", labels, float64(set.FailingMemberCount))
		o.addGauge("election_set_elections", "Elections that some instance lists.", labels, float64(set.ElectionCount))
		o.addGauge("election_set_leaderless_elections", "Elections without a leader.", labels, float64(set.LeaderlessCount))
		o.addGauge("election_set_unresponsive_leaders", "Elections whose leader has stopped polling.",
			labels, float64(set.UnresponsiveLeaderCount))
		o.addGauge("election_set_pending_handovers", "Elections that are planned to get another leader.", labels, float64(set.PendingHandoverCount))
		o.addCounter("election_set_leader_changes", labels, set.LeaderChangeTotal)
		o.addCounter("election_set_failures", labels, set.FailureTotal)
	}
}
