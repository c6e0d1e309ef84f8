package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
)

// runPartialPowerFailure reboots three of five regions, but not the global leader.
//
// Expected: the owner grants again within the bound for a power failure of the whole cluster.
func runPartialPowerFailure(s *simulation) {
	const maxRecoveryTime = 30 * time.Second
	s.livenessTimeout *= 2
	s.needsWallClocks = true
	s.startDefaultTimingScript(5)
	failed := s.selectRegion("a").with(s.selectRegion("b")).with(s.selectRegion("c"))
	survivor := s.global.nodes[slices.IndexFunc(s.global.nodes, s.selectRegion("d").contains)]
	s.transferLeadership(s.global, survivor)
	s.waitForCondition("leadership is transferred", survivor.roles[roleVoter].member.IsLeader)
	s.runFor(time.Second)
	for _, n := range s.selectNodes(failed.contains) {
		n.cutPower(s.now + exchangeTime)
	}
	restartedAt := s.now
	s.holdLock("d", probeTTL)
	elapsed, limit := s.now-restartedAt, s.timing.MaxClockDrift.AddMargin(maxRecoveryTime)
	s.finishScript()
	if elapsed > limit {
		s.failCheck(checkLiveness, "the first grant took %s, expected at most %s", elapsed, limit)
	}
}

// runExpiredAttestation leaves region c and one machine of a down after a power failure. The operator
// attests the machine as stopped, and the region as destroyed once that attestation has expired.
//
// Expected: region a grants again without a third attestation.
func runExpiredAttestation(s *simulation) {
	s.configureScript(3, 3, 3)
	s.needsWallClocks, s.hasSeparateVoters, s.votersPerRegion = true, false, 3
	s.startScript()
	s.holdLock("a", scriptDuration)
	for _, n := range s.nodes {
		n.wallClockError = 0
	}
	stopped := s.groups[0].nodes[2]
	for _, n := range append(s.listRegionNodes("c"), stopped) {
		n.cutPower(time.Hour)
	}
	s.rebootNodes(s.nodes...)
	s.moveOperator("b")
	s.runFor(15 * time.Second)
	s.attestStopped(append(s.listRegionNodes("c"), stopped)...)
	s.runFor(recovery.AttestationLifetime * 3 / 2)
	if s.seed%2 == 1 {
		s.global.findLeader().node.pauseUntil(s.now + time.Second)
		s.runFor(scriptDuration)
	}
	s.attestDestroyed(&meridianv1.AttestDestroyed{Region: "c"})
	waiter := s.addWaiter("b")
	if s.runFor(time.Minute); waiter.grant == nil {
		s.attestStopped(stopped)
		s.waitForGrant(waiter)
		s.failCheck(checkLiveness, "region a granted only after the attestation of %s was repeated", stopped.Name)
	}
}
