package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// This file holds the steps that directed scenarios share. Each scenario is about
// one lock, in a namespace that starts in region a.
const (
	scriptNamespace = "ns0"
	scriptLock      = "x"
	// scriptDuration is the delegation duration.
	scriptDuration = 3 * time.Second
	// exchangeTime suffices for a few round trips and syncs, and is well below every timeout.
	exchangeTime = 50 * time.Millisecond
)

// configureScript fixes the topology and the timing. A scenario may adjust them
// before startScript.
func (s *simulation) configureScript(groupSizes ...int) {
	s.groupSizes, s.witnessCount, s.policies = groupSizes, 3-len(groupSizes), []string{"any-peer"}
	s.hasUniqueIDs = slices.Contains(groupSizes, 1) // A sole replica would need an attestation after each reboot.
	s.hasSeparateVoters, s.hasSeparateGateways, s.hasSpares = true, true, false
	s.spareGroupSize, s.votersPerRegion, s.hasRelays, s.hasSharedNodes = 0, 1, false, false
	s.wanDelay, s.lanDelay, s.diskDelay = 4*time.Millisecond, min(s.lanDelay, time.Millisecond), min(s.diskDelay, 2*time.Millisecond)
	s.clusterAge = matureClusterAge // No entry that lengthens token ranges interrupts the script.
	s.timing = config.DefaultTiming()
	s.timing.DelegationDuration = scriptDuration
	s.timing.RegionalElectionTimeout, s.timing.GlobalElectionTimeout = 400*time.Millisecond, 400*time.Millisecond
}

// startScript returns once the promises that voters make at their start have expired.
func (s *simulation) startScript() {
	s.faultsEndAt = time.Hour
	s.startCluster()
	s.waitUntil(s.checkLocksFree)
	s.waitForPromiseExpiry()
}

// startGroupScript starts a scenario about the group of region a, which also has a spare.
func (s *simulation) startGroupScript(replicaCount int) (g *group, leader *node, followers []*node) {
	s.configureScript(replicaCount, 1)
	s.hasSpares = true
	s.startScript()
	leader, followers = s.splitMembers(s.groups[0])
	return s.groups[0], leader, followers
}

func (s *simulation) waitForPromiseExpiry() {
	drift := s.timing.MaxClockDrift
	s.runFor(drift.AddMargin(drift.AddMargin(scriptDuration)) + time.Second/2)
}

// finishScript ends every fault, and expects the complete recovery of the cluster.
func (s *simulation) finishScript() {
	s.faultsEndAt = s.now
	s.healNetwork()
	for _, n := range s.nodes {
		n.start()
	}
	for _, c := range s.clients {
		c.runStep(func() { c.core.Close(nil) })
	}
	s.startRepairs()
	s.checkRecovery()
}

// lockRequest is one client's acquisition of the lock.
type lockRequest struct {
	client *client
	// grant is nil until the lock is granted.
	grant *grant
}

// requestLock adds a client in region that waits for the lock.
func (s *simulation) requestLock(region string, ttl time.Duration, onGrant func(*grant)) *lockRequest {
	request := &lockRequest{client: s.addClient(s.listGateways(region), ttl)}
	request.client.runStep(func() {
		request.client.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true, WaitForAvailability: true}, func(g *grant) {
			request.grant = g
			onGrant(g)
		})
	})
	return request
}

// addWaiter requests the lock, and keeps it once it is granted.
func (s *simulation) addWaiter(region string) *lockRequest {
	return s.requestLock(region, scriptDuration, func(*grant) {})
}

// addContender requests the lock, and releases it once it is granted.
func (s *simulation) addContender(region string) *lockRequest {
	return s.requestLock(region, protocol.MinSessionTTL, func(g *grant) { g.release("") })
}

func (s *simulation) waitForGrant(request *lockRequest) *grant {
	s.waitForCondition("the lock is granted", func() bool { return request.grant != nil })
	return request.grant
}

func (s *simulation) holdLock(region string, ttl time.Duration) *grant {
	return s.waitForGrant(s.requestLock(region, ttl, func(*grant) {}))
}

func (*simulation) releaseLock(held *grant) { held.client.runStep(func() { held.release("") }) }

func (s *simulation) startMove(region string) {
	s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, Region: region})
}

func (s *simulation) addReader(region string) {
	reader := s.addClient(s.listGateways(region))
	reader.runStep(func() { reader.readLock(scriptNamespace, scriptLock) })
}

// splitMembers returns the leader of g and its other founding members.
func (s *simulation) splitMembers(g *group) (leader *node, followers []*node) {
	s.waitUntil(s.checkMembersVote)
	leader = g.findLeader().node
	return leader, slices.DeleteFunc(slices.Clone(g.nodes[:g.founderCount]), func(n *node) bool { return n == leader })
}

func (s *simulation) dropMessages(from, to nodeSet, kinds kindSet) *rule {
	return s.addRule(&rule{from: from, to: to, kinds: kinds, effect: effectDrop})
}

func (s *simulation) holdMessages(from, to nodeSet, kinds kindSet) *rule {
	return s.addRule(&rule{from: from, to: to, kinds: kinds, effect: effectHold})
}

// stopMatching lets later messages overtake those that r holds.
func (r *rule) stopMatching() { r.kinds = 0 }

func (s *simulation) separateNodes(side, otherSide nodeSet, kinds kindSet) []*rule {
	return []*rule{s.dropMessages(side, otherSide, kinds), s.dropMessages(otherSide, side, kinds)}
}

func (s *simulation) isolateNodes(side nodeSet) []*rule {
	return s.separateNodes(side, allNodes.without(side), allKinds)
}

func (s *simulation) healNetwork() { s.removeRules(s.network.rules...) }

// waitForMessage calls action in the instant after the next message of kind is sent.
func (s *simulation) waitForMessage(kind kindSet, action func()) {
	s.network.observeMessage = func(_, _ *node, sent kindSet) {
		if sent == kind {
			s.network.observeMessage = nil
			s.scheduleAfter(0, action)
		}
	}
	s.waitForCondition("the scenario's next message is sent", func() bool { return s.network.observeMessage == nil })
}

// waitForInstant returns before any message arrives that was sent when isMet became true.
func (s *simulation) waitForInstant(description string, isMet func() bool) {
	for deadline := s.now + s.livenessTimeout; !isMet(); s.runFor(s.lanDelay / 5) {
		if s.now > deadline {
			s.failCheck(checkLiveness, "after %s, expected that %s", s.livenessTimeout, description)
		}
	}
}

// restoreLastImage restarts n from the last image of its disk.
func (s *simulation) restoreLastImage(n *node) {
	s.damageDisk(n, s.now, func() { n.disk = n.images[len(n.images)-1].Clone() })
}

func (s *simulation) getScriptNamespace() *meridianv1.Namespace {
	return directory.FindNamespace(s.directory, scriptNamespace)
}

// waitForOwner accepts "" for no owner.
func (s *simulation) waitForOwner(groups ...string) {
	s.waitForCondition("the namespace changes owner", func() bool { return slices.Contains(groups, s.getScriptNamespace().GetGroup()) })
}

// waitForRevocationProposal holds the global log's appends until an expiry has
// caused one, and returns the rule that holds them.
func (s *simulation) waitForRevocationProposal() *rule {
	appends := s.holdMessages(newNodeSet(s.global.nodes...), allNodes, logKinds)
	leader := s.global.findLeader().member
	s.waitForCondition("a revocation is proposed", func() bool { return leader.GetStatus().LastIndex > uint64(leader.Applied().Index) })
	return appends
}
