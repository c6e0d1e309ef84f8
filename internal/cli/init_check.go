package cli

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

// checkOmittedMembers rejects a restore from saved if cfg omits a member that destroyedNodes does
// not name. Even one such member can be part of a majority, with nodes that joined after the backup.
// The restored cluster would neither stop that majority nor wait for it.
func checkOmittedMembers(cfg *config.Config, saved *meridianv1.Directory, destroyedNodes []destroyedNode) error {
	omittedNodes := listOmittedMembers(cfg, saved)
	for _, node := range destroyedNodes {
		if cfg.FindNode(node.name) != nil && !slices.Contains(omittedNodes, node.name) {
			return newUsageError("--destroyed names node %q, which is in the configuration file: delete its [[node]] table, or omit the name", node.name)
		}
	}
	omittedNodes = slices.DeleteFunc(omittedNodes, func(name string) bool {
		return slices.ContainsFunc(destroyedNodes, func(node destroyedNode) bool { return node.name == name })
	})
	if len(omittedNodes) == 0 {
		return nil
	}
	return fmt.Errorf(`the backup lists voters or replicas that do not have that role in the configuration file: %s
If they are only cut off, or start again with their data, a lock can have two holders.
Add their [[node]] tables again. Or make certain that they are stopped and can never start with their data, and add --destroyed %s`,
		strings.Join(omittedNodes, ", "), strings.Join(omittedNodes, ","))
}

// listOmittedMembers skips a group that cfg omits entirely, because the recovery awaits that group.
func listOmittedMembers(cfg *config.Config, saved *meridianv1.Directory) (nodes []string) {
	for _, voter := range saved.Voters {
		if !voter.Destroyed && !slices.Contains(cfg.ListVoters(), voter.Node) {
			nodes = append(nodes, voter.Node)
		}
	}
	for _, group := range saved.Groups {
		replicas := cfg.ListReplicas(group.Name)
		for _, node := range slices.Concat(group.Members.GetNodes(), group.Founders) {
			if !group.Destroyed && len(replicas) > 0 && !slices.Contains(replicas, node) {
				nodes = append(nodes, node)
			}
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// checkGroupSizes rejects what one mistyped group leaves: a group of one replica beside a larger group of its region.
func checkGroupSizes(cfg *config.Config) error {
	for _, node := range cfg.Nodes {
		for _, group := range node.ListGroups() {
			if len(cfg.ListReplicas(group)) > 1 {
				continue
			}
			for _, other := range cfg.Nodes {
				index := slices.IndexFunc(other.ListGroups(), func(name string) bool { return len(cfg.ListReplicas(name)) > 1 })
				if other.Region == node.Region && index >= 0 {
					larger := other.ListGroups()[index]
					return fmt.Errorf(`group %q has only the replica %s, and group %q of the same region has %d, so one failure would stop a group
Correct the group of node %s. If that is intended, add group %q to the running cluster with "meridian group add"`,
						group, node.Name, larger, len(cfg.ListReplicas(larger)), node.Name, group)
				}
			}
		}
	}
	return nil
}
