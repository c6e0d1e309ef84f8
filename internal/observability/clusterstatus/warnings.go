package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/directory"
)

// addWarnings reports each fault once. An unreachable region stands for its
// nodes, groups, links and namespaces, and a group without a leader for its
// links and namespaces.
func (b *builder) addWarnings() {
	if b.directoryErr != nil {
		b.addWarning("no_directory", b.report.Gateway,
			fmt.Sprintf("gateway %s has no directory: %v", b.report.Gateway, b.directoryErr),
			"check that the cluster is initialized and that this gateway reaches a voter")
	}
	for _, group := range b.report.Groups {
		b.checkMembers(group.Members, "replica", group.Leader != "")
		b.checkStateSize(group.Name)
		if group.Leader == "" && b.isReachable[group.Region] && !group.Destroyed {
			b.addWarning("no_leader", group.Name,
				fmt.Sprintf("group %s has no leader, so its namespaces do not serve", group.Name),
				"start or reconnect its replicas")
		}
	}
	b.checkMembers(b.report.Global.Members, "voter", b.report.Global.Leader != "")
	if b.report.Global.Leader == "" {
		b.addWarning("no_global_leader", "global",
			"no global leader is reachable, so this side cannot create, move or take over a namespace",
			"start or reconnect a majority of the voters; owners keep serving while they can renew their leases")
	}
	b.checkRecovery()
	b.checkLinks()
	b.checkNamespaces()
}

func (b *builder) addWarning(code, subject, message, action string) {
	if !slices.ContainsFunc(b.report.Warnings, func(warning Warning) bool { return warning.Code == code && warning.Subject == subject }) {
		b.report.Warnings = append(b.report.Warnings, Warning{Code: code, Subject: subject, Message: message, Action: action})
	}
}

func (b *builder) checkMembers(members []Member, role string, hasLeader bool) {
	for _, member := range members {
		switch {
		case member.Attested && member.State != MemberDestroyed:
			b.addWarning("attested_node_running", member.Node,
				fmt.Sprintf("%s %s is attested as destroyed, but answers", role, member.Node),
				"stop it and empty its data directory; a group must also be removed and added again")
		case member.IsVoting(), member.State == MemberDestroyed:
		case !b.isReachable[member.Region]:
			b.addWarning("region_unreachable", member.Region,
				fmt.Sprintf("no node of %s answers gateway %s", member.Region, b.report.Gateway),
				"check its network links and servers, and compare with `meridian status` from another region; "+
					"if it is destroyed, see `meridian attest destroyed --help`")
		case member.State == MemberUnreachable:
			b.addWarning("node_unreachable", member.Node,
				fmt.Sprintf("node %s does not answer", member.Node),
				"restart it, or replace it with `meridian member add` and `meridian member remove`")
		case len(member.AwaitedNodes) > 0 && !hasLeader:
			b.addWarning("recovery_blocked", member.Node,
				fmt.Sprintf("%s %s cannot vote until it hears from %s", role, member.Node, strings.Join(member.AwaitedNodes, ", ")),
				fmt.Sprintf("start those nodes; if they are lost, see `meridian attest disk-current %s --role %s --help`", member.Node, role))
		case hasLeader:
			b.addWarning("node_not_voting", member.Node,
				fmt.Sprintf("%s %s does not vote yet (%s)", role, member.Node, member.State),
				"let it catch up before stopping another member")
		}
	}
}

func (b *builder) checkRecovery() {
	recovery, action := b.directory.GetRecovery(), "wait; if it takes longer, check the voters' wall clocks"
	if len(directory.ListAwaitedGroups(recovery)) > 0 {
		action = "start or reconnect those groups; if one is destroyed, see `meridian attest destroyed --help`"
	}
	if recovery != nil {
		b.addWarning("global_recovery", "global", directory.DescribeRecovery(recovery), action)
	}
}

// checkStateSize warns from 70%, before any identity reaches its share.
func (b *builder) checkStateSize(group string) {
	if size := b.leaders[group].GetStateSize(); size.GetBytes() > size.GetMaxBytes()/10*7 {
		b.addWarning("state_nearly_full", group,
			fmt.Sprintf("group %s has %d of at most %d MiB of sessions, locks and waiters; identity %s has %d MiB, and an identity with %d MiB can add no more",
				group, size.Bytes>>20, size.MaxBytes>>20, size.LargestIdentityName, size.LargestIdentityBytes>>20, size.IdentityShareBytes>>20),
			"make that identity release locks, or move namespaces to another group")
	}
}

func (b *builder) checkLinks() {
	for _, link := range b.report.Links {
		if !link.Reachable && b.leaders[link.ToGroup] != nil {
			b.addWarning("link_down", link.FromRegion+"->"+link.ToRegion,
				fmt.Sprintf("region %s has no route to the leader of group %s", link.FromRegion, link.ToGroup),
				fmt.Sprintf("check the network between %s and %s", link.FromRegion, link.ToRegion))
		}
	}
}

func (b *builder) checkNamespaces() {
	for _, namespace := range b.report.Namespaces {
		switch namespace.State {
		case StateNoOwner:
			b.addWarning("no_owner", namespace.Name, namespace.DescribeState(),
				fmt.Sprintf("restore one of those regions, or run `meridian namespace move %s --to REGION`", namespace.Name))
		case StateUnregistered:
			b.addWarning("group_reinitialized", namespace.Group,
				fmt.Sprintf("group %s was initialized again, and serves nothing until other groups have taken over all of its namespaces", namespace.Group),
				"keep a group in their failover regions running; for a pinned namespace or a cluster of one group, stop the group and see `meridian attest destroyed --help`")
		case StateFrozen:
			b.addWarning("move_undecided", namespace.Name, namespace.DescribeState(),
				fmt.Sprintf("reconnect group %s to a majority of the voters, which completes or aborts the move", namespace.Group))
		case StateNoLease:
			b.addWarning("lease_lapsed", namespace.Group+"/"+namespace.Policy,
				fmt.Sprintf("the %s lease of group %s has lapsed, so its namespaces with that policy do not serve", namespace.Policy, namespace.Group),
				"restore the group's links to the other regions; meanwhile another region may take the namespaces over")
		}
	}
}
