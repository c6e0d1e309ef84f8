package clusterstatus

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

// checkConfigurations finds missed reloads. A node rejects the peers that its file omits.
func (b *builder) checkConfigurations() {
	if nodes := b.listDifferingNodes(); len(nodes) > 0 {
		b.addWarning(SeverityWarning, "configuration_differs", b.report.Gateway,
			fmt.Sprintf("the [[node]] tables of gateway %s differ from those of %s", b.report.Gateway, strings.Join(nodes, ", ")),
			"install the current file and run `systemctl reload meridian@NODE`; a node logs why it rejects a file")
	}
}

func (b *builder) checkRecordedRegions() {
	for _, node := range b.gateway.GetTopology() {
		regions := []string{directory.FindVoter(b.directory, node.Node).GetRegion()}
		for _, group := range listHostedGroups(node) {
			regions = append(regions, directory.FindGroup(b.directory, group).GetRegion())
		}
		for _, recorded := range regions {
			if recorded != "" && recorded != node.Region {
				b.addWarning(SeverityWarning, "region_differs", node.Node,
					fmt.Sprintf("node %s has region %s in the configuration, but %s in the directory", node.Node, node.Region, recorded),
					"restore its region in the file, or remove its voter and groups and add them again")
			}
		}
	}
}

// checkRemovedAcceptors finds removed members that renewals still count as failed.
func (b *builder) checkRemovedAcceptors() {
	for _, id := range quorum.ListAcceptorsInUse(b.directory) {
		leader := b.leaders[id.Group]
		if id.Group == globalLog {
			leader = b.getGlobalLeaderStatus()
		}
		if members := leader.GetConsensus(); members != nil && !slices.Contains(members.Voters, id.Node) && !slices.Contains(members.Learners, id.Node) {
			b.addWarning(SeverityWarning, "removal_incomplete", id.Node, fmt.Sprintf("node %s is removed, but the leases still count it as a failed acceptor", id.Node),
				"stop no other node; with a global majority, this ends within about two delegation durations")
		}
	}
}

// checkRebuiltGroups finds groups that cannot confirm the expiry of a lease, because its terms name their predecessors.
func (b *builder) checkRebuiltGroups() {
	for _, namespace := range b.listDistinctNamespaces() {
		lease := directory.FindLease(directory.FindGroup(b.directory, namespace.Group), namespace.Policy)
		for _, group := range b.directory.Groups {
			if !group.Destroyed && quorum.NamesPredecessor(group, lease.GetTerms(), lease.GetPreviousTerms()) {
				b.addWarning(SeverityWarning, "removal_incomplete", group.Name, fmt.Sprintf("group %s was rebuilt, but the leases still count its former replicas as failed acceptors", group.Name),
					"stop no other region; if all of them run, this ends within about two delegation durations")
			}
		}
	}
}

func (b *builder) getGlobalLeaderStatus() *meridianv1.NodeStatus {
	return b.statuses[nodeRole{node: b.report.Global.Leader, role: meridianv1.Role_ROLE_VOTER}]
}
