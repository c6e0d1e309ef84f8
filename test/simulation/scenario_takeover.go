package simulation

import (
	"math"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

// runCutOffOwner cuts off another region, and then the
// owner, whose last lease replies arrive late. The namespace fails back with its holder.
//
// Expected: only the takeover ends a grant.
func runCutOffOwner(s *simulation) {
	s.configureScript(3, 1, 1)
	s.clockMode, s.timing.FailbackHoldDown = drawItem(s.random, clocksFastAcceptors, clocksFastServers), time.Second
	s.startScript()
	held, owner, thirdRegion := s.holdLock("a", scriptDuration), s.selectRegion("a"), s.selectRegion("c")
	s.isolateNodes(thirdRegion)
	s.waitForPromiseExpiry()
	s.requireHeld(held)
	s.healNetwork()
	s.waitUntil(s.checkMembersVote)

	replies := s.holdMessages(allNodes, owner, kindLeaseReply)
	s.runFor(time.Second / 2)
	s.dropMessages(owner, allNodes, kindLeaseRequest)
	s.runFor(time.Second / 2)
	s.removeRules(replies)
	s.isolateNodes(owner)
	s.releaseLock(held)
	s.holdLock("a", scriptDuration)

	held = s.holdLock("b", scriptDuration)
	s.healNetwork()
	s.waitForOwner("a")
	s.runFor(scriptDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runHolderOfExpiringOwner lets a lease time out while a holder with a slow clock renews. The acceptors
// have fast clocks, and the owner's are slow or fast. In half of the runs, the deadline passes through a follower.
//
// Expected: the grant ends no later than the first promise of another region.
func runHolderOfExpiringOwner(s *simulation) {
	s.configureScript(3, 1, 1)
	s.clockMode, s.policies = drawItem(s.random, clocksFastAcceptors, clocksFastServers), []string{drawItem(s.random, "any-peer", "majority", "fast")}
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	leader, _ := s.splitMembers(s.groups[0])
	s.dropMessages(s.selectRegion("a"), allNodes.without(s.selectRegion("a")), kindLeaseRequest)
	if s.random.drawBool(0.5) {
		s.runFor(time.Second / 2)
		leader.kill(s.faultsEndAt)
	}
	hasExpired := func(promise *meridianv1.LeaseStatus) bool {
		return promise.Group == "a" && promise.Policy == s.getScriptNamespace().Policy && promise.RemainingMs == 0
	}
	s.waitForInstant("a promise expires", func() bool {
		return slices.ContainsFunc(s.groups[1:3], func(g *group) bool {
			return slices.ContainsFunc(g.findLeader().replica.GetStatus().Promises, hasExpired)
		})
	})
	s.runFor(2 * time.Millisecond) // The status rounds the remainder down to milliseconds.
	if held.isProtected() {
		s.failCheck(checkLossNotice, "%s is valid after a promise to its owner has expired", held)
	}
	s.finishScript()
}

// runRenewalRacesRevocation lets an owner that sees no directory renew just after
// one revocation, and just before the next.
//
// Expected: neither revocation leads to a takeover, and the holder keeps the lock.
func runRenewalRacesRevocation(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	owner := s.selectRegion("a")
	_, followers := s.splitMembers(s.global)
	s.dropMessages(allNodes.without(owner), allNodes, kindLeaseRequest) // No other group can take over.
	expireLease := func() (renewals, directories, appends, reports *rule) {
		renewals, directories = s.dropMessages(owner, allNodes, kindLeaseRequest), s.dropMessages(allNodes, owner, kindDirectory)
		appends = s.waitForRevocationProposal()
		s.runFor(time.Second) // The slowest acceptor reports the expiry too.
		return renewals, directories, appends, s.holdMessages(allNodes, allNodes, kindVoterReport)
	}

	renewals, directories, appends, firstConfirmations := expireLease()
	s.removeRules(appends)
	s.runFor(exchangeTime)
	firstConfirmations.stopMatching()
	confirmations := s.holdMessages(allNodes, allNodes, kindVoterReport)
	s.runFor(time.Second / 2)
	confirmations.stopMatching()
	laterReports := s.dropMessages(allNodes, allNodes, kindVoterReport)
	s.removeRules(renewals)
	s.runFor(time.Second)
	s.removeRules(laterReports, confirmations)
	s.runFor(exchangeTime)
	s.removeRules(directories)
	s.waitUntil(s.checkLocksFree)

	renewals, _, appends, reports := expireLease()
	s.removeRules(renewals)
	held := s.holdLock("a", scriptDuration)
	for _, delayed := range []*rule{appends, reports, firstConfirmations} {
		s.removeRules(delayed)
		s.runFor(exchangeTime)
	}
	for _, g := range s.groups[1:3] {
		g.nodes[0].kill(s.now)
	}
	for _, n := range followers {
		n.kill(s.now)
		s.runFor(3 * exchangeTime)
	}
	s.runFor(time.Second)
	s.expectOwner("a")
	s.expectCondition(held.isProtected(), "%s is valid", held)
	s.finishScript()
}

// runStaleRevocation commits a revocation long after the owner has renewed its lease again.
// In half of the runs, the global log can then commit nothing for two durations.
//
// Expected: the lease is reinstated, and the holder keeps the lock.
func runStaleRevocation(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies = []string{drawItem(s.random, "any-peer", "majority")}
	s.startScript()
	isRevoked := func() bool {
		return directory.LeaseID{Group: "a", Policy: s.getScriptNamespace().Policy}.FindIn(s.directory).Revoked
	}
	renewals := s.dropMessages(s.selectRegion("a"), allNodes, kindLeaseRequest)
	appends := s.waitForRevocationProposal()
	s.removeRules(renewals)
	held := s.holdLock("a", scriptDuration)
	s.runFor(scriptDuration)

	s.removeRules(appends)
	s.waitForInstant("the revocation commits", isRevoked)
	if s.random.drawBool(0.5) {
		appends = s.dropMessages(newNodeSet(s.global.nodes...), allNodes, logKinds)
		s.runFor(2 * scriptDuration)
		s.removeRules(appends)
	}
	s.waitForCondition("the revocation ends", func() bool { return !isRevoked() })
	s.waitForPromiseExpiry()
	s.requireHeld(held)
	s.finishScript()
}

// runRenewalAfterTakeover offers the old owner, whose own acceptor has missed the
// takeover, a witness that has forgotten it. Its gateway keeps the old route.
//
// Expected: the old owner gets no lease, and grants nothing.
func runRenewalAfterTakeover(s *simulation) {
	s.configureScript(1, 1)
	s.policies = []string{"majority"}
	s.startScript()
	witness := s.listRegionNodes("witness")[0]
	witness.saveDiskImage()
	renewals, directories := s.takeOverUnnoticed()
	if s.random.drawBool(0.5) {
		s.separateNodes(newNodeSet(witness), allNodes, raftKinds)
		s.restoreLastImage(witness)
	} else {
		s.removeRules(directories)
	}
	s.expectWaiting(s.resumeOldOwner(renewals))
	s.finishScript()
}

// takeOverUnnoticed lets another region take over and grant the lock. It returns
// the rules that keep the replicas of region a from renewing and from noticing.
func (s *simulation) takeOverUnnoticed() (renewals, directories *rule) {
	replicas := newNodeSet(s.groups[0].nodes...)
	s.dropMessages(allNodes, newNodeSet(s.listGateways("a")...), kindDirectory)
	renewals, directories = s.dropMessages(replicas, allNodes, kindLeaseRequest), s.dropMessages(allNodes, replicas, kindDirectory)
	s.waitForOwner("b", "c")
	s.holdLock("b", scriptDuration)
	s.addReader("a")
	return renewals, directories
}

// resumeOldOwner lets region a renew again, and gives it time to answer the returned request.
func (s *simulation) resumeOldOwner(renewals *rule) *lockRequest {
	s.removeRules(renewals)
	contender := s.addContender("a")
	s.runFor(3 * time.Second)
	return contender
}

// runShorterDuration lowers the duration just after the owner's last renewal.
//
// Expected: the takeover waits for the longer duration, by which time the holder has lost the lock.
func runShorterDuration(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	s.dropMessages(s.selectRegion("a"), allNodes, kindLeaseRequest)
	s.setDuration(protocol.MinSessionTTL)
	s.waitForOwner("b", "c")
	s.expectLost(held)
	s.finishScript()
}

// runAddedAcceptor adds a replica that, with region c, is enough to prove an expiry
// under the new terms, although the owner has just renewed under the old ones.
//
// Expected: the takeover waits for that renewal too, by which time the holder has lost the lock.
func runAddedAcceptor(s *simulation) {
	s.configureScript(1, 1, 1)
	s.hasSpares = true
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	s.dropMessages(s.selectRegion("a"), s.selectRegion("c").with(newNodeSet(s.groups[0].getSpare())), kindLeaseRequest)
	s.waitForPromiseExpiry()
	s.addSpare(s.groups[0])
	s.waitForOwner("b", "c")
	s.expectLost(held)
	s.finishScript()
}

// runReturningOwner gives the namespace back to a group that was down while
// another owned it, and still has its old table.
//
// Expected: it discards that table, so the read does not show the first holder.
func runReturningOwner(s *simulation) {
	s.configureScript(1, 1)
	s.policies, s.witnessCount = []string{"majority"}, 3 // The witnesses alone prove an expiry.
	s.startScript()
	first, second := s.groups[0].nodes[0], s.groups[1].nodes[0]
	s.holdLock("a", scriptDuration)
	first.kill(s.faultsEndAt)
	s.holdLock("b", scriptDuration)
	second.kill(s.faultsEndAt)
	s.waitForOwner("")
	s.dropMessages(allNodes, allNodes, kindVoterReport)
	s.runFor(2 * time.Second) // The last reports are too old to revoke the lease again.
	s.startMove("a")
	s.waitForOwner("a")
	s.runFor(exchangeTime)
	s.setMarkerExpiry(math.MaxInt64, s.nodes...) // After an expiry, the unproven history would drop the table regardless of its ID.
	first.start()
	s.runFor(2 * time.Second)
	s.addReader("a")
	s.runFor(exchangeTime)
	s.expectOwner("a")
	s.finishScript()
}
