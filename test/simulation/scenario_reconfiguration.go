package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// directedReconfigurations change configuration files and partitions during a global recovery.
var directedReconfigurations = []Scenario{
	{"reload-after-rollback", (*simulation).runReloadAfterRollback},
	{"reload-during-fence", (*simulation).runReloadDuringFence},
	{"reply-from-serving-member", (*simulation).runReplyFromServingMember},
	{"restored-founders-after-healing", (*simulation).runRestoredFoundersAfterHealing},
	{"backup-with-stopped-replica", (*simulation).runBackupWithStoppedReplica},
}

func (s *simulation) buildConfigWithout(names ...string) *config.Config {
	edited := *s.config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(n config.Node) bool { return slices.Contains(names, n.Name) })
	return &edited
}

// runReloadAfterRollback deletes a destroyed replica from the voters' configuration.
func (s *simulation) runReloadAfterRollback() {
	s.startThreeGroupScript()
	image := s.saveClusterImage()
	s.removeMembers(s.groups[1], s.groups[1].nodes[2:])
	s.runFor(2 * scriptDuration)
	s.groups[0].nodes[2].destroy()
	s.rebootNodes(s.groups[0].nodes[:2]...)
	s.rollBackDisks(s.global.nodes, image, true)
	s.runFor(s.getRecoveryTime())
	if !s.directory.Recovery.GetRolledBack() {
		s.failCheck(checkLiveness, "Recovery is %v while a2 is destroyed, expected RolledBack", s.directory.Recovery)
	}
	for _, n := range s.global.nodes {
		n.config = s.buildConfigWithout("a2")
	}
	s.waitForCondition("the global log recovers", func() bool { return s.directory.Recovery == nil })
	s.holdLock("b", scriptDuration)
}

// restoreFoundersBehindPartition grows group a from three replicas to five. Three of them serve behind
// a partition, and every other node is restored to before the growth. The two restored replicas also
// have their earlier configuration.
func (s *simulation) restoreFoundersBehindPartition() (running, others []*node, cuts []*rule) {
	s.configureScript(5, 1, 1)
	s.policies, s.needsWallClocks = []string{"pinned"}, true
	s.startScript()
	g, founding := s.groups[0], s.buildConfigWithout("a3", "a4")
	s.removeMembers(g, g.nodes[3:])
	s.runFor(scriptDuration)
	image := s.saveClusterImage()
	for _, n := range g.nodes[3:] {
		s.addMember(g, n)
		s.waitForCondition("the new member votes", func() bool { return g.isVoting(n) })
	}
	s.transferLeadership(g, g.nodes[3])
	s.runFor(4 * scriptDuration)
	s.holdLock("a", scriptDuration)
	running = slices.Concat(g.nodes[2:], s.listGateways("a"))
	others = slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(running, n) })
	cuts = s.separateNodes(newNodeSet(running...), newNodeSet(others...), allKinds)
	s.rollBackDisks(others, image, true)
	g.nodes[0].config, g.nodes[1].config = founding, founding
	s.runFor(s.getRecoveryTime())
	return running, others, cuts
}

// runRestoredFoundersAfterHealing reconnects a2. The time until then must not count toward the wait.
func (s *simulation) runRestoredFoundersAfterHealing() {
	running, others, cuts := s.restoreFoundersBehindPartition()
	s.removeRules(cuts...)
	s.separateNodes(newNodeSet(running[1:]...), newNodeSet(others...), allKinds)
	s.addRemoteContendersFor(4 * scriptDuration)
	s.runFor(s.getRecoveryTime())
	s.addRemoteContendersFor(2 * scriptDuration)
}

// runReloadDuringFence destroys a3 and a4, and deletes them from the voters' configuration.
func (s *simulation) runReloadDuringFence() {
	s.restoreFoundersBehindPartition()
	for _, n := range s.groups[0].nodes[3:] {
		n.destroy()
	}
	for _, n := range s.global.nodes {
		n.config = s.buildConfigWithout("a3", "a4")
	}
	s.addRemoteContendersFor(4 * scriptDuration)
	s.waitForCondition("the global log recovers", func() bool { return s.directory.Recovery == nil })
}

// runReplyFromServingMember gives a0 and a1 the current configuration, and reconnects only a4.
func (s *simulation) runReplyFromServingMember() {
	running, others, cuts := s.restoreFoundersBehindPartition()
	g := s.groups[0]
	g.nodes[0].config, g.nodes[1].config = s.config, s.config
	s.removeRules(cuts...)
	s.separateNodes(newNodeSet(running...)&^newNodeSet(g.nodes[4]), newNodeSet(others...), allKinds)
	s.runFor(s.getRecoveryTime())
	s.addRemoteContendersFor(2 * scriptDuration)
}

func (s *simulation) requireNoRollbackFlagFor(duration time.Duration) {
	for endsAt := s.now + duration; s.now < endsAt; s.runFor(time.Second) {
		if s.directory.Recovery.GetRolledBack() {
			s.failCheck(checkLiveness, "Recovery.RolledBack is true, expected false")
		}
	}
}

// runBackupWithStoppedReplica initializes the voters from a backup, and then cuts all power repeatedly.
func (s *simulation) runBackupWithStoppedReplica() {
	s.startThreeGroupScript()
	backup := s.directory
	s.removeMembers(s.groups[1], s.groups[1].nodes[2:])
	s.runFor(2 * scriptDuration)
	s.groups[0].nodes[2].destroy()
	s.reinitializeNodes(s.global.nodes, backup)
	for range 4 {
		s.requireNoRollbackFlagFor(s.random.drawLogDuration(time.Second, 2*s.getRecoveryTime()))
		s.rebootNodes(s.nodes...)
	}
	s.requireNoRollbackFlagFor(s.getRecoveryTime())
	s.holdLock("b", scriptDuration)
}
