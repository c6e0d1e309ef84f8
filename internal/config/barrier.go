package config

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"
)

// MinFaultTolerantSize is the least number of replicas of which one may be missing.
const MinFaultTolerantSize = 3

// ListKnownReplicas returns the sorted nodes that may serve as group: those of the file, and recorded,
// its members in the directory. Deleting a node from the file does not stop it.
func (c *Config) ListKnownReplicas(group string, recorded []string) []string {
	nodes := slices.Concat(c.ListReplicas(group), recorded) // Guard BARRIER_RECORDED
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// HashReplicaSet identifies which nodes host which groups, in any order of the file. It never returns 0.
func (c *Config) HashReplicaSet() uint64 {
	var replicas []string
	for index := range c.Nodes {
		for _, group := range c.Nodes[index].ListGroups() {
			replicas = append(replicas, group+"/"+c.Nodes[index].Name)
		}
	}
	return hashStringSet(replicas)
}

// HashTopology identifies the nodes' names, regions and consensus roles, in any order of the file. It never returns 0.
func (c *Config) HashTopology() uint64 {
	var nodes []string
	for _, node := range c.Nodes {
		nodes = append(nodes, fmt.Sprintln(node.Name, node.Region, node.Voter, node.Witness, slices.Sorted(slices.Values(node.ListGroups()))))
	}
	return hashStringSet(nodes)
}

func hashStringSet(items []string) uint64 {
	slices.Sort(items)
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(strings.Join(items, " ")))
	return hash.Sum64() | 1
}
