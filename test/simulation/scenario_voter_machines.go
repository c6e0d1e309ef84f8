package simulation

// In these scenarios the regional groups vouch for the voters' machines, or must not.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

func init() {
	LongDirected = append(LongDirected, []Scenario{
		{"unattended-voter-reboot", runUnattendedVoterReboot},
		{"voters-beside-silent-group", runVotersBesideSilentGroup},
		{"voters-beside-rebooted-group", runVotersBesideRebootedGroup},
		{"replaced-voter-with-old-disk", func(s *simulation) { s.runReplacedVoter(false) }},
		{"replaced-voter-without-groups", func(s *simulation) { s.runReplacedVoter(true) }},
		{"replaced-voter-with-current-disk", runReplacedVoterWithCurrentDisk},
		{"voter-changes-without-groups", runVoterChangesWithoutGroups},
	}...)
}

// canCommit reports whether one of voters leads a history that has taken effect.
func canCommit(voters ...*node) bool {
	return slices.ContainsFunc(voters, func(n *node) bool {
		r := n.roles[roleVoter]
		return r != nil && r.member.IsLeader() && r.member.IsHistoryProven()
	})
}

// runUnattendedVoterReboot powers two of five voters off, and reboots some of the others. Every group is intact.
//
// Expected: a namespace can move again within 30 s, and its holder keeps the lock.
func runUnattendedVoterReboot(s *simulation) {
	s.configureScript(3, 3, 3)
	s.timing, s.witnessCount, s.livenessTimeout = config.DefaultTiming(), 2, time.Minute
	s.startScript()
	held, logID := s.holdLock("a", probeTTL), s.directory.LogId
	for position, index := range s.random.Perm(len(s.global.nodes)) {
		if n := s.global.nodes[index]; position < 2 {
			n.cutPower(time.Hour)
		} else if position <= 2+int(s.seed%3) {
			s.rebootNodes(n)
		}
	}
	s.requireWithin(maxUnattendedRecoveryTime, "the move", func() {
		s.waitForCondition("the namespace moves", func() bool {
			s.startMove("b")
			s.runFor(time.Second)
			return s.getScriptNamespace().Group == "b"
		})
	})
	s.expectCondition(s.directory.LogId == logID, "the global log keeps its ID")
	s.requireReturnKeepsLock(held)
}

// runVotersBesideSilentGroup powers one of three voters off, and reboots the others while group c is cut off.
//
// Expected: the global group resumes only once that group answers.
func runVotersBesideSilentGroup(s *simulation) {
	s.startPinnedScript(1, 1, 1)
	held, cuts := s.holdLock("a", scriptDuration), s.isolateNodes(newNodeSet(s.groups[2].nodes...))
	s.global.nodes[0].cutPower(time.Hour)
	s.rebootNodes(s.global.nodes[1:]...)
	s.runFor(5 * scriptDuration)
	s.expectCondition(!canCommit(s.global.nodes...), "the voters wait for group c")
	s.removeRules(cuts...)
	s.waitForCondition("the global log continues", func() bool { return canCommit(s.global.nodes...) && s.directory.Recovery == nil })
	s.requireReturnKeepsLock(held)
}

// runVotersBesideRebootedGroup powers one of three voters off, and reboots the others with group c.
//
// Expected: the global group resumes only once that voter returns, because group c may have forgotten a change of machines.
func runVotersBesideRebootedGroup(s *simulation) {
	s.startPinnedScript(1, 1, 1)
	held := s.holdLock("a", scriptDuration)
	s.global.nodes[0].cutPower(time.Hour)
	s.rebootNodes(slices.Concat(s.global.nodes[1:], s.groups[2].nodes)...)
	s.runFor(5 * scriptDuration)
	s.expectCondition(!canCommit(s.global.nodes...), "the voters wait for the third")
	s.requireReturnKeepsLock(held)
}

// expectOneGlobalHistory cuts the first two voters off, and boots old and the third voter, which reach every group.
func (s *simulation) expectOneGlobalHistory(old *node) {
	voters := s.global.nodes
	runningSide := newNodeSet(voters[:2]...)
	s.healNetwork()
	s.isolateNodes(runningSide)
	voters[0].predecessorPeers = ^runningSide
	old.start()
	for range 10 * scriptDuration / exchangeTime {
		s.runFor(exchangeTime)
		if canCommit(voters[:2]...) && canCommit(old, voters[2]) {
			s.failCheck(checkOneLeader, "two histories of the global log can commit")
		}
	}
}

// runReplacedVoter rebuilds a voter on another machine, while no group reaches a voter if areGroupsCutOff. Its first
// machine and another voter then start from earlier images, and the other two voters are behind a partition.
//
// Expected: at most one side can commit.
func (s *simulation) runReplacedVoter(areGroupsCutOff bool) {
	s.startPinnedScript(1, 1, 1)
	s.waitForMachines()
	old, image := s.global.nodes[0], s.saveClusterImage()
	if areGroupsCutOff {
		s.isolateNodes(newNodeSet(s.groups[0].nodes[0], s.groups[1].nodes[0], s.groups[2].nodes[0]))
	}
	old.cutPower(never)
	s.replaceMachine(old, vfs.NewMemory())
	s.runFor(3 * scriptDuration)
	s.expectCondition(s.global.isVoting(s.global.nodes[0]) != areGroupsCutOff, "the new machine votes once a group has applied it")
	s.rollBackDisks([]*node{old, s.global.nodes[2]}, image, true)
	s.expectOneGlobalHistory(old)
}

// runReplacedVoterWithCurrentDisk is runReplacedVoter without images. The third voter has the whole log.
//
// Expected: the same.
func runReplacedVoterWithCurrentDisk(s *simulation) {
	s.startPinnedScript(1, 1, 1)
	old := s.replaceMachines(s.global.nodes[0])[0]
	old.recordDiscardedHistory()
	s.rebootNodes(s.global.nodes[2])
	s.expectOneGlobalHistory(old)
}

// runVoterChangesWithoutGroups adds a voter and removes another while no group reaches a voter.
//
// Expected: the second change waits until a group has applied the first.
func runVoterChangesWithoutGroups(s *simulation) {
	s.configureScript(1, 1, 1)
	s.policies, s.hasSpares = []string{"pinned"}, true
	s.startScript()
	s.waitForMachines()
	cuts := s.isolateNodes(newNodeSet(slices.Concat(s.groups[0].nodes, s.groups[1].nodes, s.groups[2].nodes)...))
	s.addVotingMember(s.global, s.global.getSpare())
	removed := s.global.nodes[0]
	isVoter := func() bool {
		leader := s.global.findLeader()
		return leader == nil || slices.Contains(leader.member.ListVoters(), removed.Name)
	}
	s.removeMembers(s.global, []*node{removed})
	s.runFor(3 * scriptDuration)
	s.expectCondition(isVoter(), "%s votes until a group has applied the addition", removed)
	s.removeRules(cuts...)
	s.waitForCondition("the voter is removed", func() bool { return !isVoter() })
}
