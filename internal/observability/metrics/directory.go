package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// addDirectory lists what should exist. A group that is down exports nothing, so an alert
// needs these series from the other nodes to notice that its series are missing.
func (o output) addDirectory(sample *Sample) {
	if sample.Directory == nil {
		return
	}
	o.addFlag("global_recovery", "Whether the global log is new or recovering.", nil, sample.Directory.Recovery != nil)
	for _, group := range sample.Directory.Groups {
		if !group.Destroyed {
			o.addFlag("group_info", "The groups in the directory, except destroyed ones.", prometheus.Labels{"group": group.Name, "group_region": group.Region}, true)
			o.addLeaseDurations(group)
		}
	}
	// There may be thousands of namespaces, so only the global leader lists them, or each voter that knows none.
	listsNamespaces := slices.ContainsFunc(sample.Roles, func(status *meridianv1.NodeStatus) bool {
		return status.Role == meridianv1.Role_ROLE_VOTER && (status.Consensus.GetState() == "leader" || status.Consensus.GetLeader() == "")
	})
	if !listsNamespaces {
		return
	}
	o.addMissingCopies(sample.Directory)
	for _, namespace := range listDirectoryNamespaces(sample.Directory) {
		o.addFlag("namespace_info", "The namespaces in the directory, with their owners.",
			prometheus.Labels{"group": namespace.Group, "namespace": namespace.Name, "policy": protocol.FormatPolicy(namespace.Policy)}, true)
		if namespace.Group == "" {
			o.addServing(prometheus.Labels{"group": "", "namespace": namespace.Name}, false)
		}
	}
}

func (o output) addLeaseDurations(group *meridianv1.Group) {
	for _, lease := range group.Leases {
		if lease.Terms != nil {
			labels := prometheus.Labels{"group": group.Name, "policy": protocol.FormatPolicy(lease.Policy)}
			o.addGauge("lease_duration_seconds", "Duration of a delegation lease under its current terms.", labels, clock.FromMilliseconds(lease.Terms.DurationMs).Seconds())
		}
	}
}

func (o output) addServing(labels prometheus.Labels, isServing bool) {
	o.addFlag("namespace_serving", "Whether the namespace has a leader and a running lease, and is not frozen.", labels, isServing)
}
