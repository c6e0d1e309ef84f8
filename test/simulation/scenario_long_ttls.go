package simulation

import (
	"cmp"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

var (
	// RandomLongTTLs draws the faults of Random, in namespaces whose deadlines outlast their leases.
	RandomLongTTLs = Scenario{"random-long-ttls", (*simulation).runRandomLongTTLs}
	// RandomLongMistakes draws the mistakes of RandomMistakes, with deadlines that outlast the ordinary wait of a recovery.
	RandomLongMistakes = Scenario{"random-long-mistakes", (*simulation).runRandomLongMistakes}
)

func init() {
	Randomized = append(Randomized, RandomLongTTLs, RandomLongMistakes)
	Directed = append(Directed,
		Scenario{"takeover-of-long-holder", runTakeoverOfLongHolder},
		Scenario{"reboot-under-long-holder", runRebootUnderLongHolder},
		Scenario{"deletion-under-long-holder", func(s *simulation) { s.runDeletionUnderLongHolder(false) }},
		Scenario{"deletion-after-lower-max-ttl", func(s *simulation) { s.runDeletionUnderLongHolder(true) }})
	LongDirected = append(LongDirected,
		Scenario{"long-holder-cut-off", runLongHolderCutOff},
		Scenario{"init-under-long-holder", runInitUnderLongHolder})
}

const longNamespace = protocol.LongPrefix + scriptNamespace

// useLongPrefix replaces the policy fast, which rejects maxTTL.
func (s *simulation) useLongPrefix(maxTTL time.Duration) {
	s.namespacePrefix, s.maxTTL = protocol.LongPrefix, maxTTL
	for i, policy := range s.policies {
		if policy == "fast" {
			s.policies[i] = "majority"
		}
	}
}

func (s *simulation) runRandomLongTTLs() {
	s.maxTTL = drawItem[time.Duration](s.random, 4, 8, 16) * time.Second
	if s.random.drawBool(0.1) {
		s.useLongPrefix(30 * time.Second)
	}
	// A residual validity can follow a dead holder's session, or the renewals by a move's source.
	drift := s.timing.MaxClockDrift
	s.livenessTimeout += 2 * drift.AddMargin(drift.AddMargin(s.maxTTL))
	s.startRandomRun()
	s.faultsEndAt += s.maxTTL
	s.startLongHolders()
	change := fault{"maximum TTL change", 3, func(s *simulation, _ *node) {
		s.setMaxTTL(s.drawNamespace(), drawItem(s.random, 0, protocol.MinSessionTTL, s.maxTTL, s.maxTTL))
	}}
	s.scheduleAfter(s.random.drawDuration(0, s.maxTTL), s.cutOwnerBeyondItsLease)
	s.injectFaultsOf(append(slices.Clone(faults), change, change, change))
	s.checkRecovery()
}

// cutOwnerBeyondItsLease ends the cut before or after the residual validity.
func (s *simulation) cutOwnerBeyondItsLease() {
	owner := directory.FindGroup(s.directory, directory.FindNamespace(s.directory, s.drawNamespace()).GetGroup())
	cuts := s.isolateNodes(s.selectRegion(cmp.Or(owner.GetRegion(), s.drawRegion())))
	duration := s.timing.MaxClockDrift.AddMargin(s.timing.DelegationDuration+s.random.drawDuration(0, s.maxTTL)) + 2*time.Second
	s.scheduleAfter(min(duration, s.faultsEndAt-s.now), func() { s.removeRules(cuts...) })
}

func (s *simulation) runRandomLongMistakes() {
	s.useLongPrefix(drawItem(s.random, 2*time.Minute, protocol.MaxLongTTL))
	s.livenessTimeout += s.timing.MaxClockDrift.AddMargin(s.timing.MaxClockDrift.AddMargin(s.maxTTL))
	s.runRandomMistakes()
}

func (s *simulation) setMaxTTL(namespace string, maxTTL time.Duration) {
	s.moveNamespace(&meridianv1.MoveNamespace{Name: namespace, MaxTtlMs: new(clock.ToMilliseconds(maxTTL))})
}

// startLongScript returns the grant of a holder in region a, whose TTL is the maximum of longNamespace.
func (s *simulation) startLongScript(maxTTL time.Duration) *grant {
	s.configureScript(1, 1, 1)
	s.namespacePrefix, s.maxTTL = protocol.LongPrefix, maxTTL
	s.livenessTimeout += 2 * maxTTL
	s.startScript()
	return s.waitForGrant(s.requestLongLock("a", maxTTL))
}

func (s *simulation) requestLongLock(region string, ttl time.Duration) *lockRequest {
	request := &lockRequest{client: s.addClient(s.listGateways(region), ttl)}
	request.client.runStep(func() {
		acquisition := &clientcore.Acquisition{Namespace: longNamespace, Name: scriptLock, Wait: true, WaitForAvailability: true}
		request.client.acquire(acquisition, func(g *grant) { request.grant = g })
	})
	return request
}

// finishAfterNextGrant requires that region b gets the lock, but only after held has ended.
func (s *simulation) finishAfterNextGrant(held *grant) {
	s.waitForGrant(s.requestLongLock("b", scriptDuration))
	s.expectLost(held)
	s.finishScript()
}

// runLongHolderCutOff cuts a holder off for 3 min: alone in half of the seeds, and otherwise with the owner's region.
//
// Expected: it keeps the lock, also for longer than its TTL afterwards.
func runLongHolderCutOff(s *simulation) {
	held := s.startLongScript(protocol.MaxLongTTL)
	waiter, side := s.requestLongLock("b", scriptDuration), s.selectRegion("a")
	if s.seed%2 == 1 {
		side = newNodeSet(s.listGateways("a")...)
	}
	s.runFor(s.random.drawDuration(0, time.Minute))
	s.isolateNodes(side)
	s.runFor(3 * time.Minute)
	s.healNetwork()
	s.runFor(3 * time.Minute)
	s.requireHeld(held)
	s.expectWaiting(waiter)
	s.releaseLock(held)
	s.waitForGrant(waiter)
	s.finishScript()
}

// runTakeoverOfLongHolder cuts off the owner's region for good.
//
// Expected: the next grant follows the holder's deadline, and waits for little more than the maximum TTL plus drift.
func runTakeoverOfLongHolder(s *simulation) {
	held := s.startLongScript(protocol.MaxValidity)
	s.isolateNodes(s.selectRegion("a"))
	cutAt, drift := s.now, s.timing.MaxClockDrift
	s.waitForCondition("another group owns the namespace", func() bool {
		return slices.Contains([]string{"b", "c"}, directory.FindNamespace(s.directory, longNamespace).Group)
	})
	timeout := time.Duration(float64(drift.AddMargin(s.maxTTL))/float64(1-drift)) + 2*time.Second
	s.expectCondition(s.now-cutAt < timeout, "the takeover (%s) takes less than %s", s.now-cutAt, timeout)
	s.finishAfterNextGrant(held)
}

// runRebootUnderLongHolder makes the owner start a new history.
//
// Expected: the next grant follows the holder's deadline.
func runRebootUnderLongHolder(s *simulation) {
	s.configureScript(1, 1, 1)
	s.namespacePrefix, s.maxTTL, s.policies = protocol.LongPrefix, protocol.MaxValidity, []string{"pinned"}
	s.livenessTimeout += s.maxTTL
	s.startScript()
	held := s.waitForGrant(s.requestLongLock("a", s.maxTTL))
	s.rebootNodes(s.groups[0].nodes...)
	s.finishAfterNextGrant(held)
}

// runDeletionUnderLongHolder deletes the namespace by force, and creates it again.
//
// Expected: the next grant follows the holder's deadline.
func (s *simulation) runDeletionUnderLongHolder(lowersMaxTTL bool) {
	held := s.startLongScript(protocol.MaxValidity)
	if lowersMaxTTL {
		s.setMaxTTL(longNamespace, 0)
		s.waitForCondition("the maximum TTL changes", func() bool { return directory.FindNamespace(s.directory, longNamespace).MaxTtlMs == 0 })
	}
	s.deleteNamespace(longNamespace)
	s.waitForCondition("the namespace is deleted", func() bool { return directory.FindNamespace(s.directory, longNamespace) == nil })
	s.createNamespace(longNamespace)
	s.runFor(time.Second)
	s.finishAfterNextGrant(held)
}

// runInitUnderLongHolder erases every disk, and starts a new cluster that the holder cannot reach.
//
// Expected: the next grant follows the holder's deadline.
func runInitUnderLongHolder(s *simulation) {
	s.needsWallClocks = true
	held := s.startLongScript(protocol.MaxLongTTL)
	held.client.pauseUntil(s.now + protocol.MaxLongTTL)
	s.restoreCluster(restorePlan{})
	s.finishAfterNextGrant(held)
}
