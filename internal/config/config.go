// Package config reads and validates the file that describes a cluster. Every
// node can use the same file.
package config

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Config is a validated configuration with defaults applied. It is immutable.
type Config struct {
	// Cluster and Generation are checked on every connection between nodes.
	Cluster string
	// Generation is part of every data directory's identity. Earlier releases raised it for each restore.
	Generation uint32
	// RebalanceThreshold is 0 for the default. See GetRebalanceThreshold.
	RebalanceThreshold int
	// RecoverByMachines is nil for the default. See TrustsHardwareIDs.
	RecoverByMachines *bool
	Timing            Timing
	TLS               TLS
	Nodes             []Node
	// Namespaces are created when the cluster is initialized.
	Namespaces []Namespace
	// Access grants rights to client identities. Whatever it omits is denied.
	Access []AccessRule
	Limits []IdentityLimits
}

// defaultRebalanceThreshold is far below the capacity of a group. Under it, no move is worth its pause.
const defaultRebalanceThreshold = 50_000

// GetRebalanceThreshold returns the requests per second from which namespaces move off a
// group that is busier than the others of its region.
func (c *Config) GetRebalanceThreshold() int {
	return cmp.Or(c.RebalanceThreshold, defaultRebalanceThreshold)
}

// TrustsHardwareIDs reports whether the operator has declared, by recover_by_machines, that no two machines have one
// hardware ID. A group then recovers without its missing members, and without an attestation. It is off by default,
// because one clone would give a lock two holders (journal/bugs/duplicate-hardware-id.md).
func (c *Config) TrustsHardwareIDs() bool { return c.RecoverByMachines != nil && *c.RecoverByMachines }

// Timing holds the cluster's timeouts.
type Timing struct {
	MaxClockDrift clock.Drift
	// DelegationDuration is the initial duration of delegation leases.
	DelegationDuration      time.Duration
	RegionalElectionTimeout time.Duration
	GlobalElectionTimeout   time.Duration
	// UnreachableTimeout is how long a gateway waits for an unresponsive or leaderless
	// group before it rejects requests for that group's namespaces.
	UnreachableTimeout time.Duration
	// FailbackHoldDown is how long a home group must renew after one expiry
	// before its namespaces move back.
	FailbackHoldDown time.Duration
}

// DefaultTiming returns the timeouts of a file that sets none.
func DefaultTiming() Timing {
	return Timing{
		MaxClockDrift:           0.1,
		DelegationDuration:      15 * time.Second,
		RegionalElectionTimeout: 240 * time.Millisecond,
		GlobalElectionTimeout:   1500 * time.Millisecond,
		UnreachableTimeout:      3 * time.Second,
		FailbackHoldDown:        time.Minute,
	}
}

// TLS locates the certificates.
type TLS struct {
	// Directory holds ca.crt, and NODE.crt and NODE.key for the local node.
	// Empty turns TLS off.
	Directory string `toml:"directory,omitempty"`
	// AllowPlaintext permits a non-loopback listener without TLS.
	AllowPlaintext bool `toml:"allow_plaintext,omitempty"`
}

// Node describes one server process.
type Node struct {
	Name string `toml:"name,omitempty"`
	// Region is the node's region, or the site of a witness.
	Region string `toml:"region,omitempty"`
	// Group makes the node a replica of that regional group.
	Group string `toml:"group,omitempty"`
	// AdditionalGroups makes it a replica of each of those groups too. Unlike the other
	// fields, it may change while the node runs.
	AdditionalGroups []string `toml:"additional_groups,omitempty"`
	// Voter makes the node a member of the global group. It is set for witnesses.
	Voter   bool `toml:"voter,omitempty"`
	Witness bool `toml:"witness,omitempty"`
	// PeerAddress is where other nodes connect. PeerListenAddress defaults to it.
	PeerAddress       string `toml:"peer_address,omitempty"`
	PeerListenAddress string `toml:"peer_listen_address,omitempty"`
	// ClientAddress makes the node a gateway that listens there.
	ClientAddress string `toml:"client_address,omitempty"`
	// HTTPAddress is the optional listener for gRPC, HTTP/JSON and monitoring.
	HTTPAddress   string `toml:"http_address,omitempty"`
	DataDirectory string `toml:"data_directory,omitempty"`
}

// GetRedirectAddress returns where other gateways send clients for this one. A gateway that
// listens on all interfaces is reached at the host of its PeerAddress.
func (n *Node) GetRedirectAddress() string { return n.resolveListenAddress(n.ClientAddress) }

