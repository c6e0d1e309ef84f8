package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func (b *builder) checkGroup(group Group) {
	b.checkMembers(group.Consensus, "replica")
	b.checkStateSize(group.Name)
	b.checkHistoryFetches(group)
	ownedCount := b.countNamespaces(func(namespace Namespace) bool { return namespace.Group == group.Name })
	switch {
	case directory.FindGroup(b.directory, group.Name).GetRemoving():
		b.addWarning(SeverityWarning, "removal_incomplete", group.Name, fmt.Sprintf("group %s is being removed, but other groups' leases still depend on it", group.Name),
			"stop no node; this takes at most about one delegation duration, unless a region is down; if one is destroyed, "+attestationAdvice)
	case group.Destroyed:
		b.addWarning(SeverityWarning, "attested_destroyed", group.Name, fmt.Sprintf("group %s is attested as destroyed", group.Name),
			fmt.Sprintf("once it owns no namespace, run `meridian group remove %s`", group.Name))
	case group.Leader == "" && b.isReachable[group.Region]:
		effect := ", which stops " + formatCount(ownedCount, "namespace")
		if ownedCount == 0 {
			effect = "; it owns no namespace now"
		}
		b.addWarning(SeverityCritical, "no_leader", group.Name, fmt.Sprintf("group %s has no leader%s", group.Name, effect), "start or reconnect its replicas")
	case b.hasUnregisteredLog(group.Name) && ownedCount == 0:
		b.addWarning(SeverityWarning, "group_reinitialized", group.Name,
			fmt.Sprintf("group %s was initialized again and is not registered yet, so it counts as failed for renewals and takeovers", group.Name),
			"if this lasts for more than a minute, attest a voter that was just removed, or stop and attest the group: "+attestationAdvice)
	}
}

func (b *builder) checkGlobalGroup() {
	b.checkMembers(b.report.Global, "voter")
	for _, member := range b.report.Global.Members {
		if member.State == MemberDestroyed {
			b.addWarning(SeverityWarning, "attested_destroyed", member.Node,
				fmt.Sprintf("voter %s is attested as destroyed, and still counts as a member of the global group", member.Node),
				fmt.Sprintf("run `meridian member remove %s --global`", member.Node))
		}
	}
	hasLostMajority := func(member Member) bool {
		return b.statuses[nodeRole{member.Node, meridianv1.Role_ROLE_VOTER, ""}].GetConsensus().GetHasLostMajority()
	}
	switch {
	case b.report.Global.Leader != "":
	case slices.ContainsFunc(b.report.Global.Members, hasLostMajority):
		b.addWarning(SeverityCritical, "no_global_leader", "global",
			"a majority of the voters has lost its disks, so no namespace is created, moved or taken over",
			"start those voters with their disks, or else restore the cluster from a backup")
	case b.current.canCommit[globalLog]:
		b.addWarning(SeverityCritical, "no_global_leader", "global",
			"a majority of the voters answers, but has yet to elect a leader; until then no namespace is created, moved or taken over",
			"wait a few seconds; if this lasts, check the links between the voters")
	default:
		b.addWarning(SeverityCritical, "no_global_leader", "global",
			"no global leader is reachable, so this side cannot create, move or take over a namespace",
			"start or reconnect a majority of the voters; owners keep serving while they can renew their leases")
	}
}

