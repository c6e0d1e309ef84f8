package delegation

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

// census summarizes the namespaces for the leader, which plans after every acceptor's report.
// An update costs time only for the namespaces that have changed. No map has a zero.
type census struct {
	observed *meridianv1.Directory
	// leaseUseCounts has the leases for which State.isLeaseUsed is true.
	leaseUseCounts map[LeaseID]int
	// groupCounts has a moving namespace at its destination.
	groupCounts map[string]int
	// placementCounts has the namespaces with an owner and no pending move.
	placementCounts map[placementClass]int
	// pending has the namespaces with a pending move or deletion, or without an owner. It is sorted by name.
	pending []*meridianv1.Namespace
	// visitCount is the number of entries that updates and scans have read.
	visitCount int
}

// placementClass has the fields of a namespace that can cause an automatic move.
type placementClass struct {
	group, homeGroup  string
	policy            meridianv1.Policy
	usesDefaultPolicy bool
}

func getPlacementClass(namespace *meridianv1.Namespace) placementClass {
	return placementClass{namespace.Group, namespace.HomeGroup, namespace.Policy, namespace.UsesDefaultPolicy}
}

func newCensus() *census {
	return &census{leaseUseCounts: map[LeaseID]int{}, groupCounts: map[string]int{}, placementCounts: map[placementClass]int{}}
}

func (c *census) observeDirectory(current *meridianv1.Directory) {
	if c.observed == current {
		return
	}
	var pending []*meridianv1.Namespace
	var settledNames []string
	for change := range directory.IterateChanges(c.observed.GetNamespaces(), current.Namespaces) {
		c.visitCount++
		c.countNamespace(change.Before, -1)
		c.countNamespace(change.After, 1)
		if isPending(change.After) {
			pending = append(pending, change.After)
		} else if isPending(change.Before) {
			settledNames = append(settledNames, change.Name())
		}
	}
	c.observed, c.pending = current, directory.MergeSorted(c.pending, pending, settledNames, (*meridianv1.Namespace).GetName)
}

func isPending(namespace *meridianv1.Namespace) bool {
	return namespace != nil && (namespace.Move != nil || needsOwner(namespace))
}

func (c *census) countNamespace(namespace *meridianv1.Namespace, increment int) {
	if namespace == nil {
		return
	}
	for _, id := range []LeaseID{getOwnerLease(namespace), getDestinationLease(namespace), getSourceLease(namespace)} {
		if id.Group != "" {
			addCount(c.leaseUseCounts, id, increment)
		}
	}
	addCount(c.groupCounts, cmp.Or(namespace.Move.GetDestinationGroup(), namespace.Group), increment)
	if namespace.Group != "" && namespace.Move == nil {
		addCount(c.placementCounts, getPlacementClass(namespace), increment)
	}
}

func addCount[K comparable](counts map[K]int, key K, increment int) {
	if counts[key] += increment; counts[key] == 0 {
		delete(counts, key)
	}
}

func (c *census) isLeaseUsed(id LeaseID) bool { return c.leaseUseCounts[id] > 0 }
