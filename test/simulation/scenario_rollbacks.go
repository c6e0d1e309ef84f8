package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

var directedRollbacks = []Scenario{
	{"second-group-rollback", (*simulation).runSecondGroupRollback},
	{"second-cluster-rollback", (*simulation).runSecondClusterRollback},
	{"restored-founder", (*simulation).runRestoredFounder},
	{"restored-founder-and-config", (*simulation).runRestoredFounderAndConfig},
}

// rebootNodes cuts the power of nodes briefly. Their disks stay intact.
func (s *simulation) rebootNodes(nodes ...*node) {
	for _, n := range nodes {
		n.cutPower(s.now + 2*exchangeTime)
	}
}

// runSecondGroupRollback restores a group from an older image, and then from a newer
// one, whose terms exceed those of the markers.
func (s *simulation) runSecondGroupRollback() {
	s.configureScript(3, 1, 1)
	s.startScript()
	g, olderImage := s.groups[0], s.saveClusterImage()
	for range 2 {
		s.rebootNodes(g.nodes...)
		s.runFor(3 * scriptDuration)
	}
	s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, Region: "a"})
	s.runFor(scriptDuration)
	s.waitForOwner("a")
	newerImage := s.saveClusterImage()
	s.holdLock("a", scriptDuration)
	s.rollBackDisks(g.nodes, olderImage, false)
	s.runFor(2 * time.Second)
	s.rollBackDisks(g.nodes, newerImage, false)
	s.holdLock("a", scriptDuration)
}

// runSecondClusterRollback does the same to every node, with a complete recovery in between.
func (s *simulation) runSecondClusterRollback() {
	s.configureScript(3, 1, 1)
	s.needsWallClocks = true
	s.startScript()
	olderImage := s.saveClusterImage()
	for range 2 {
		s.rebootNodes(s.nodes...)
		s.runFor(scriptDuration)
	}
	s.waitUntil(s.checkLocksFree)
	newerImage := s.saveClusterImage()
	s.rollBackDisks(s.nodes, olderImage, false)
	s.holdLock("a", scriptDuration)
	s.rollBackDisks(s.nodes, newerImage, false)
	s.holdLock("a", scriptDuration)
}

// growFromOneReplica reduces group a to one replica, and adds two. It returns the
// founder's configuration, and an image from before the growth.
func (s *simulation) growFromOneReplica() (*config.Config, clusterImage) {
	s.configureScript(3, 1, 1)
	s.policies = []string{drawItem(s.random, "any-peer", "pinned")}
	s.startScript()
	g, founding := s.groups[0], *s.config
	founding.Nodes = slices.DeleteFunc(slices.Clone(founding.Nodes), func(n config.Node) bool { return n.Name == "a1" || n.Name == "a2" })
	for _, n := range g.nodes[1:] {
		s.waitForCondition("the member is removed", func() bool {
			s.removeMember(g, n)
			s.runFor(time.Second)
			return !g.isMember(n)
		})
	}
	s.runFor(scriptDuration)
	image := s.saveClusterImage()
	for _, n := range g.nodes[1:] {
		s.addMember(g, n)
		s.waitForCondition("the new member votes", func() bool { return g.isVoting(n) })
	}
	s.transferLeadership(g, g.nodes[1])
	s.runFor(4 * scriptDuration)
	return &founding, image
}

// restoreIsolatedFounder restores the founder of group a, and separates it from the other
// replicas and their gateway.
func (s *simulation) restoreIsolatedFounder(image clusterImage) (cuts []*rule) {
	g := s.groups[0]
	s.rollBackDisks(g.nodes[:1], image, true)
	return s.separateNodes(newNodeSet(g.nodes[0]), newNodeSet(slices.Concat(g.nodes[1:], s.listGateways("a"))...), allKinds)
}

func (s *simulation) addContendersFor(region string, duration time.Duration) {
	for endsAt := s.now + duration; s.now < endsAt; s.runFor(10 * exchangeTime) {
		s.addContender(region)
	}
}

// runRestoredFounder restores a disk on which the founder is the only member. It must
// wait for the others, and catch up.
func (s *simulation) runRestoredFounder() {
	_, image := s.growFromOneReplica()
	held := s.holdLock("a", scriptDuration)
	cuts := s.restoreIsolatedFounder(image)
	s.addContendersFor("b", 3*scriptDuration)
	s.removeRules(cuts...)
	s.waitUntil(s.checkMembersVote)
	s.runFor(2 * scriptDuration)
	s.requireHeld(held)
}

// runRestoredFounderAndConfig also restores the founder's configuration file, so it elects
// itself. The running replicas reach no voter and receive no directory, and region b reaches only the founder.
func (s *simulation) runRestoredFounderAndConfig() {
	founding, image := s.growFromOneReplica()
	g, held := s.groups[0], s.holdLock("a", scriptDuration)
	tableID := s.getScriptNamespace().TableId
	s.restoreIsolatedFounder(image)
	g.nodes[0].config = founding
	s.dropMessages(allNodes, newNodeSet(g.nodes[1:]...), kindDirectory)
	s.separateNodes(newNodeSet(s.global.nodes...), newNodeSet(g.nodes[1:]...), allKinds)
	s.separateNodes(newNodeSet(s.listGateways("b")...), newNodeSet(g.nodes[1:]...), allKinds)
	obsoleteView := s.dropMessages(allNodes, newNodeSet(g.nodes[0]), allKinds)
	s.runFor(2 * scriptDuration)
	s.removeRules(obsoleteView)
	s.addContendersFor("b", 4*scriptDuration)
	s.requireHeld(held)
	if s.getScriptNamespace().TableId != tableID {
		s.failCheck(checkHandover, "the table of %s was dropped during %s", scriptNamespace, held)
	}
}
