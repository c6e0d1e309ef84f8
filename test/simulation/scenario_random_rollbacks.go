package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/directory"
)

// RandomRollbacks reboots members and restores any of their earlier images, repeatedly,
// across changes of membership.
var RandomRollbacks = Scenario{"random-rollbacks", (*simulation).runRandomRollbacks}

// dataLossFaultNames are left out, because they presume that the other disks are current.
var dataLossFaultNames = []string{"node destruction", "region destruction", "old disk", "empty disk", "corrupt disk"}

// maxAbsence bounds the time for which a member misses a rollback. It exceeds the wait of a global recovery.
const maxAbsence = 45 * time.Second

// rollbackOperator keeps an image from after each step.
type rollbackOperator struct {
	*simulation
	images []clusterImage
	// members has, for each image, the nodes that were members of the first group.
	members [][]*node
}

func (o *rollbackOperator) saveImage() {
	o.images, o.members = append(o.images, o.saveClusterImage()), append(o.members, o.selectNodes(o.groups[0].isMember))
}

func (s *simulation) runRandomRollbacks() {
	s.hasSpares, s.needsWallClocks = s.random.drawBool(0.7), true
	if s.hasSpares {
		s.groupSizes[0], s.witnessCount = max(s.groupSizes[0], 3), max(s.witnessCount, 1)
	} else {
		s.spareGroupSize = 0
	}
	s.alwaysChecksHandovers = true
	s.startRandomRun()
	s.faultsEndAt = time.Hour
	s.startLongHolders()
	s.waitUntil(s.checkMembersVote)
	s.waitForCondition("each group has registered its log", s.areLogsRegistered)
	s.runFor(time.Second)

	o := &rollbackOperator{simulation: s}
	if g := s.groups[0]; s.random.drawBool(0.4) && len(g.nodes) > 1 {
		s.shrinkToFounder(g)
		o.saveImage()
		o.setMembers(g, g.nodes)
	}
	o.saveImage()
	includesVoters := s.random.drawBool(0.3)
	for range 3 + s.random.IntN(6) {
		g := drawItem(s.random, s.groups[0], s.groups[0], s.groups[1])
		if includesVoters && s.random.drawBool(0.4) {
			g = s.global
		}
		o.changeCluster()
		s.runFor(s.random.drawDuration(0, time.Second)) // Even the last image lacks some entries.
		o.rollBackMembers(g)
		s.runFor(drawItem(s.random, s.random.drawLogDuration(100*time.Millisecond, 12*time.Second), 2*time.Second+2*s.timing.DelegationDuration))
		o.saveImage()
	}
	s.removeRules(s.network.rules...)
	for _, n := range s.nodes {
		n.start()
	}
	s.runFor(maxAbsence)
	if slices.ContainsFunc(s.groups, s.hasLostMajority) {
		s.countEvent("rollbacks that erased a majority")
		s.needsRestore = true
	}
	s.pollUntil(repairInterval, func() bool {
		s.addRecordedMembers(s.groups[0])
		return false
	})
	s.finishMistakes()
}

// addRecordedMembers follows the runbook for a group that has not registered by itself, and
// was restored to a membership without a majority of its recorded voters.
func (s *simulation) addRecordedMembers(g *group) {
	recorded := directory.FindGroup(s.directory, g.name).GetMembers().GetNodes()
	missing := slices.DeleteFunc(slices.Clone(recorded), func(name string) bool { return g.isMember(s.nodesByName[name]) })
	if len(missing) > 0 && 2*len(missing) >= len(recorded) {
		s.countEvent("recorded members that were added again")
		s.addMember(g, s.nodesByName[missing[0]])
	}
}

