package simulation

// These scenarios commit a grant on the leader and on one follower. That follower
// then returns without the grant, and with a marker, while the leader is cut off. It
// must not form a majority with the member that never had the grant.

import "time"

// commitWithout grants the lock while lagging receives no entry.
func (s *simulation) commitWithout(leader, lagging *node) {
	s.dropMessages(newNodeSet(leader), newNodeSet(lagging), logKinds)
	s.holdLock("a", scriptDuration)
}

// requireNoOtherLeader cuts leader off from followers, and finishes the script.
func (s *simulation) requireNoOtherLeader(g *group, leader *node, followers []*node) {
	s.separateNodes(newNodeSet(leader), newNodeSet(followers...), allKinds)
	s.runFor(scriptDuration)
	if elected := g.findLeader(); elected != nil {
		s.failCheck(checkDurability, "%s was elected without a committed grant", elected)
	}
	s.finishScript()
}

// runDiskBehindMarker restores a follower's disk without a reboot.
//
// Expected: the followers elect no leader.
func runDiskBehindMarker(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	restored, image := followers[0], followers[0].disk.Clone()
	s.commitWithout(leader, followers[1])
	restored.kill(s.now + exchangeTime)
	restored.disk = image
	s.requireNoOtherLeader(g, leader, followers)
}

// runRestartBelowFloor restarts a restored follower that has recovered, but has not caught up.
//
// Expected: the followers elect no leader.
func runRestartBelowFloor(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	restored := followers[0]
	restored.saveDiskImage()
	s.commitWithout(leader, followers[1])
	s.dropMessages(newNodeSet(leader), allNodes, logKinds)
	s.restoreLastImage(restored)
	s.runFor(4 * exchangeTime)
	restored.kill(s.now + exchangeTime)
	s.requireNoOtherLeader(g, leader, followers)
}

// runReturningMachine moves a follower to another machine for the grant. Its first
// machine then starts again, with a disk that has reached its marker.
//
// Expected: the followers elect no leader.
func runReturningMachine(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	moved, lagging := followers[0], followers[1]
	var cuts []*rule
	if s.random.drawBool(0.5) {
		// The lagging member learns of the second machine only with its rejoin entry.
		cuts = s.separateNodes(newNodeSet(moved, g.getSpare()), newNodeSet(lagging), allKinds)
	}
	moved.kill(s.now)
	firstDisk, firstMarkers := moved.disk.Clone(), moved.markers
	moved.markers = nil
	s.runFor(2 * time.Second)
	s.commitWithout(leader, lagging)

	moved.kill(s.now + exchangeTime)
	moved.disk, moved.markers = firstDisk, firstMarkers
	s.removeRules(cuts...)
	s.dropMessages(newNodeSet(g.getSpare()), allNodes, kindRecovery)
	s.requireNoOtherLeader(g, leader, followers)
}
