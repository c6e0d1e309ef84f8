package simulation

// These scenarios concern recovery by the recorded machines (docs/design/recovery.md). No operator acts unless one says so.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// maxUnattendedRecoveryTime is the promise for the default timing.
const maxUnattendedRecoveryTime = 30 * time.Second

func init() {
	LongDirected = append(LongDirected, []Scenario{
		{"unattended-reboot", func(s *simulation) { s.runUnattendedRecovery(1, false) }},
		{"unattended-power-failure", func(s *simulation) { s.runUnattendedRecovery(2, false) }},
		{"unattended-rollback", func(s *simulation) { s.runUnattendedRecovery(2, true) }},
		{"takeover-after-unattended-recovery", runTakeoverAfterUnattendedRecovery},
		{"acceptors-after-unattended-recovery", runAcceptorsAfterUnattendedRecovery},
		{"power-failure-during-rejoin", runPowerFailureDuringRejoin},
		{"rejoin-without-voters", runRejoinWithoutVoters},
		{"change-of-hardware-ids", runChangeOfHardwareIDs},
		{"move-without-voters", runMoveWithoutVoters},
		{"replaced-machines-with-old-disks", runReplacedMachinesWithOldDisks},
		{"replaced-machine-in-new-history", func(s *simulation) { s.runReplacedMachineInNewHistory(false) }},
		{"replaced-machine-in-new-majority", func(s *simulation) { s.runReplacedMachineInNewHistory(true) }},
		{"attested-copies", runAttestedCopies},
		{"originals-beside-attested-copies", runOriginalsBesideAttestedCopies},
		{"rebuild-with-one-hardware-id", runRebuildWithOneHardwareID},
		{"old-markers-beside-survivor", runOldMarkersBesideSurvivor},
		{"reboot-after-restored-peer", runRebootAfterRestoredPeer},
		{"return-of-abandoned-peer", runReturnOfAbandonedPeer},
	}...)
}

func (r *role) getNodeStatus() *meridianv1.NodeStatus {
	if r.voter != nil {
		return r.voter.GetStatus()
	}
	return r.replica.GetStatus()
}

// getRecord returns the directory's record of the voters of g.
func (s *simulation) getRecord(g *group) *meridianv1.GroupMembers {
	if g == s.global {
		return s.directory.GetVoterMembers()
	}
	return directory.FindGroup(s.directory, g.name).GetMembers()
}

// waitForMachines returns once the directory has the machine of each running voter of either tier.
func (s *simulation) waitForMachines() {
	s.waitForCondition("the directory records every machine", func() bool {
		return !slices.ContainsFunc(s.groups, func(g *group) bool {
			return (g == s.global || directory.FindGroup(s.directory, g.name) != nil) && slices.ContainsFunc(g.nodes, func(n *node) bool {
				entry := machines.Find(s.getRecord(g), n.Name)
				return n.isRunning && g.isMember(n) && (entry.GetIsPending() || entry.GetId() != machines.HashHardwareID(n.disk.HardwareIDs[0]))
			})
		})
	})
	s.runFor(time.Second) // The members learn that they are committed.
}

// requireWithin fails the run if step takes longer than limit on the slowest clock.
func (s *simulation) requireWithin(limit time.Duration, description string, step func()) {
	startedAt := s.now
	step()
	if elapsed := s.now - startedAt; elapsed > s.timing.MaxClockDrift.AddMargin(limit) {
		s.failCheck(checkLiveness, "%s took %s, expected at most %s", description, elapsed, limit)
	}
}

// runUnattendedRecovery powers one of three replicas off, and reboots or rolls back count of the others.
//
// Expected: the pinned namespace grants again within 30 s, and the return of the third costs no lock.
func (s *simulation) runUnattendedRecovery(count int, isRolledBack bool) {
	s.configureScript(3, 1, 1)
	s.timing, s.policies, s.livenessTimeout = config.DefaultTiming(), []string{"pinned"}, time.Minute
	s.startScript()
	g, order, image := s.groups[0], s.random.Perm(3), s.saveClusterImage()
	s.holdLock("a", s.timing.DelegationDuration)
	g.nodes[order[0]].cutPower(time.Hour)
	s.runFor(3 * time.Second)
	for _, index := range order[1 : 1+count] {
		if s.rebootNodes(g.nodes[index]); isRolledBack {
			s.rollBackDisks(g.nodes[index:index+1], image, true)
		}
	}
	var held *grant
	s.requireWithin(maxUnattendedRecoveryTime, "the next grant", func() { held = s.holdLock("a", scriptDuration) })
	s.requireReturnKeepsLock(held)
}