// hasLostMajority reports whether g is leaderless, and half of the voters in the newest log of a
// voter have images from before they joined, or from after they left. That equals the loss of their disks.
func (s *simulation) hasLostMajority(g *group) bool {
	isVoter := func(r *role) bool { return slices.Contains(r.member.ListVoters(), r.node.Name) }
	var newest *role
	for r := range g.iterateRoles {
		if isVoter(r) && (newest == nil || newest.member.Applied().IsBehind(r.member.Applied())) {
			newest = r
		}
	}
	if newest == nil || g.findLeader() != nil {
		return newest == nil && directory.FindGroup(s.directory, g.name).GetLogId() != 0
	}
	lostCount := 0
	for _, member := range newest.member.Membership().Members {
		stored := s.readDurableState(s.nodesByName[member.Node], g)
		r := s.nodesByName[member.Node].roles[g.slot]
		hasLeft := r != nil && (r.member.Membership().Lineage != newest.member.Membership().Lineage ||
			newest.member.Applied().IsBehind(r.member.Applied()) && raftadapter.FindMember(r.member.Membership(), member.Id) == nil)
		if !member.Learner && (hasLeft || stored.HardState.MemberID != member.Id || stored.Snapshot.Index == 0) {
			lostCount++
		}
	}
	return 2*lostCount >= len(newest.member.ListVoters())
}

func (s *simulation) areLogsRegistered() bool {
	for index := range s.groupSizes {
		if directory.FindGroup(s.directory, formatRegion(index)).GetLogId() == 0 {
			return false
		}
	}
	return true
}

func (o *rollbackOperator) changeCluster() {
	enabled := slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool { return slices.Contains(dataLossFaultNames, kind.name) })
	for range o.random.IntN(4) {
		o.injectFault(drawItem(o.random, enabled...), o.drawTarget())
		if o.hasSpares && o.random.drawBool(0.5) {
			o.advanceReplacement(nil)
		}
		o.runFor(o.random.drawLogDuration(10*time.Millisecond, 2*time.Second))
		o.saveImage()
	}
	if o.random.drawBool(0.3) {
		g := o.groups[0]
		o.setMembers(g, append(drawSubset(o.random, g.nodes, drawItem(o.random, 0, 0.5, 1)), drawItem(o.random, g.nodes...)))
		o.saveImage()
	}
}

// setMembers requests the changes once, so a fault may prevent some of them.
func (o *rollbackOperator) setMembers(g *group, members []*node) {
	for _, n := range members {
		o.addMember(g, n)
		o.runFor(time.Second)
	}
	for _, n := range g.nodes {
		if !slices.Contains(members, n) {
			o.removeMember(g, n)
			o.runFor(o.random.drawDuration(time.Second, 5*time.Second))
		}
	}
}

func (o *rollbackOperator) rollBackMembers(g *group) {
	nodes := drawItem(o.random, o.drawMajority(g), g.nodes, drawSubset(o.random, g.nodes, 0.5))
	imageIndex, isRebooted := drawItem(o.random, 0, o.random.IntN(len(o.images))), o.random.drawBool(0.5)
	if g == o.groups[0] && o.random.drawBool(0.4) {
		nodes = o.members[imageIndex]
	}
	o.hideOtherMembers(g, nodes)
	switch {
	case o.random.drawBool(0.3):
		o.cutPower(nodes)
	case o.random.drawBool(0.6):
		o.rollBackDisks(nodes, o.images[imageIndex], isRebooted)
		if o.random.drawBool(0.4) { // The operator corrects the choice of image.
			o.runFor(o.random.drawDuration(time.Second, 3*time.Second))
			o.rollBackDisks(nodes, o.images[len(o.images)-1], false)
		}
	default:
		for _, n := range nodes {
			o.rollBackDisks([]*node{n}, drawItem(o.random, o.images...), isRebooted)
		}
	}
}

// hideOtherMembers may make some members of g miss the rollback of restored.
func (o *rollbackOperator) hideOtherMembers(g *group, restored []*node) {
	absent := drawItem(o.random, newNodeSet(drawItem(o.random, g.nodes...)), newNodeSet(g.nodes...)&^newNodeSet(restored...))
	duration := o.random.drawDuration(0, maxAbsence)
	switch o.random.IntN(4) {
	case 0:
		for _, n := range o.selectNodes(absent.contains) {
			n.pauseUntil(o.now + duration)
		}
	case 1, 2:
		cuts := o.separateNodes(absent, drawItem(o.random, allNodes, newNodeSet(g.nodes...))&^absent, allKinds)
		cuts = append(cuts, o.dropMessages(allNodes, absent, kindDirectory))
		o.scheduleAfter(duration, func() { o.removeRules(cuts...) })
	}
}