func (b *builder) checkMembers(consensus Consensus, role string) {
	for _, member := range consensus.Members {
		switch {
		case member.Attested && role == "replica" && consensus.Leader == "" && member.isWithoutMajority:
		case member.Attested && member.State != MemberDestroyed:
			b.addWarning(SeverityCritical, "attested_node_running", member.Node,
				fmt.Sprintf("%s %s is attested as destroyed, but answers", role, member.Node),
				"stop it, and delete the store of that "+role+"; a group must also be removed and added again")
		case member.IsVoting() && len(member.UnverifiedNodes) > 0:
			b.addWarning(SeverityWarning, "predecessor_may_run", member.Node,
				fmt.Sprintf("%s %s has rebooted, or has a new disk or machine, so it confirms no lease's expiry while its earlier process may run", role, member.Node), b.adviseAttestation())
		case consensus.isCutFromLeader(member):
			b.addWarning(SeverityWarning, "node_not_voting", member.Node, fmt.Sprintf("%s %s receives nothing from its leader %s", role, member.Node, consensus.Leader),
				"check the network between them before stopping another member")
		case member.IsVoting(), member.State == MemberDestroyed:
		case member.State == "stalled":
			b.addWarning(SeverityWarning, "node_stalled", member.Node,
				fmt.Sprintf("%s %s cannot write its log, or leads and cannot commit", role, member.Node), "check the disks of its group")
		case member.isUnconfigured:
			b.addWarning(SeverityWarning, "node_unreachable", member.Node,
				fmt.Sprintf("%s %s counts in its group's quorum, but the configuration of gateway %s has no such %[1]s", role, member.Node, b.report.Gateway),
				"remove it with `meridian member remove`, or add it to the file and reload")
		case member.State == MemberUnreachable:
			b.reportUnresponsiveNode(member.Node, member.Region, "restart it, or replace it with `meridian node replace`")
		case consensus.Leader != "":
			b.addWarning(SeverityWarning, "node_not_voting", member.Node,
				fmt.Sprintf("%s %s does not vote yet (%s)", role, member.Node, member.State),
				"let it catch up before stopping another member")
		}
	}
}

func (b *builder) reportUnresponsiveNode(node, region, action string) {
	if b.isReachable[region] {
		b.addWarning(SeverityWarning, "node_unreachable", node, fmt.Sprintf("node %s does not answer", node), action)
		return
	}
	b.addWarning(SeverityCritical, "region_unreachable", region, fmt.Sprintf("no node of %s answers gateway %s", region, b.report.Gateway),
		"check its network links and servers, and compare with `meridian status` from another region; if it is destroyed, "+attestationAdvice)
}

// checkGateways leaves an unresponsive node that has other roles to checkMembers.
func (b *builder) checkGateways() {
	for _, node := range b.gateway.GetTopology() {
		status := b.getGatewayStatus(node.Node)
		if cause := status.GetAuditFailure(); cause != "" {
			b.addWarning(SeverityWarning, "audit_log_failing", node.Node,
				fmt.Sprintf("gateway %s cannot write its audit log, and rejects operator actions: %s", node.Node, cause), "check its data volume, and use another gateway meanwhile")
		}
		if cause := status.GetSteering().GetDegradation(); cause != "" {
			b.addWarning(SeverityWarning, "gateway_degraded", node.Node,
				fmt.Sprintf("gateway %s sends its clients to the other gateways: %s", node.Node, cause), "check its machine's load and network")
		} else if status == nil && slices.Equal(node.Roles, []meridianv1.Role{meridianv1.Role_ROLE_GATEWAY}) {
			b.reportUnresponsiveNode(node.Node, node.Region, "restart it, or delete it from the configuration file")
		}
	}
}

func (b *builder) checkUnaddedGroups() {
	for _, group := range b.report.UnaddedGroups {
		b.addWarning(SeverityWarning, "group_not_added", group.Name, fmt.Sprintf("group %s is running, but is not part of the cluster", group.Name),
			fmt.Sprintf("run `meridian group add %s --region %s`, or stop its replicas if it was removed", group.Name, group.Region))
	}
}

// isNearlyFull is true from 70%, before any identity reaches its share.
func isNearlyFull(size *meridianv1.StateSize) bool { return size.GetBytes() > size.GetMaxBytes()/10*7 }

func (b *builder) checkStateSize(group string) {
	if size := b.leaders[group].GetStateSize(); isNearlyFull(size) {
		identity := cmp.Or(b.identityNames[size.LargestIdentityName], size.LargestIdentityName, "(hidden)")
		b.addWarning(SeverityWarning, "state_nearly_full", group,
			fmt.Sprintf("group %s has %d of at most %d MiB of sessions, locks and waiters; identity %s has %d MiB, and an identity with %d MiB can add no more",
				group, size.Bytes>>20, size.MaxBytes>>20, identity, size.LargestIdentityBytes>>20, size.IdentityShareBytes>>20),
			"make that identity release locks, or move namespaces to another group")
	}
}
