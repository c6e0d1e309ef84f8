package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
		}
	}
	// There may be thousands of namespaces, so only one node lists them.
	isGlobalLeader := slices.ContainsFunc(sample.Roles, func(status *meridianv1.NodeStatus) bool {
		return status.Role == meridianv1.Role_ROLE_VOTER && status.Consensus.GetState() == "leader"
	})
	for _, namespace := range sample.Directory.Namespaces {
		if !isGlobalLeader || namespace.Deleted {
			continue
		}
		o.addFlag("namespace_info", "The namespaces in the directory, with their owners.",
			prometheus.Labels{"group": namespace.Group, "namespace": namespace.Name, "policy": protocol.FormatPolicy(namespace.Policy)}, true)
		if namespace.Group == "" {
			o.addServing(prometheus.Labels{"group": "", "namespace": namespace.Name}, false)
		}
	}
}

func (o output) addServing(labels prometheus.Labels, isServing bool) {
	o.addFlag("namespace_serving", "Whether the namespace has a running lease and is not frozen.", labels, isServing)
}
