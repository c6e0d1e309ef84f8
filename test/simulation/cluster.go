package simulation

import (
	"path"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional"
)

const (
	roleGateway = meridianv1.Role_ROLE_GATEWAY
	roleReplica = meridianv1.Role_ROLE_REPLICA
	roleVoter   = meridianv1.Role_ROLE_VOTER
	// A slot is the index of an actor in its node: its role, or a higher value for the replica of an additional group.
	slotCount = int(roleVoter) + 3
)

// group is a consensus group of either tier.
type group struct {
	name           string
	role           meridianv1.Role
	slot           int
	storeDirectory string
	// nodes has founderCount founding members, and then the spare, if any.
	nodes        []*node
	founderCount int
	// replacedNode is the founding member that the operator removes, or nil.
	replacedNode *node
	groupHistory
}

// startCluster returns once the new global log has assigned the namespaces.
func (s *simulation) startCluster() {
	s.startBootstrap()
	s.waitForCondition("the new global log finishes its first round", s.isGlobalLogRecovered)
}

func (s *simulation) isGlobalLogRecovered() bool {
	return s.directory != nil && s.directory.Recovery == nil
}

// startBootstrap formats and starts the nodes that s.parameters describes.
func (s *simulation) startBootstrap() {
	s.tracef("parameters: %+v", s.parameters)
	founders := s.buildConfig()
	s.config = s.buildConfig()
	if s.hasSpares {
		addSpareNodes(s.config)
	}
	s.addSpareGroup(s.config)
	s.requireNoError(s.config.Validate())
	for i := range s.config.Nodes {
		n := &node{Node: &s.config.Nodes[i], simulation: s, config: s.config, index: i, disk: vfs.NewMemory()}
		n.clock = s.newClock(true, n.isRemoteAcceptor())
		s.nodes, s.nodesByName[n.Name] = append(s.nodes, n), n
		if i < len(founders.Nodes) && n.Voter {
			s.requireNoError(n.initializeVoter(founders, nil, false))
		}
		if i < len(founders.Nodes) && n.Group != "" {
			s.requireNoError(regional.Initialize(n.disk, founders, &founders.Nodes[i]))
		}
		if n.Group == spareGroupName {
			s.requireNoError(regional.Initialize(n.disk, s.config, n.Node))
		}
	}
	for i, size := range s.groupSizes {
		s.addGroup(formatRegion(i), roleReplica, "regional", s.config.ListReplicas(formatRegion(i)), size)
	}
	for _, n := range s.nodes {
		for _, name := range n.ListGroups() {
			if replicas := s.config.ListReplicas(name); s.findGroup(name) == nil {
				s.addGroup(name, roleReplica, path.Base(regional.GetStoreDirectory(n.Node, name)), replicas, len(replicas))
			}
		}
	}
	s.global = s.addGroup(config.GlobalGroup, roleVoter, "global", s.config.ListVoters(), len(founders.ListVoters()))
	s.connectNodes()
	s.setWallClocks()
	for _, n := range s.nodes {
		n.saveDiskImage()
		n.start()
	}
	s.operator = s.newClient("operator", s.selectNodes((*node).IsGateway))
}

func (s *simulation) addGroup(name string, kind meridianv1.Role, subdirectory string, nodeNames []string, founderCount int) *group {
	g := &group{name: name, role: kind, storeDirectory: dataDirectory + "/" + subdirectory, founderCount: founderCount, groupHistory: newGroupHistory()}
	g.slot = int(kind)
	if index := slices.Index(s.nodesByName[nodeNames[0]].AdditionalGroups, name); index >= 0 {
		g.slot = int(roleVoter) + 1 + index
	}
	for _, nodeName := range nodeNames {
		n := s.nodesByName[nodeName]
		g.nodes, n.groups = append(g.nodes, n), append(n.groups, g)
	}
	s.groups = append(s.groups, g)
	return g
}

func (s *simulation) selectNodes(matches func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !matches(n) })
}

func (s *simulation) listRegionNodes(region string) []*node {
	return s.selectNodes(func(n *node) bool { return n.Region == region })
}

func (s *simulation) listGateways(region string) []*node {
	return s.selectNodes(func(n *node) bool { return n.Region == region && n.IsGateway() })
}

// iterateRoles yields the members of g that are running.
func (g *group) iterateRoles(yield func(*role) bool) {
	for _, n := range g.nodes {
		if r := n.roles[g.slot]; r != nil && r.member != nil && !yield(r) {
			return
		}
	}
}

// findLeader returns the running leader with the highest term, or nil.
func (g *group) findLeader() (leader *role) {
	for r := range g.iterateRoles {
		if r.member.IsLeader() && (leader == nil || r.member.Term() > leader.member.Term()) {
			leader = r
		}
	}
	return leader
}

func (g *group) hasMajority(matches func(*node) bool) bool {
	count := 0
	for _, n := range g.nodes {
		if matches(n) {
			count++
		}
	}
	return 2*count > len(g.nodes)
}

func (s *simulation) drawMajority(g *group) (majority []*node) {
	for _, index := range s.random.Perm(len(g.nodes))[:len(g.nodes)/2+1] {
		majority = append(majority, g.nodes[index])
	}
	return majority
}

func (g *group) getSpare() *node { return g.nodes[g.founderCount] }

func (g *group) isDestroyed() bool {
	return !slices.ContainsFunc(g.nodes, func(n *node) bool { return !n.isDestroyed })
}

// isMember reports whether the newest applied membership lists n.
func (g *group) isMember(n *node) bool { return slices.Contains(g.membership.GetNodes(), n.Name) }

// isVoting reports whether both n and the leader regard n as a voting member.
func (g *group) isVoting(n *node) bool {
	leader, r := g.findLeader(), n.roles[g.slot]
	if leader == nil || r == nil {
		return false
	}
	status := r.member.GetStatus()
	return (r == leader || status.State == "follower") && status.Leader == leader.node.Name &&
		slices.Contains(leader.member.GetStatus().Voters, n.Name)
}
