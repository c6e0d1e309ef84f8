package metrics

// A group with more than maxListedNamespaces has no series for each. Every node then reports them as one
// namespace, under a name in parentheses. The group's leader still lists the busiest, apart from that sum.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxListedNamespaces = 1024
	maxBusiestCount     = 256
)

// getAggregateName is not a valid name of a namespace. group is empty for those without an owner.
func getAggregateName(group string) string { return "(" + cmp.Or(group, "no owner") + ")" }

// limitNamespaces returns status, or a copy with a bounded list of namespaces.
func limitNamespaces(status *meridianv1.NodeStatus) *meridianv1.NodeStatus {
	if len(status.Namespaces) <= maxListedNamespaces {
		return status
	}
	ranked := slices.Clone(status.Namespaces)
	slices.SortStableFunc(ranked, func(a, b *meridianv1.NamespaceStatus) int {
		return cmp.Or(cmp.Compare(len(b.ElectionSets), len(a.ElectionSets)), cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(b.LockCount, a.LockCount))
	})
	limited, aggregate := protocol.CopyShallow(status), &meridianv1.NamespaceStatus{Name: getAggregateName(status.Group), Serving: true}
	limited.Namespaces = []*meridianv1.NamespaceStatus{aggregate}
	for rank, namespace := range ranked {
		// A group reports a bounded number of election sets.
		isBusy := len(namespace.ElectionSets) > 0 || rank < maxBusiestCount && (namespace.RequestsPerSecond > 0 || namespace.LockCount > 0)
		if isBusy && status.Consensus.GetState() == "leader" {
			limited.Namespaces = append(limited.Namespaces, namespace)
			continue
		}
		aggregate.Serving = aggregate.Serving && namespace.Serving
		aggregate.SecondaryLagMs = max(aggregate.SecondaryLagMs, namespace.SecondaryLagMs)
		aggregate.SessionCount += namespace.SessionCount
		aggregate.LockCount += namespace.LockCount
		aggregate.WaiterCount += namespace.WaiterCount
		aggregate.RequestsPerSecond += namespace.RequestsPerSecond
	}
	return limited
}

// listDirectoryNamespaces returns a bounded list that stands for the namespaces of current. An aggregate has no policy.
func listDirectoryNamespaces(current *meridianv1.Directory) (listed []*meridianv1.Namespace) {
	byGroup := map[string][]*meridianv1.Namespace{}
	for _, namespace := range current.Namespaces {
		if !namespace.Deleted {
			byGroup[namespace.Group] = append(byGroup[namespace.Group], namespace)
		}
	}
	for group, namespaces := range byGroup {
		if len(namespaces) > maxListedNamespaces {
			namespaces = []*meridianv1.Namespace{{Name: getAggregateName(group), Group: group}}
		}
		listed = append(listed, namespaces...)
	}
	return listed
}
