package delegation

// An any-peer takeover needs the confirmation of every other region, and a drained region may be stopped.
// So it leaves the any-peer terms while it owns nothing, and the other regions act as a smaller cluster.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// drainedTermsVersion is the first global format version in which a drained region leaves the terms.
const drainedTermsVersion = 5

// omitDrainedRegions removes the sets of drained regions from terms, which are any-peer terms. It leaves at least
// minAnyPeerRegionCount, because each of two regions would stop at the loss of the other.
func omitDrainedRegions(current *meridianv1.Directory, terms *meridianv1.LeaseTerms) {
	var regions []string
	for _, group := range current.Groups {
		if current.Version >= drainedTermsVersion && group.Draining && isDrained(current, group.Region) {
			regions = append(regions, group.Region)
		}
	}
	// A region that has left the terms may be stopped, so a later drain must not displace it.
	slices.SortStableFunc(regions, func(a, b string) int { return countNamingLeases(current, a) - countNamingLeases(current, b) })
	for _, region := range regions {
		if len(quorum.ListSets(terms)) > minAnyPeerRegionCount {
			terms.Regions = slices.DeleteFunc(terms.Regions, func(set *meridianv1.AcceptorSet) bool { return set.Region == region })
		}
	}
}

// countNamingLeases returns how many any-peer leases have region in their current terms.
func countNamingLeases(current *meridianv1.Directory, region string) (count int) {
	for _, group := range current.Groups {
		sets := directory.FindLease(group, policyAnyPeer).GetTerms().GetRegions()
		if slices.ContainsFunc(sets, func(set *meridianv1.AcceptorSet) bool { return set.Region == region }) {
			count++
		}
	}
	return count
}

// isDrained reports whether every group of region is draining, and none owns or is receiving a namespace.
func isDrained(current *meridianv1.Directory, region string) bool {
	return !slices.ContainsFunc(current.Groups, func(group *meridianv1.Group) bool {
		return group.Region == region && (!group.Draining || slices.ContainsFunc(current.Namespaces, func(namespace *meridianv1.Namespace) bool {
			return namespace.Group == group.Name || namespace.Move.GetDestinationGroup() == group.Name
		}))
	})
}
