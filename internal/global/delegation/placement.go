package delegation

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

// placement selects owners for namespaces.
type placement struct {
	state      *State
	isRenewing map[LeaseID]bool
	// loads has the request rate of each group, plus namespaceLoad for each of its
	// namespaces. A moving namespace counts at its destination.
	loads map[string]int
	// namespaceLoad is a quarter of the mean rate of a namespace. It spreads namespaces that
	// arrive together or are idle, and is too small to outweigh a busy one.
	namespaceLoad int
}

func newPlacement(state *State, renewing []*RenewingLease) *placement {
	groupCounts := map[string]int{}
	for _, namespace := range state.Directory.Namespaces {
		groupCounts[cmp.Or(namespace.Move.GetDestinationGroup(), namespace.Group)]++
	}
	return newCountedPlacement(state, renewing, groupCounts)
}

// newCountedPlacement takes census.groupCounts.
func newCountedPlacement(state *State, renewing []*RenewingLease, groupCounts map[string]int) *placement {
	p := &placement{state: state, isRenewing: map[LeaseID]bool{}, loads: map[string]int{}}
	totalRate := 0
	for _, lease := range renewing {
		p.isRenewing[LeaseID{lease.Group, lease.Policy}] = true
		p.loads[lease.Group] += int(lease.RequestsPerSecond)
		totalRate += int(lease.RequestsPerSecond)
	}
	p.namespaceLoad = 1 + totalRate/max(4*len(state.Directory.Namespaces), 1)
	for group, count := range groupCounts {
		p.loads[group] += count * p.namespaceLoad
	}
	return p
}

func (p *placement) countNamespace(group string) { p.loads[group] += p.namespaceLoad }

// isAvailable reports whether group can take a namespace with policy now.
func (p *placement) isAvailable(group *meridianv1.Group, policy meridianv1.Policy) bool {
	return acceptsNamespaces(group) && p.hasRunningLease(group, policy)
}

func (p *placement) hasRunningLease(group *meridianv1.Group, policy meridianv1.Policy) bool {
	return p.isRenewing[LeaseID{group.Name, policy}] && !directory.FindLease(group, policy).Revoked
}

// selectLeastLoaded returns the first group with the lowest load among
// those that match, or nil.
func (p *placement) selectLeastLoaded(groups []*meridianv1.Group, matches func(*meridianv1.Group) bool) *meridianv1.Group {
	var best *meridianv1.Group
	for _, group := range groups {
		if matches(group) && (best == nil || p.loads[group.Name] < p.loads[best.Name]) {
			best = group
		}
	}
	return best
}

// selectFailoverGroup returns the group that should take namespace, or "". The
// home group is preferred within a failover region, and is the last candidate
// if its region is not listed. With no list, the home group is first, and then the
// regions in the order of their round trips from it.
func (p *placement) selectFailoverGroup(namespace *meridianv1.Namespace) string {
	if p.state.checkEpochAvailable(namespace) != nil {
		return ""
	}
	isAvailable := func(group *meridianv1.Group) bool { return p.isAvailable(group, namespace.Policy) }
	isAvailableHome := func(group *meridianv1.Group) bool { return group.Name == namespace.HomeGroup && isAvailable(group) }
	selectAmong := func(groups []*meridianv1.Group) string {
		return cmp.Or(p.selectLeastLoaded(groups, isAvailableHome), p.selectLeastLoaded(groups, isAvailable)).GetName()
	}
	if len(namespace.FailoverRegions) == 0 {
		if home := p.selectLeastLoaded(p.state.Directory.Groups, isAvailableHome); home != nil {
			return home.Name
		}
		for _, roundTrip := range p.state.getRoundTrips(namespace.HomeGroup) {
			if name := selectAmong(p.state.listGroups(roundTrip.Region)); name != "" {
				return name
			}
		}
		return selectAmong(p.state.Directory.Groups)
	}
	for _, region := range namespace.FailoverRegions {
		if name := selectAmong(p.state.listGroups(region)); name != "" {
			return name
		}
	}
	return p.selectLeastLoaded(p.state.Directory.Groups, isAvailableHome).GetName()
}

// drainedHomeVersion is the first format version at which a draining home group receives a namespace without an owner.
const drainedHomeVersion = 4

// selectNewOwner returns the group for a namespace without an owner, or "". A draining
// home group qualifies if no failover region accepts namespaces, since the drain would leave it there too.
func (p *placement) selectNewOwner(namespace *meridianv1.Namespace) string {
	if p.mayActivateSecondary(namespace) {
		return namespace.Secondary.Group
	}
	if namespace.ResidualValidity != nil {
		return ""
	}
	home := directory.FindGroup(p.state.Directory, namespace.HomeGroup)
	hasCandidate := len(namespace.FailoverRegions) == 0 || slices.ContainsFunc(namespace.FailoverRegions, func(region string) bool {
		return slices.ContainsFunc(p.state.listGroups(region), acceptsNamespaces)
	})
	if hasCandidate || !home.GetDraining() || p.state.Version < drainedHomeVersion {
		return p.selectFailoverGroup(namespace)
	}
	if home.Destroyed || home.Removing || !p.hasRunningLease(home, namespace.Policy) || p.state.checkEpochAvailable(namespace) != nil {
		return ""
	}
	return home.Name
}

// selectRequestedGroup resolves an operator's region, group name, or both.
func (p *placement) selectRequestedGroup(region, name string, policy meridianv1.Policy) (string, *Rejection) {
	if name == "" {
		return p.selectGroupInRegion(region, policy)
	}
	group, rejection := p.state.resolveGroup(name)
	switch {
	case rejection != nil:
		return "", rejection
	case region != "" && region != group.Region:
		return "", newRejection(meridianv1.Status_STATUS_INVALID_ARGUMENT, "group %q is in region %q, not %q", name, group.Region, region)
	case !acceptsNamespaces(group):
		return "", rejectPrecondition("group %q is draining, destroyed or being removed", name)
	}
	return name, nil
}

func (p *placement) selectGroupInRegion(region string, policy meridianv1.Policy) (string, *Rejection) {
	groups, rejection := p.state.resolveRegion(region)
	if rejection != nil {
		return "", rejection
	}
	isAvailable := func(group *meridianv1.Group) bool { return p.isAvailable(group, policy) }
	group := cmp.Or(p.selectLeastLoaded(groups, isAvailable), p.selectLeastLoaded(groups, acceptsNamespaces))
	if group == nil {
		return "", rejectPrecondition("region %q is draining or destroyed", region)
	}
	return group.Name, nil
}

func (t *transition) assignUnownedNamespaces(renewing []*RenewingLease) {
	if t.Restoring {
		return
	}
	p := newPlacement(t.State, renewing)
	for _, namespace := range t.Directory.Namespaces {
		if !needsOwner(namespace) {
			continue
		}
		if p.mayActivateSecondary(namespace) && t.activateSecondary(namespace) == nil {
			p.countNamespace(namespace.Group)
		} else if group := p.selectNewOwner(namespace); group != "" && t.assignEmptyTable(namespace, group) == nil {
			p.countNamespace(group)
		}
	}
}
