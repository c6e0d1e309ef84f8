package config

import (
	"hash/fnv"
	"slices"
	"strings"
)

// MinFaultTolerantSize is the least number of replicas of which one may be missing.
const MinFaultTolerantSize = 3

// HasFencingQuorum reports whether nodes has all of the replicas of group, or all but one of
// three or more. Whatever the membership, the omitted one is no majority unless it is the only voter.
func (c *Config) HasFencingQuorum(group string, nodes []string) bool {
	replicas := c.ListReplicas(group)
	omittedCount := len(slices.DeleteFunc(slices.Clone(replicas), func(node string) bool { return slices.Contains(nodes, node) }))
	return omittedCount == 0 || omittedCount == 1 && len(replicas) >= MinFaultTolerantSize // Guard FENCE_ALL_BUT_ONE
}

// HashReplicaSet identifies which nodes host which groups, in any order of the file. It never returns 0.
func (c *Config) HashReplicaSet() uint64 {
	var replicas []string
	for index := range c.Nodes {
		for _, group := range c.Nodes[index].ListGroups() {
			replicas = append(replicas, group+"/"+c.Nodes[index].Name)
		}
	}
	slices.Sort(replicas)
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(strings.Join(replicas, " ")))
	return hash.Sum64() | 1
}
