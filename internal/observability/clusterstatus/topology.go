package clusterstatus

import (
	"context"
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Topology is the configuration of one gateway, and what the nodes in it answer.
type Topology struct {
	Gateway string
	Nodes   []*meridianv1.NodeDescription
	// AnsweringNodes and DifferingNodes are sorted. The latter answer with other [[node]] tables than the gateway.
	AnsweringNodes, DifferingNodes []string
}

// ReadTopology queries every node through source.
func ReadTopology(ctx context.Context, source Source) (*Topology, error) {
	gateway, err := getNodeStatus(ctx, source, nodeRole{role: meridianv1.Role_ROLE_GATEWAY}, &meridianv1.GetNodeStatus{})
	if err != nil {
		return nil, fmt.Errorf("get the gateway's status: %w", err)
	}
	o := observation{gateway: gateway}
	if o.statuses, err = queryNodes(ctx, source, listTargets(gateway), &meridianv1.GetNodeStatus{}); err != nil {
		return nil, err
	}
	topology := &Topology{Gateway: gateway.Node, Nodes: gateway.Topology, DifferingNodes: o.listDifferingNodes()}
	for target := range o.statuses {
		topology.AnsweringNodes = append(topology.AnsweringNodes, target.node)
	}
	slices.Sort(topology.AnsweringNodes)
	topology.AnsweringNodes = slices.Compact(topology.AnsweringNodes)
	return topology, ctx.Err() // A canceled query says nothing about its node.
}

// FindNode returns nil if the gateway's configuration has no node called name.
func (t *Topology) FindNode(name string) *meridianv1.NodeDescription {
	if index := slices.IndexFunc(t.Nodes, func(node *meridianv1.NodeDescription) bool { return node.Node == name }); index >= 0 {
		return t.Nodes[index]
	}
	return nil
}

func (o *observation) listDifferingNodes() (nodes []string) {
	for target, status := range o.statuses {
		if expected := o.gateway.GetTopologyHash(); expected != 0 && status.TopologyHash != 0 && status.TopologyHash != expected {
			nodes = append(nodes, target.node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