// runTakeoverAfterUnattendedRecovery cuts off the owner just as region b loses power. One of b's machines stays down.
//
// Expected: region b confirms the expiry, so another region grants the lock within 30 s.
func runTakeoverAfterUnattendedRecovery(s *simulation) {
	s.configureScript(3, 3, 3)
	s.timing, s.witnessCount, s.livenessTimeout, s.hasUniqueIDs = config.DefaultTiming(), 2, time.Minute, true
	s.startScript()
	s.holdLock("a", s.timing.DelegationDuration)
	s.isolateNodes(s.selectRegion("a"))
	s.groups[1].nodes[0].cutPower(time.Hour)
	s.rebootNodes(s.groups[1].nodes[1:]...)
	s.requireWithin(maxUnattendedRecoveryTime, "the takeover", func() { s.holdLock("c", scriptDuration) })
	s.finishScript()
}

// runAcceptorsAfterUnattendedRecovery leaves region b as the owner's only peer. One of its replicas is down, and the others reboot.
//
// Expected: the holder keeps the lock.
func runAcceptorsAfterUnattendedRecovery(s *simulation) {
	s.configureScript(1, 3, 1)
	s.timing = config.DefaultTiming()
	s.startScript()
	held := s.holdLock("a", s.timing.DelegationDuration)
	s.groups[2].nodes[0].cutPower(time.Hour)
	s.groups[1].nodes[0].cutPower(time.Hour)
	s.rebootNodes(s.groups[1].nodes[1:]...)
	s.runFor(3 * s.timing.DelegationDuration)
	s.requireHeld(held)
}

// runPowerFailureDuringRejoin reboots the owner's machines after its group has committed the rejoin of a rebooted
// member, and before that member has the entry. Depending on the seed, two other machines stay down, or the voters reboot too.
//
// Expected: the group grants again.
func runPowerFailureDuringRejoin(s *simulation) {
	s.startPinnedScript(5, 1, 1)
	g := s.groups[0]
	_, followers := s.splitMembers(g)
	initialIndex, rebooted := g.membership.Index, followers[0]
	followers[1].kill(s.now + scriptDuration) // Without its reply, the rebooted member must rejoin.
	delayedEntries := s.dropMessages(allNodes, newNodeSet(rebooted), logKinds)
	rebooted.cutPower(s.now)
	s.waitForCondition("the group commits the rejoin", func() bool { return g.membership.Index > initialIndex })
	switch s.seed % 3 {
	case 1:
		followers[2].cutPower(time.Hour)
		followers[3].cutPower(time.Hour)
	case 2:
		s.rebootNodes(s.nodes...)
	}
	s.rebootNodes(g.nodes...)
	s.removeRules(delayedEntries)
	s.requireReturnKeepsLock(s.holdLock("b", scriptDuration))
}

// runRejoinWithoutVoters empties the disk of one of five replicas while another and every voter are down.
//
// Expected: it rejoins, so the holder keeps the lock when a third replica stops.
func runRejoinWithoutVoters(s *simulation) {
	s.startPinnedScript(5, 1, 1)
	g, held := s.groups[0], s.holdLock("a", scriptDuration)
	s.transferLeadership(g, g.nodes[4])
	s.runFor(time.Second)
	for _, n := range append(slices.Clone(s.global.nodes), g.nodes[0]) {
		n.cutPower(time.Hour)
	}
	s.rebootNodes(g.nodes[1])
	g.nodes[1].emptyDataDirectory()
	s.runFor(3 * scriptDuration)
	g.nodes[2].cutPower(time.Hour)
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
}

