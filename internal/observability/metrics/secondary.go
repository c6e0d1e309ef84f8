package metrics

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// addMissingCopies counts nothing in a cluster of one region, which can have no secondary.
func (o output) addMissingCopies(current *meridianv1.Directory) {
	hasSeveralRegions := slices.ContainsFunc(current.Groups, func(group *meridianv1.Group) bool { return group.Region != current.Groups[0].Region })
	counts := map[string]int{}
	for _, namespace := range current.Namespaces {
		if hasSeveralRegions && directory.GetSecondaryOverrun(current, namespace) > 0 && !namespace.Secondary.GetIsComplete() {
			counts[namespace.Group]++
		}
	}
	for _, group := range current.Groups {
		o.addGauge("namespaces_without_copy", "The group's fast namespaces whose remote holders a takeover would not keep.",
			prometheus.Labels{"group": group.Name}, float64(counts[group.Name]))
	}
}

func (o output) addSecondaryLag(status *meridianv1.NodeStatus) {
	if status.Role != meridianv1.Role_ROLE_REPLICA || status.Consensus.GetState() != "leader" {
		return
	}
	var lagMilliseconds uint32
	for _, namespace := range status.Namespaces {
		lagMilliseconds = max(lagMilliseconds, namespace.SecondaryLagMs)
	}
	o.addGauge("secondary_lag_seconds", "Age of the group's oldest change that a secondary has not acknowledged.",
		prometheus.Labels{"group": status.Group}, clock.FromMilliseconds(lagMilliseconds).Seconds())
}
