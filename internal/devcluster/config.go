package devcluster

import (
	"cmp"
	"context"
	"slices"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// Config returns the current configuration, with the nodes' own peer addresses.
func (c *Cluster) Config() *config.Config {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.config
}

// writeConfigs writes one configuration file for each site. The caller holds c.mutex.
func (c *Cluster) writeConfigs(ctx context.Context) error {
	cfg := c.buildConfig()
	if err := cfg.Validate(); err != nil {
		return err
	}
	for _, site := range c.listSites() {
		siteConfig, err := c.routeRemoteNodes(ctx, *cfg, site)
		if err != nil {
			return err
		}
		data, err := siteConfig.Marshal()
		if err != nil {
			return err
		}
		if err := vfs.WriteFileAtomically(c.paths.configPath(site), data); err != nil {
			return err
		}
	}
	c.config = cfg
	return nil
}

func (c *Cluster) buildConfig() *config.Config {
	cfg := &config.Config{
		Cluster: ClusterName,
		Timing:  applyDefaultTiming(c.options.Timing),
		TLS:     config.TLS{Directory: c.CertificateDirectory()},
		Access:  []config.AccessRule{{Identity: ClientIdentity, Namespaces: []string{"*"}, Rights: []string{"read", "lock", "admin"}}},
	}
	for _, node := range c.nodes {
		cfg.Nodes = append(cfg.Nodes, config.Node{
			Name: node.Name, Region: node.Region, Group: node.Group, AdditionalGroups: node.AdditionalGroups, Voter: node.Voter, Witness: node.Witness,
			PeerAddress: node.PeerAddress, PeerListenAddress: node.PeerAddress,
			ClientAddress: node.ClientAddress, HTTPAddress: node.HTTPAddress, DataDirectory: node.DataDirectory,
		})
	}
	for _, founder := range c.topology.listNodes() {
		for _, group := range append([]string{founder.Group}, founder.AdditionalGroups...) {
			isListed := slices.ContainsFunc(cfg.Namespaces, func(namespace config.Namespace) bool { return namespace.Name == group })
			if !isListed && len(cfg.ListReplicas(group)) > 0 {
				cfg.Namespaces = append(cfg.Namespaces, config.Namespace{Name: group, Group: group})
			}
		}
	}
	if c.options.EditConfig != nil {
		c.options.EditConfig(cfg)
	}
	return cfg
}

func applyDefaultTiming(timing config.Timing) config.Timing {
	defaults := config.DefaultTiming()
	timing.MaxClockDrift = cmp.Or(timing.MaxClockDrift, defaults.MaxClockDrift)
	timing.DelegationDuration = cmp.Or(timing.DelegationDuration, defaults.DelegationDuration)
	timing.RegionalElectionTimeout = cmp.Or(timing.RegionalElectionTimeout, defaults.RegionalElectionTimeout)
	timing.GlobalElectionTimeout = cmp.Or(timing.GlobalElectionTimeout, defaults.GlobalElectionTimeout)
	timing.UnreachableTimeout = cmp.Or(timing.UnreachableTimeout, defaults.UnreachableTimeout)
	timing.FailbackHoldDown = cmp.Or(timing.FailbackHoldDown, defaults.FailbackHoldDown)
	return timing
}

// routeRemoteNodes returns cfg as site sees it: the peer address of each node
// in another site is a route of the WAN emulator, which is added if it is new.
func (c *Cluster) routeRemoteNodes(ctx context.Context, cfg config.Config, site string) (*config.Config, error) {
	cfg.Nodes = slices.Clone(cfg.Nodes)
	for _, node := range c.nodes {
		if c.getSite(node.NodeSpec) == site {
			continue
		}
		if node.proxyAddresses[site] == "" {
			address, err := c.ports.AllocateAddress(ctx)
			if err != nil {
				return nil, err
			}
			route := wanproxy.Route{From: site, To: c.getSite(node.NodeSpec), ListenAddress: address, TargetAddress: node.PeerAddress, HasDatagrams: !c.options.BlockDatagrams}
			if node.proxyAddresses[site], err = c.network.AddRoute(route); err != nil {
				return nil, err
			}
		}
		cfg.FindNode(node.Name).PeerAddress = node.proxyAddresses[site]
	}
	return &cfg, nil
}

// DeclareIDsForSoleMembers is an Options.EditConfig for a cluster that outlives a reboot. The only member of a group
// would then need an attestation, although every node runs on this machine.
func DeclareIDsForSoleMembers(cfg *config.Config) {
	isSoleReplica := func(node config.Node) bool { return node.IsReplica() && len(cfg.ListReplicas(node.Group)) == 1 }
	if len(cfg.ListVoters()) == 1 || slices.ContainsFunc(cfg.Nodes, isSoleReplica) {
		cfg.RecoverByMachines = new(true)
	}
}