// runChangeOfHardwareIDs restarts every process with another hardware ID while no voter is reachable. After the
// voters' return, the group loses power, and one machine stays down.
//
// Expected: the holder keeps the lock through the restarts, and the group recovers by the new IDs.
func runChangeOfHardwareIDs(s *simulation) {
	s.configureScript(3, 1, 1)
	s.timing, s.policies = config.DefaultTiming(), []string{"pinned"}
	s.startScript()
	g, held := s.groups[0], s.holdLock("a", probeTTL)
	cuts := s.separateNodes(newNodeSet(s.global.nodes...), newNodeSet(g.nodes...), allKinds)
	s.assignHardwareIDs()
	s.runFor(probeTTL)
	s.removeRules(cuts...)
	s.waitForMachines()
	s.requireHeld(held)
	g.nodes[0].cutPower(time.Hour)
	s.rebootNodes(g.nodes...)
	s.holdLock("b", scriptDuration)
}

// serveBehindPartition isolates serving and the gateways of region a, which the predecessors of serving do not reach.
func (s *simulation) serveBehindPartition(serving ...*node) {
	servingSide := newNodeSet(slices.Concat(serving, s.listGateways("a"))...)
	s.isolateNodes(servingSide)
	for _, n := range serving {
		if n.predecessor != nil {
			n.predecessorPeers = ^servingSide
		}
	}
}

// runMoveWithoutVoters rebuilds a0 on another machine while group a reaches no voter. The old a0 and a2, from
// an image, then reach the voters, and the other two are behind a partition.
//
// Expected: no two holders.
func runMoveWithoutVoters(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	g, image, voters := s.groups[0], s.saveClusterImage(), newNodeSet(s.global.nodes...)
	s.transferLeadership(g, g.nodes[1])
	s.runFor(time.Second)
	old := g.nodes[0]
	cuts := slices.Concat(s.isolateNodes(newNodeSet(old)), s.separateNodes(voters, newNodeSet(g.nodes...), allKinds))
	s.separateNodes(voters, newNodeSet(s.replaceMachine(old, vfs.NewMemory())), allKinds)
	s.runFor(3 * scriptDuration)
	s.holdLock("a", scriptDuration)
	s.serveBehindPartition(g.nodes[:2]...)
	s.rollBackDisks(g.nodes[2:], image, true)
	s.rebootNodes(old)
	s.removeRules(cuts...)
	s.addRemoteContendersFor(8 * scriptDuration)
}

// replaceMachines rebuilds nodes in turn on other machines, and leaves the first ones powered off.
func (s *simulation) replaceMachines(nodes ...*node) (replaced []*node) {
	for _, old := range slices.Clone(nodes) {
		old.cutPower(never)
		s.rebuildMachine(old, vfs.NewMemory())
		s.waitForMachines()
		replaced = append(replaced, old)
	}
	return replaced
}

// runReplacedMachinesWithOldDisks rebuilds a0 and a1, which then serve behind a partition. Their first machines and a2 start
// from images that predate both rebuilds, so every name answers from a verified store.
//
// Expected: the holder keeps the lock, and the first machines grant nothing.
func runReplacedMachinesWithOldDisks(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	g, image := s.groups[0], s.saveClusterImage()
	replaced := s.replaceMachines(g.nodes[:2]...)
	s.transferLeadership(g, g.nodes[0])
	s.runFor(time.Second)
	held := s.holdLock("a", scriptDuration)
	s.serveBehindPartition(g.nodes[:2]...)
	s.rollBackDisks(append(replaced, g.nodes[2]), image, true)
	for _, old := range replaced {
		old.start()
	}
	s.addRemoteContendersFor(8 * scriptDuration)
	s.requireHeld(held)
}

