package delegation

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// sharedNodeVersion is the first global format version with groups that share nodes, with
// Group.founders, and with placement by load.
const sharedNodeVersion = 3

// deferredRemovalVersion is the first with Group.removing.
const deferredRemovalVersion = 4

func (s *State) listGroups(region string) []*meridianv1.Group {
	return slices.DeleteFunc(slices.Clone(s.Directory.Groups), func(group *meridianv1.Group) bool { return group.Region != region })
}

func (s *State) resolveGroup(name string) (*meridianv1.Group, *Rejection) {
	group := directory.FindGroup(s.Directory, name)
	if group == nil {
		return nil, newRejection(meridianv1.Status_STATUS_NOT_FOUND, "group %q does not exist", name)
	}
	return group, nil
}

func (s *State) resolveRegion(region string) ([]*meridianv1.Group, *Rejection) {
	groups := s.listGroups(region)
	if len(groups) == 0 {
		return nil, newRejection(meridianv1.Status_STATUS_NOT_FOUND, "region %q does not exist or has no group", region)
	}
	return groups, nil
}

// oldestPeerVersion is the global format version of the oldest release that can be a peer.
const oldestPeerVersion = 4

// selectFounders returns AdminCommand.founders for added, which may be nil. They are logged
// so that all of them create the same log, even if their configuration files differ.
func (s *State) selectFounders(cfg *config.Config, added *meridianv1.AddGroup) ([]string, *Rejection) {
	replicas := cfg.ListReplicas(added.GetName())
	switch {
	case added == nil:
		return nil, nil
	case len(replicas) == 0 || cfg.FindNode(replicas[0]).Region != added.Region:
		return nil, rejectPrecondition("the global leader's configuration has no replica of group %q in region %q: add them and reload every server", added.Name, added.Region)
	case s.Version >= oldestPeerVersion && s.Version < directory.LatestVersion && directory.FindGroup(s.Directory, added.Name) == nil:
		// A founder of the previous release could create another first snapshot.
		return nil, rejectPrecondition("group %q can be added only once every node is upgraded, and after a manual upgrade only after `meridian upgrade finish`", added.Name)
	case s.Version >= sharedNodeVersion:
		return slices.Sorted(slices.Values(replicas)), nil
	case slices.ContainsFunc(replicas, func(node string) bool { return cfg.FindNode(node).Group != added.Name }):
		return nil, rejectPrecondition("group %q is in additional_groups, so it can be added only once every node is upgraded", added.Name)
	}
	return nil, nil
}

func (t *transition) addGroup(name, region string, founders ...string) *Rejection {
	if group := directory.FindGroup(t.Directory, name); group != nil {
		if group.Removing {
			rejection := rejectPrecondition("group %q is being removed: retry when that has completed (within about one delegation duration)", name)
			rejection.RetryAfter = ReportInterval
			return rejection
		}
		if group.Region == region && !group.Destroyed {
			return nil
		}
		return newRejection(meridianv1.Status_STATUS_ALREADY_EXISTS, "group %q already exists in region %q: remove it first", name, group.Region)
	}
	group := &meridianv1.Group{Name: name, Region: region, Founders: slices.Clone(founders)}
	t.startAcceptors(group)
	group.Draining = slices.ContainsFunc(t.listGroups(region), (*meridianv1.Group).GetDraining)
	for _, policy := range initialPolicies {
		t.addLease(group, policy)
	}
	t.Directory.Groups = append(t.Directory.Groups, group)
	slices.SortFunc(t.Directory.Groups, func(a, b *meridianv1.Group) int { return strings.Compare(a.Name, b.Name) })
	return nil
}

func (t *transition) removeGroup(name string) *Rejection {
	group, rejection := t.resolveGroup(name)
	if rejection != nil {
		return rejection
	}
	for _, namespace := range t.Directory.Namespaces {
		if namespace.Group == name || namespace.Move.GetDestinationGroup() == name {
			return rejectPrecondition("group %q owns or is receiving namespace %q: move or delete it first", name, namespace.Name)
		}
		if namespace.HomeGroup == name {
			namespace.HomeGroup = namespace.Group
		}
	}
	if rejection := t.checkGroupRemoval(name); rejection != nil && !t.mayRemoveEssentialGroup(group) {
		return rejection
	}
	group.Removing = true
	t.endSecondaries(name) // Guard REMOVAL_ENDS_SECONDARY.
	t.dropSuspendedTables(name)
	t.deleteRemovedGroups()
	return nil
}

// mayRemoveEssentialGroup reports whether a proof of expiry needs all acceptor sets, so that no wait
// would make group dispensable. It then confirms during its removal, until no terms name it.
func (s *State) mayRemoveEssentialGroup(group *meridianv1.Group) (isAllowed bool) {
	for _, lease := range s.iterateLeases() {
		if lease.PreviousTerms != nil || lease.Revoked {
			return false
		}
		isAllowed = isAllowed || lease.Terms.GetRenewalQuorum() == 1
	}
	isSuccessor := func(other *meridianv1.Group) bool { return other != group && !other.Removing && !other.Destroyed }
	return isAllowed && s.Version >= deferredRemovalVersion && slices.ContainsFunc(s.Directory.Groups, isSuccessor)
}

// deleteRemovedGroups completes each removal that no lease depends on. Until then, a proof
// of expiry may need the group's confirmations, or its attestation.
func (t *transition) deleteRemovedGroups() {
	for _, group := range slices.Clone(t.Directory.Groups) {
		if !group.Removing || t.Version >= deferredRemovalVersion && t.suppliesAcceptors(group) || t.isAwaitedSource(group.Name) {
			continue
		}
		for _, lease := range group.Leases {
			t.LeaseEpochFloor = max(t.LeaseEpochFloor, lease.Epoch)
		}
		t.Directory.Groups = slices.DeleteFunc(t.Directory.Groups, func(other *meridianv1.Group) bool { return other == group })
	}
}

// suppliesAcceptors reports whether the current or previous terms of a remaining group name a replica of group.
func (s *State) suppliesAcceptors(group *meridianv1.Group) bool {
	namesReplica := func(lease *meridianv1.Lease) bool {
		acceptors := slices.Concat(quorum.ListAcceptors(lease.Terms), quorum.ListAcceptors(lease.PreviousTerms))
		return slices.ContainsFunc(acceptors, func(id quorum.AcceptorID) bool { return id.Group == group.Name })
	}
	return slices.ContainsFunc(s.Directory.Groups, func(other *meridianv1.Group) bool {
		return !other.Removing && slices.ContainsFunc(other.Leases, namesReplica)
	})
}

func (t *transition) drainRegion(request *meridianv1.DrainRegion) *Rejection {
	groups, rejection := t.resolveRegion(request.Region)
	if rejection != nil {
		return rejection
	}
	for _, group := range groups {
		group.Draining = request.Draining
	}
	if request.Draining && !slices.ContainsFunc(t.Directory.Groups, acceptsNamespaces) {
		return rejectPrecondition("region %q cannot be drained: no other region accepts namespaces", request.Region)
	}
	return nil
}

func acceptsNamespaces(group *meridianv1.Group) bool {
	return group != nil && !group.Draining && !group.Destroyed && !group.Removing
}

func (t *transition) resetLapseCount(name string) *Rejection {
	group, rejection := t.resolveGroup(name)
	if rejection == nil {
		group.LapseCount = 0
	}
	return rejection
}
