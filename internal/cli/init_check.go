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