// runReplacedMachineInNewHistory rebuilds a0. The group then returns to an image on its first machines, and starts a new
// history. If isNeeded, a2 answers queries but receives no entry, so that history's majority needs the first a0.
// Then the first a0 and a1 are cut off with a client, and the second a0 and a2 boot and reach the voters.
//
// Expected: no two holders, because no history serves while it counts the first a0.
func (s *simulation) runReplacedMachineInNewHistory(isNeeded bool) {
	s.startPinnedScript(3, 1, 1)
	g, image := s.groups[0], s.saveClusterImage()
	first := s.replaceMachines(g.nodes[0])[0]
	second := g.nodes[0]
	second.cutPower(never)
	second.predecessorPeers = allNodes
	restored := []*node{first, g.nodes[1], g.nodes[2]}
	cuts := []*rule{s.dropMessages(newNodeSet(restored...), allNodes, kindVoterReport)} // The record stays as it is.
	if isNeeded {
		cuts = append(cuts, s.separateNodes(newNodeSet(g.nodes[2]), newNodeSet(restored...), raftKinds|kindJoin)...)
	}
	s.rollBackDisks(restored, image, true)
	first.start()
	s.runFor(3 * scriptDuration)
	waiter := s.addWaiter("a")
	s.runFor(2 * scriptDuration)
	s.expectCondition(isNeeded || waiter.grant != nil, "the recorded machines grant the lock")

	firstSide := newNodeSet(append(s.listGateways("a"), first, g.nodes[1])...)
	s.isolateNodes(firstSide)
	second.predecessorPeers = firstSide
	s.rollBackDisks(g.nodes[2:], image, true)
	second.start()
	s.removeRules(cuts...)
	s.holdLock("b", scriptDuration)
}

// startCopies powers group a off, and starts copies of a0 and a1 on other machines.
func (s *simulation) startCopies() (originals []*node) {
	originals = slices.Clone(s.groups[0].nodes)
	for _, n := range originals {
		n.cutPower(never)
	}
	for _, n := range originals[:2] {
		s.replaceMachine(n, n.disk.Clone())
	}
	return originals
}

// runAttestedCopies moves a majority of a group's disks to other machines.
//
// Expected: the group has no leader until one attestation, and then grants.
func runAttestedCopies(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	s.holdLock("a", scriptDuration)
	s.startCopies()
	s.runFor(3 * scriptDuration)
	s.expectNoLeader(s.groups[0])
	s.moveOperator("b")
	s.attestStopped(s.groups[0].nodes...)
	s.holdLock("b", scriptDuration)
}

// runOriginalsBesideAttestedCopies lets attested copies start a history that reaches no voter. After more than a
// minute, the originals start again and reach the voters. Then the copies reach them too, but not the originals.
//
// Expected: the originals serve, the copies grant nothing, and status asks for another attestation.
func runOriginalsBesideAttestedCopies(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	g := s.groups[0]
	originals := s.startCopies()
	copies := newNodeSet(g.nodes[:2]...)
	cuts := s.separateNodes(copies, newNodeSet(s.global.nodes...), allKinds)
	s.runFor(scriptDuration)
	s.moveOperator("b")
	s.attestStopped(g.nodes...)
	s.runFor(70 * time.Second)
	originalSide := newNodeSet(append(s.listGateways("a"), originals[0], originals[2])...)
	s.separateNodes(copies, originalSide, allKinds)
	g.nodes[0].predecessorPeers = originalSide.with(newNodeSet(s.global.nodes...))
	originals[0].recordDiscardedHistory()
	originals[0].start()
	originals[2].start()
	held := s.holdLock("a", scriptDuration)
	s.isolateNodes(originalSide)
	g.nodes[0].predecessorPeers = originalSide
	s.removeRules(cuts...)
	s.addRemoteContendersFor(8 * scriptDuration)
	s.requireHeld(held)
	s.expectCondition(slices.ContainsFunc(g.nodes[:2], func(n *node) bool {
		status := n.roles[g.slot].getNodeStatus().Consensus
		return status.State == "recovering" && slices.Equal(status.AwaitedNodes, []string{g.nodes[2].Name}) &&
			slices.Equal(status.UnverifiedNodes, []string{g.nodes[0].Name, g.nodes[1].Name})
	}), "the copies' leader names the nodes to attest")
}

