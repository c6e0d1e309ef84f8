package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

// GlobalGroup is the name of the global group, which no regional group may use.
const GlobalGroup = "global"

// DevelopmentCluster is the name of a cluster that `meridian dev` runs on one machine.
const DevelopmentCluster = "dev"

// maxGroupsPerNode bounds the replicas of a node, each of which has its own thread, log and timers.
const maxGroupsPerNode = 64

func (c *Config) validateNodes() error {
	byName, byPeerAddress, byGroup := map[string]*Node{}, map[string]*Node{}, map[string]*Node{}
	for i := range c.Nodes {
		node := &c.Nodes[i]
		address := strings.ToLower(node.PeerAddress)
		err := cmp.Or(node.validateNames(), node.validateRoles(), node.validateAddresses(), node.validateRegion(byGroup))
		switch {
		case err != nil:
		case byName[node.Name] != nil:
			err = errors.New("name is used by an earlier node")
		case byPeerAddress[address] != nil:
			err = fmt.Errorf("peer_address (%q) is also that of node %q", node.PeerAddress, byPeerAddress[address].Name)
		}
		if err != nil {
			return wrapTableError("node", i, node.Name, err)
		}
		byName[node.Name], byPeerAddress[address] = node, node
		for _, group := range node.ListGroups() {
			byGroup[group] = node
		}
	}
	if len(c.ListVoters()) == 0 {
		return errors.New("at least one [[node]] must set voter = true")
	}
	if len(c.SelectNodes(func(node *Node) bool { return node.Voter && !node.Witness })) == 0 {
		return errors.New("at least one voter must not be a witness")
	}
	if len(byGroup) == 0 {
		return errors.New("at least one [[node]] must set group")
	}
	return nil
}

func (n *Node) validateNames() error {
	if err := cmp.Or(validateName("name", n.Name), pki.ValidateName(n.Name), validateName("region", n.Region)); err != nil {
		return err
	}
	groups := n.ListGroups()
	if len(groups) > maxGroupsPerNode {
		return fmt.Errorf("the number of groups in group and additional_groups (%d) must not exceed %d", len(groups), maxGroupsPerNode)
	}
	for i, group := range groups {
		key := "additional_groups"
		if i == 0 && n.Group != "" {
			key = "group"
		}
		switch err := validateName(key, group); {
		case group == "":
			return errors.New("additional_groups must not contain an empty name")
		case err != nil:
			return err
		case group == GlobalGroup:
			return fmt.Errorf("%s (%q) is reserved; voter = true joins the global group", key, group)
		case slices.Contains(groups[:i], group):
			return fmt.Errorf("group %q is listed twice in group and additional_groups", group)
		}
	}
	return nil
}

// validateRegion compares the node with byGroup, which has an earlier replica of each group.
func (n *Node) validateRegion(byGroup map[string]*Node) error {
	for _, group := range n.ListGroups() {
		if replica := byGroup[group]; replica != nil && replica.Region != n.Region {
			return fmt.Errorf("region (%q) must be %q, like that of node %q: group %q must be in one region", n.Region, replica.Region, replica.Name, group)
		}
	}
	return nil
}

func (n *Node) validateRoles() error {
	switch {
	case n.Witness && (n.IsReplica() || n.IsGateway()):
		return errors.New("a witness must not set group or client_address")
	case n.Witness && !n.Voter:
		return errors.New("a witness must be a voter")
	case !n.IsReplica() && !n.Voter && !n.IsGateway():
		return errors.New("at least one of group, voter, witness and client_address must be set")
	case n.DataDirectory == "":
		return errors.New("data_directory must be set, also for a separate gateway, which writes its audit log there")
	}
	return nil
}

func (n *Node) validateAddresses() error {
	if n.PeerAddress == "" {
		return errors.New("peer_address must be set")
	}
	peer, err := parseEndpoint("peer_address", n.PeerAddress)
	if err != nil {
		return err
	}
	if peer.host == "" {
		return fmt.Errorf("peer_address (%q) must have a host that other nodes can reach; peer_listen_address may be a wildcard", n.PeerAddress)
	}
	var listeners []endpoint
	for _, field := range []struct{ key, address string }{
		{"peer_listen_address", cmp.Or(n.PeerListenAddress, n.PeerAddress)},
		{"client_address", n.ClientAddress},
		{"http_address", n.HTTPAddress},
	} {
		if field.address == "" {
			continue
		}
		listener, err := parseEndpoint(field.key, field.address)
		if err != nil {
			return err
		}
		for _, other := range listeners {
			if listener.port == other.port && (listener.host == other.host || listener.host == "" || other.host == "") {
				return fmt.Errorf("%s (%q) must not use the port of another listener of the node", field.key, field.address)
			}
		}
		listeners = append(listeners, listener)
	}
	return nil
}

// ListHosts returns the hosts in the node's addresses, other than wildcards. It
// may repeat a host.
func (n *Node) ListHosts() []string {
	var hosts []string
	for _, address := range []string{n.PeerAddress, n.PeerListenAddress, n.ClientAddress, n.HTTPAddress} {
		if parsed, err := parseEndpoint("address", address); err == nil && parsed.host != "" {
			hosts = append(hosts, parsed.host)
		}
	}
	return hosts
}

// endpoint is a parsed address. host is empty for a wildcard.
type endpoint struct {
	host string
	port uint64
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{0,253}$`)

func parseEndpoint(key, address string) (endpoint, error) {
	host, portText, err := net.SplitHostPort(address)
	ip, ipErr := netip.ParseAddr(host)
	if err != nil || (ipErr != nil && !hostNamePattern.MatchString(host)) {
		return endpoint{}, fmt.Errorf("%s (%.80q) must have the form HOST:PORT", key, address)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return endpoint{}, fmt.Errorf("%s (%.80q) must have a port from 1 to 65535", key, address)
	}
	if ip.IsUnspecified() {
		host = ""
	}
	return endpoint{host: host, port: port}, nil
}