// NodeDomainHeader is for a reverse proxy that serves the status page of each gateway at NODE.DOMAIN. Its value is DOMAIN, with any port.
const NodeDomainHeader = "Meridian-Node-Domain"

// GetPageAddress is GetRedirectAddress for the status page. It requires an HTTPAddress.
func (n *Node) GetPageAddress() string { return n.resolveListenAddress(n.HTTPAddress) }

func (n *Node) resolveListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(n.PeerAddress)
	}
	return net.JoinHostPort(host, port)
}

// IsLoopbackAddress reports whether address, a HOST:PORT, can be reached only from its own machine.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// IsGateway reports whether the node accepts clients.
func (n *Node) IsGateway() bool { return n.ClientAddress != "" }

// IsReplica reports whether the node has a replica of any regional group.
func (n *Node) IsReplica() bool { return n.Group != "" || len(n.AdditionalGroups) > 0 }

// HostsGroup reports whether the node has a replica of group.
func (n *Node) HostsGroup(group string) bool {
	return group != "" && n.Group == group || slices.Contains(n.AdditionalGroups, group)
}

// ListGroups returns the regional groups of which the node has a replica.
func (n *Node) ListGroups() []string {
	if n.Group == "" {
		return slices.Clone(n.AdditionalGroups)
	}
	return append([]string{n.Group}, n.AdditionalGroups...)
}

// Namespace describes an initial namespace.
type Namespace struct {
	Name  string `toml:"name,omitempty"`
	Group string `toml:"group,omitempty"`
	// Region is empty once Parse has resolved it to Group.
	Region string `toml:"region,omitempty"`
	// Policy is "any-peer", "majority", "fast", "pinned", or empty for the default.
	Policy          string   `toml:"policy,omitempty"`
	FailoverRegions []string `toml:"failover_regions,omitempty"`
	// MaxTTL is a duration, or empty for the delegation duration.
	MaxTTL string `toml:"max_ttl,omitempty"`
}

// ParseMaxTTL returns 0 if MaxTTL is empty.
func (n *Namespace) ParseMaxTTL() (time.Duration, error) {
	maxTTL, err := time.ParseDuration(cmp.Or(strings.ToLower(strings.TrimSpace(n.MaxTTL)), "0"))
	if err = cmp.Or(err, protocol.ValidateMaxTTL(n.Name, maxTTL)); err != nil {
		return 0, fmt.Errorf("max_ttl: %w", err)
	}
	return maxTTL, nil
}

// The rights that an AccessRule can grant.
const (
	RightRead  = "read"
	RightLock  = "lock"
	RightAdmin = "admin"
)

// Wildcard matches every identity, or every suffix of a namespace's name.
const Wildcard = "*"

// AccessRule grants rights to a client identity.
type AccessRule struct {
	// Identity is the name in a client certificate, or Wildcard.
	Identity string `toml:"identity,omitempty"`
	// Namespaces holds names, and prefixes that end in Wildcard.
	Namespaces []string `toml:"namespaces,omitempty"`
	Rights     []string `toml:"rights,omitempty"`
}

// IdentityLimits bounds an identity's use of one gateway. 0 selects the default.
type IdentityLimits struct {
	// Identity is the name in a client certificate, or Wildcard.
	Identity             string `toml:"identity,omitempty"`
	MaxConnections       int    `toml:"max_connections,omitempty"`
	MaxRequestsPerSecond int    `toml:"max_requests_per_second,omitempty"`
	MaxWatches           int    `toml:"max_watches,omitempty"`
}

// FindNode returns the node called name, or nil.
func (c *Config) FindNode(name string) *Node {
	index := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return nil
	}
	return &c.Nodes[index]
}

// SelectNodes returns the names of the nodes that match, in file order.
func (c *Config) SelectNodes(matches func(*Node) bool) []string {
	var names []string
	for i := range c.Nodes {
		if matches(&c.Nodes[i]) {
			names = append(names, c.Nodes[i].Name)
		}
	}
	return names
}

// ListReplicas returns the names of the replicas of group, in file order.
func (c *Config) ListReplicas(group string) []string {
	return c.SelectNodes(func(node *Node) bool { return node.HostsGroup(group) })
}

// ListVoters returns the names of the voters and witnesses, in file order.
func (c *Config) ListVoters() []string {
	return c.SelectNodes(func(node *Node) bool { return node.Voter })
}