// runRebuildWithOneHardwareID rebuilds one or two replicas with empty disks, on machines that have the hardware IDs of
// the first ones. Those then run again with a2, whose log has the rejoins, while the others serve behind a partition.
//
// Expected: the first machines grant nothing, and the holder keeps the lock.
func runRebuildWithOneHardwareID(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	g := s.groups[0]
	var cuts []*rule
	for _, old := range slices.Clone(g.nodes[:1+s.seed%2]) {
		cuts = append(cuts, s.isolateNodes(newNodeSet(old))...)
		rebuilt := s.startSecondMachine(old, vfs.NewMemory())
		s.waitForCondition("the new machine votes", func() bool { return g.isVoting(rebuilt) })
	}
	s.transferLeadership(g, g.nodes[0])
	s.runFor(time.Second)
	held := s.holdLock("a", scriptDuration)
	s.serveBehindPartition(g.nodes[:2]...)
	s.removeRules(cuts...)
	s.addRemoteContendersFor(8 * scriptDuration)
	s.requireHeld(held)
}

// runOldMarkersBesideSurvivor cuts off a0, which never stops. The other two replicas run for a while from copies of their
// directories, on the same machines, and grant the lock. They then return to their first directories and markers, and
// reach a0 but no voter. All three now have the same state as after a long stop during a split.
//
// Expected: they grant nothing, which would repeat a token.
func runOldMarkersBesideSurvivor(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	g := s.groups[0]
	stopped, markers := g.nodes[1:], map[*node]vfs.MemoryMarkers{}
	s.waitForMachines()
	cuts := s.isolateNodes(newNodeSet(append(s.listGateways("a"), g.nodes[0])...))
	for _, n := range stopped {
		n.kill(s.now + exchangeTime)
		n.recordDiscardedHistory()
		markers[n], n.markers = n.markers, nil
	}
	image := s.saveClusterImage()
	s.holdLock("b", scriptDuration)
	s.rollBackDisks(stopped, image, false)
	for _, n := range stopped {
		n.markers = markers[n]
	}
	s.isolateNodes(s.selectRegion("a").without(newNodeSet(s.global.nodes...)))
	s.removeRules(cuts...)
	waiter := s.addWaiter("a")
	s.runFor(6 * scriptDuration)
	s.expectWaiting(waiter)
}

// runRebootAfterRestoredPeer is runConfirmationOfRestoredPeer with a reboot after the restore.
//
// Expected: the old owner gets no lease, and grants nothing.
func runRebootAfterRestoredPeer(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	restored, laggingVoter, image := s.groups[2].nodes, newNodeSet(s.nodesByName["c-voter"]), s.saveClusterImage()
	s.separateNodes(laggingVoter, allNodes, raftKinds)
	renewals, _ := s.takeOverUnnoticed()
	s.dropMessages(allNodes.without(laggingVoter), newNodeSet(restored...), allKinds&^kindLeaseRequest)
	s.rollBackDisks(restored, image, true)
	s.runFor(4 * time.Second)
	s.rebootNodes(restored...)
	s.runFor(4 * time.Second)
	s.expectWaiting(s.resumeOldOwner(renewals))
}

// runReturnOfAbandonedPeer restores c0 and c1 while c2 is powered off, with a log of a higher timeline. Group c recovers,
// and confirms a takeover. Later c0 fails, c1 reboots, and c2 starts with its own disk. They reach no voter.
//
// Expected: the old owner gets no lease, and grants nothing.
func runReturnOfAbandonedPeer(s *simulation) {
	s.configureScript(1, 1, 3)
	s.startScript()
	g, image := s.groups[2], s.saveClusterImage()
	for range 3 {
		s.rebootNodes(g.nodes...)
		s.runFor(4 * scriptDuration)
	}
	g.nodes[2].cutPower(never)
	s.rollBackDisks(g.nodes[:2], image, true)
	s.runFor(5 * scriptDuration)
	renewals, _ := s.takeOverUnnoticed()
	replicas := newNodeSet(g.nodes...)
	s.dropMessages(allNodes.without(replicas), replicas, allKinds&^kindLeaseRequest)
	g.nodes[0].cutPower(never)
	s.rebootNodes(g.nodes[1])
	g.nodes[2].start()
	s.runFor(10 * time.Second)
	s.expectWaiting(s.resumeOldOwner(renewals))
}
