package devcluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// State is the state of a node's process.
type State string

// The states of a node. StateExited means that the process ended without a
// request from this package.
const (
	StateRunning State = "running"
	StatePaused  State = "paused"
	StateStopped State = "stopped"
	StateExited  State = "exited"
)

// NodeInfo describes a node at one instant.
type NodeInfo struct {
	NodeSpec
	State State `json:"state"`
	// PID is 0 unless the node is running or paused.
	PID int `json:"pid"`
	// PeerAddress is the node's own listener, not that of the WAN emulator.
	PeerAddress string `json:"peer_address"`
	// ClientAddress is set only for gateways.
	ClientAddress string `json:"client_address,omitempty"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_directory"`
	ConfigPath    string `json:"config_path"`
	LogPath       string `json:"log_path"`
}

// node is immutable, except for State, AdditionalGroups, process and proxyAddresses, which
// Cluster.mutex guards. State is the last one requested.
type node struct {
	NodeInfo
	process *process
	// proxyAddresses maps each remote site to where it reaches this node.
	proxyAddresses map[string]string
}

func (n *node) getInfo() NodeInfo {
	info := n.NodeInfo
	if n.State == StateStopped {
		return info
	}
	if n.process.isAlive() {
		info.PID = n.process.command.Process.Pid
	} else {
		info.State = StateExited
	}
	return info
}

// ListNodes describes every node, in configuration order.
func (c *Cluster) ListNodes() []NodeInfo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	infos := make([]NodeInfo, len(c.nodes))
	for index, node := range c.nodes {
		infos[index] = node.getInfo()
	}
	return infos
}

// GetNode describes the node called name.
func (c *Cluster) GetNode(name string) (NodeInfo, error) {
	for _, info := range c.ListNodes() {
		if info.Name == name {
			return info, nil
		}
	}
	return NodeInfo{}, fmt.Errorf("unknown node %q", name)
}

// ListSites returns the regions, and WitnessSite if there are witnesses.
func (c *Cluster) ListSites() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listSites()
}

// ListRegions returns the regions, in configuration order.
func (c *Cluster) ListRegions() []string {
	return slices.DeleteFunc(c.ListSites(), func(site string) bool { return site == WitnessSite })
}

func (c *Cluster) getSite(node NodeSpec) string {
	if c.options.SeparateSites[node.Name] != "" {
		return node.Name
	}
	return node.Region
}

func (c *Cluster) listSites() []string {
	var sites []string
	for _, node := range c.nodes {
		if site := c.getSite(node.NodeSpec); !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	return sites
}

// resolveTargets returns each node that targets name, once.
func (c *Cluster) resolveTargets(targets ...string) ([]*node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, target := range targets {
		if !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.Name == target || n.Region == target }) {
			return nil, fmt.Errorf("unknown node or region %q: expected one of %s, or a node such as %s",
				target, strings.Join(c.listSites(), ", "), c.nodes[0].Name)
		}
	}
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool {
		return !slices.Contains(targets, n.Name) && !slices.Contains(targets, n.Region)
	}), nil
}

// updateTargets calls update for each node of targets, with c.mutex held.
func (c *Cluster) updateTargets(targets []string, update func(*node) error) error {
	nodes, err := c.resolveTargets(targets...)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		if err := update(node); err != nil {
			return err
		}
	}
	return nil
}

// allocateNodes assigns addresses and paths. The caller holds c.mutex.
func (c *Cluster) allocateNodes(ctx context.Context, specs []NodeSpec) (nodes []*node, err error) {
	for _, spec := range specs {
		info := NodeInfo{
			NodeSpec:      spec,
			State:         StateStopped,
			DataDirectory: c.paths.diskDirectory(spec.Name),
			ConfigPath:    c.paths.configPath(c.getSite(spec)),
			LogPath:       c.paths.logPath(spec.Name),
		}
		addresses := []*string{&info.HTTPAddress, &info.PeerAddress}
		if spec.Gateway {
			addresses = []*string{&info.ClientAddress, &info.HTTPAddress, &info.PeerAddress}
		}
		for _, address := range addresses {
			if *address, err = c.ports.AllocateAddress(ctx); err != nil {
				return nil, err
			}
		}
		nodes = append(nodes, &node{NodeInfo: info, proxyAddresses: map[string]string{}})
	}
	return nodes, nil
}
