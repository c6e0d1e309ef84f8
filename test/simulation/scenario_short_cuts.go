package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/protocol"
)

func init() {
	Directed = append(Directed,
		Scenario{"short-cut-of-holder", func(s *simulation) { s.runCutOfHolder(false) }},
		Scenario{"one-way-cut-of-holder", func(s *simulation) { s.runCutOfHolder(true) }},
		Scenario{"waiters-of-lost-owner", runWaitersOfLostOwner})
	LongDirected = append(LongDirected, Scenario{"isolated-planner", runIsolatedPlanner})
}

// runCutOfHolder holds the messages of a remote holder's gateway until its deadline, but lets the renewals arrive
// somewhat earlier. If isOneWay, they all arrive, and only their responses are held, for good.
//
// Expected: a waiter gets the lock as soon after that deadline as if no further renewal had arrived.
func (s *simulation) runCutOfHolder(isOneWay bool) {
	s.configureScript(3, 1)
	s.startScript()
	const ttl = 2 * time.Second
	held, waiter := s.holdLock("b", ttl), s.addWaiter("a")
	s.runFor(s.random.drawDuration(ttl, 2*ttl))
	gateways, owner := newNodeSet(s.listGateways("b")...), newNodeSet(s.groups[0].nodes...)
	s.holdMessages(owner, gateways, allKinds)
	if !isOneWay {
		renewals, healsAt := s.holdMessages(gateways, owner, allKinds), s.now+s.random.drawDuration(ttl/2, ttl)
		s.waitForInstant("the cut ends", func() bool { return s.now >= healsAt || held.Deadline() == 0 })
		s.removeRules(renewals)
	}
	s.waitForInstant("the holder's deadline passes", func() bool { return held.Deadline() == 0 })
	if !isOneWay {
		s.healNetwork()
	}
	drift := s.timing.MaxClockDrift
	s.runFor(drift.AddMargin(drift.AddMargin(ttl+protocol.MaxAbandonmentLead) - ttl + 4*exchangeTime))
	s.expectGranted(waiter)
	s.finishScript()
}

// runWaitersOfLostOwner isolates the owner, while calls inside and outside its region wait for availability.
//
// Expected: they send almost no request, and each is answered at once when it can reach an owner.
func runWaitersOfLostOwner(s *simulation) {
	s.configureScript(3, 1, 1)
	s.hasSeparateVoters, s.witnessCount = true, 2
	s.startScript()
	cuts := s.isolateNodes(s.selectRegion("a"))
	remote := s.addContender("b")
	s.waitForOwner("b", "c")
	s.runFor(6 * exchangeTime)
	s.expectGranted(remote)

	local := s.addContender("a")
	s.runFor(4 * protocol.MinSessionTTL)
	batchCount := 0
	s.network.observeMessage = func(from, _ *node, kind kindSet) {
		if kind == kindWriteBatch && from.Region == "a" {
			batchCount++
		}
	}
	s.runFor(5 * time.Second)
	s.network.observeMessage = nil
	s.expectCondition(batchCount <= 1, "a waiting call causes at most 1 batch in 5 s, not %d", batchCount)
	s.removeRules(cuts...)
	s.runFor(time.Second + 6*exchangeTime)
	s.expectGranted(local)
	s.finishScript()
}

// runIsolatedPlanner isolates the owner of an election that a remote member leads. A local one has a lower priority.
//
// Expected: the local member never leads, and the remote one leads again after the takeover.
func runIsolatedPlanner(s *simulation) {
	s.configureScript(3, 1, 1)
	s.timing, s.witnessCount, s.livenessTimeout = config.DefaultTiming(), 2, time.Minute
	s.startScript()
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "b", priority: 1, ttl: 5 * time.Second}
	f.numberElections(0, 1)
	remote := f.addMember("")
	s.waitForCondition("the remote member leads", func() bool { return f.termCount == 1 })
	f.region, f.priority = "a", 0
	local := f.addMember("")
	s.runFor(s.random.drawDuration(2*time.Second, 4*time.Second))
	s.isolateNodes(s.selectRegion("a"))
	s.waitForOwner("b", "c")
	s.waitForCondition("the remote member leads again", func() bool { return f.termCount > 1 && len(remote.grants) > 0 })
	s.expectCondition(f.termCount == 2, "the local member has not led")
	local.isStopped, remote.isStopped = true, true
	s.finishScript()
}
