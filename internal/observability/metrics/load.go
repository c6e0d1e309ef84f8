package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// addLoad adds what only a regional leader measures.
func (o output) addLoad(status *meridianv1.NodeStatus) {
	if status.Role != meridianv1.Role_ROLE_REPLICA || status.Consensus.GetState() != "leader" {
		return
	}
	o.addGauge("group_busy_ratio", "Share of the time in which the leader's one thread processes requests.",
		prometheus.Labels{"group": status.Group}, float64(status.BusyPercent)/100)
	for _, namespace := range status.Namespaces {
		o.addGauge("namespace_requests_per_second", "Requests of the namespace, averaged over about 5 s.",
			prometheus.Labels{"group": status.Group, "namespace": namespace.Name}, float64(namespace.RequestsPerSecond))
	}
}
