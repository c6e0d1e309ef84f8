package simulation

// In these scenarios the regional groups vouch for the voters' machines, or must not.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
		{"first-machines-of-all-voters", func(s *simulation) { s.runFirstMachinesOfVoters(false) }},
		{"first-machines-beside-outdated-group", func(s *simulation) { s.runFirstMachinesOfVoters(true) }},
		{"first-replicas-in-global-recovery", func(s *simulation) { s.runFirstMachinesOfReplicas(false) }},
		{"first-replicas-beside-old-voters", func(s *simulation) { s.runFirstMachinesOfReplicas(true) }},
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
	s.timing, s.witnessCount, s.livenessTimeout, s.hasUniqueIDs = config.DefaultTiming(), 2, time.Minute, true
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
		// A leader without a majority takes up to two election timeouts to step down, and a joining voter gives it none.
		if canCommit(voters[:2]...) && voters[0].roles[roleVoter].member.GetActivationID() != 0 && canCommit(old, voters[2]) {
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

// runFirstMachinesOfVoters rebuilds two of three voters on other machines, which then run behind a partition. The
// three first machines start from earlier images, and reach every group. With hasOutdatedGroup, group c has missed
// the rebuilds, and reaches the first machines before the other groups do.
//
// Expected: the first machines start a new log only once the others are attested as stopped.
func (s *simulation) runFirstMachinesOfVoters(hasOutdatedGroup bool) {
	s.isUnattended = true
	s.startPinnedScript(1, 1, 1)
	s.waitForMachines()
	image, logID, firstMachines := s.saveClusterImage(), s.directory.LogId, slices.Clone(s.global.nodes)
	s.startMove("b") // Every group applies entries that the images lack.
	s.waitForOwner("b")
	s.runFor(time.Second)
	var cuts []*rule
	if hasOutdatedGroup {
		cuts = s.isolateNodes(newNodeSet(s.groups[2].nodes...))
	}
	for _, old := range firstMachines[:2] {
		old.cutPower(never)
		s.rebuildMachine(old, vfs.NewMemory())
		s.runFor(scriptDuration)
	}
	successors := slices.Clone(s.global.nodes[:2])
	s.isolateNodes(newNodeSet(successors...))
	for _, n := range successors {
		n.predecessorPeers = ^newNodeSet(successors...)
	}
	firstMachines[2].kill(never)
	s.removeRules(cuts...)
	if cuts = nil; hasOutdatedGroup {
		cuts = s.isolateNodes(newNodeSet(slices.Concat(s.groups[0].nodes, s.groups[1].nodes)...))
	}
	s.rollBackDisks(firstMachines, image, true)
	for _, n := range firstMachines {
		n.start()
	}
	hasNewLog := func() bool {
		return slices.ContainsFunc(firstMachines, func(n *node) bool {
			return n.roles[roleVoter] != nil && n.roles[roleVoter].voter.Directory().GetLogId() != logID
		})
	}
	s.runFor(2 * scriptDuration)
	s.removeRules(cuts...)
	s.runFor(2 * scriptDuration)
	if hasNewLog() {
		s.failCheck(checkOneLeader, "the first machines have started a new log beside their successors")
	}
	for _, n := range successors {
		n.cutPower(never)
	}
	attestation := &meridianv1.AttestStopped{Nodes: []string{successors[0].Name, successors[1].Name}}
	for _, n := range firstMachines {
		s.sendAdminRequest(&meridianv1.AdminRequest{
			Node: n.Name, Role: roleVoter, Action: &meridianv1.AdminRequest_AttestStopped{AttestStopped: attestation},
		})
	}
	s.waitForCondition("the first machines start a new log", hasNewLog)
}

// runFirstMachinesOfReplicas rebuilds two of the owner's three replicas on other machines, which then serve behind a
// partition. The three first machines start from earlier images, and the voters lose power. With hasOldVoters, those
// return to the images too, so that only the other groups have the record.
//
// Expected: no two holders.
func (s *simulation) runFirstMachinesOfReplicas(hasOldVoters bool) {
	s.isUnattended = true
	s.startPinnedScript(3, 1, 1)
	s.waitForMachines()
	g, image := s.groups[0], s.saveClusterImage()
	firstMachines := slices.Clone(g.nodes)
	for _, old := range firstMachines[:2] {
		old.cutPower(never)
		s.rebuildMachine(old, vfs.NewMemory())
		s.runFor(scriptDuration)
	}
	s.transferLeadership(g, g.nodes[0])
	s.runFor(time.Second)
	s.serveBehindPartition(g.nodes[:2]...)
	held := s.holdLock("a", scriptDuration)
	if s.rollBackDisks(firstMachines, image, true); hasOldVoters {
		s.rollBackDisks(s.global.nodes, image, true)
	} else {
		s.rebootNodes(s.global.nodes...)
	}
	for _, n := range firstMachines {
		n.start()
	}
	s.requestLock("b", scriptDuration, func(*grant) {})
	s.runFor(time.Minute)
	s.requireHeld(held)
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
