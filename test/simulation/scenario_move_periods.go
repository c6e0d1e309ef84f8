package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func init() {
	Directed = append(Directed,
		Scenario{"revocation-under-one-leader", func(s *simulation) { s.runRevocation(false, false) }},
		Scenario{"revocation-during-leader-change", func(s *simulation) { s.runRevocation(true, false) }},
		Scenario{"revocation-during-move", func(s *simulation) { s.runRevocation(false, true) }},
		Scenario{"handle-at-ownership-release", runHandleAtOwnershipRelease})
}

// runRevocation revokes a term whose work hangs, and whose token is never validated.
//
// Expected: the election has a new term within one TTL on the holder's clock, and the time of the handover.
func (s *simulation) runRevocation(doesLeaderChange, doesMove bool) {
	s.configureScript(3, 1)
	s.startScript()
	_, followers := s.splitMembers(s.groups[0])
	f := &electionFleet{simulation: s, stoppedAt: map[string]time.Duration{}, region: "a"}
	f.numberElections(0, 1)
	holder := f.addMember("")
	s.waitUntil(f.newStabilityCheck())
	successor := f.addMember("")
	s.waitUntil(f.newStabilityCheck())

	revoked, election := holder.grants[0], f.elections[0]
	revoked.isRevoked, holder.terms[election].hangsUntil = true, s.now+2*holder.ttl
	move := &meridianv1.ElectionMove{Election: election, Revoke: true}
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Namespace: scriptNamespace, Name: fleetSetName, Token: revoked.token, ElectionMove: move}
	s.operator.runStep(func() { s.operator.sendQuery(request, func(_ *clientcore.Query, err error) { s.requireNoError(err) }) })
	revokedAt, timeout := s.now, time.Duration(float64(holder.ttl)/min(holder.clock.rate, 1))+3*exchangeTime
	if s.runFor(holder.ttl / 10); doesLeaderChange {
		s.transferLeadership(s.groups[0], followers[0])
	}
	if doesMove {
		s.startMove("b")
		s.waitForOwner("b")
		timeout += 4 * s.wanDelay // The holder's poll and release, and the successor's offer and answer, cross a link.
	}
	s.waitForInstant("the successor leads", func() bool { return len(successor.grants) > 0 })
	duration := s.now - revokedAt
	f.stopMembers()
	if s.finishScript(); duration > timeout {
		s.failCheck(checkLiveness, "the revocation took %s, with a TTL of %s", duration, holder.ttl)
	}
}

// runHandleAtOwnershipRelease hides the outcome of a move from its source, where an HTTP session has a TTL of 1 s.
// In half of the seeds, the move does not record its source.
//
// Expected: the source renews that session for longer than its TTL.
func runHandleAtOwnershipRelease(s *simulation) {
	s.configureScript(3, 1, 1)
	s.witnessCount, s.timing.DelegationDuration, s.hidesGroupUpgrades = 2, probeTTL, s.seed%2 == 1
	s.startScript()
	gateway := s.listGateways("a")[0]
	opened := s.executeHTTPCall(gateway, &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, Namespace: scriptNamespace, SessionId: 1,
		Attach: &meridianv1.Attach{Nonce: 1, TtlMs: clock.ToMilliseconds(time.Second)},
	})
	isRenewing, renewedAt := true, s.now
	var renew func()
	renew = func() {
		gateway.executeCall(&meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: scriptNamespace, SingleUse: true,
			SessionIds: []uint64{1}, Incarnations: []uint64{opened.Incarnation},
		}, func(response *meridianv1.Response, _ time.Duration) {
			if slices.Equal(response.GetRenewals(), []uint64{1}) && response.ValidityMs >= 1000 {
				renewedAt = s.now
			}
		})
		if isRenewing {
			s.scheduleAfter(time.Second/protocol.RenewalsPerTTL, renew)
		}
	}
	renew()
	s.moveUntilOwnershipRelease()
	releasedAt := s.now
	s.isolateNodes(s.selectRegion("a").with(s.selectRegion("c")))
	s.runFor(probeTTL)
	if isRenewing = false; renewedAt < releasedAt+time.Second {
		s.failCheck(checkLiveness, "the last renewal was %s after the ownership release", renewedAt-releasedAt)
	}
	s.finishScript()
}
