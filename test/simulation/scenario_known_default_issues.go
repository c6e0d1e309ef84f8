package simulation

// In these scenarios, recover_by_machines is off, as it is by default.

import (
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// These scenarios are elements of KnownIssues.
var (
	RebootOfSoleReplica         = Scenario{"reboot-of-sole-replica", runRebootOfSoleReplica}
	RebootWithReplicaDown       = Scenario{"reboot-with-replica-down", runRebootWithReplicaDown}
	RebootWithVoterDown         = Scenario{"reboot-with-voter-down", runRebootWithVoterDown}
	RebootOfWitnessInSplit      = Scenario{"reboot-of-witness-in-split", runRebootOfWitnessInSplit}
	RebootOfAcceptorsInTakeover = Scenario{"reboot-of-acceptors-in-takeover", runRebootOfAcceptorsInTakeover}
)

func init() {
	KnownIssues = append(KnownIssues, RebootOfSoleReplica, RebootWithReplicaDown, RebootWithVoterDown, RebootOfWitnessInSplit, RebootOfAcceptorsInTakeover)
}

func (s *simulation) startDefaultRecoveryScript(policy string, groupSizes ...int) {
	s.configureScript(groupSizes...)
	s.timing, s.policies, s.hasUniqueIDs = config.DefaultTiming(), []string{policy}, false
	s.startScript()
	s.waitUntil(s.checkMembersVote)
}

func (s *simulation) expectUnattendedGrant(region string) {
	waiter := s.addWaiter(region)
	s.runFor(maxUnattendedRecoveryTime)
	s.finishKnownIssue(waiter.grant != nil, "there was no grant within %s of the reboot", maxUnattendedRecoveryTime)
}

// runRebootOfSoleReplica reboots the only replica of a group.
//
// Expected: its pinned namespace grants without an operator.
func runRebootOfSoleReplica(s *simulation) {
	s.startDefaultRecoveryScript("pinned", 1, 1, 1)
	s.rebootNodes(s.groups[0].nodes[0])
	s.expectUnattendedGrant("a")
}

// runRebootWithReplicaDown reboots two replicas of three, while the third stays down.
//
// Expected: the same.
func runRebootWithReplicaDown(s *simulation) {
	s.startDefaultRecoveryScript("pinned", 3, 1, 1)
	s.groups[0].nodes[0].cutPower(time.Hour)
	s.rebootNodes(s.groups[0].nodes[1:]...)
	s.expectUnattendedGrant("a")
}

// runRebootWithVoterDown reboots two voters of three, while the third stays down.
//
// Expected: the namespace can move again without an operator.
func runRebootWithVoterDown(s *simulation) {
	s.startDefaultRecoveryScript("any-peer", 3, 3, 3)
	s.global.nodes[0].cutPower(time.Hour)
	s.rebootNodes(s.global.nodes[1:]...)
	for range maxUnattendedRecoveryTime / time.Second {
		s.startMove("b")
		s.runFor(time.Second)
	}
	s.finishKnownIssue(s.getScriptNamespace().Group == "b", "there was no move within %s of the reboot", maxUnattendedRecoveryTime)
}

// runRebootOfWitnessInSplit cuts off one of two regions, and reboots the witness.
//
// Expected: the holder in the other region keeps the lock.
func runRebootOfWitnessInSplit(s *simulation) {
	s.startDefaultRecoveryScript("majority", 3, 3)
	held := s.holdLock("a", probeTTL)
	s.isolateNodes(s.selectRegion("b"))
	s.rebootNodes(s.listRegionNodes(witnessRegion)...)
	s.runFor(2 * s.timing.DelegationDuration)
	s.finishKnownIssue(held.Deadline() != 0, "%s did not survive the reboot", held)
}

// runRebootOfAcceptorsInTakeover cuts off the owner, and soon reboots the replicas of another region.
//
// Expected: the takeover waits only for their promises, counted from their start.
func runRebootOfAcceptorsInTakeover(s *simulation) {
	s.configureScript(3, 3, 3)
	s.timing = config.DefaultTiming()
	s.timing.MaxClockDrift = 0.001
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	s.isolateNodes(s.selectRegion("a"))
	s.runFor(5 * time.Second)
	s.rebootNodes(s.groups[1].nodes...)
	s.runFor(2 * exchangeTime)
	startedAt := s.now
	s.waitForOwner("", "b", "c")
	const maxDelay = 300 * time.Millisecond // A restart of their processes costs half of that.
	delay := s.now - startedAt - s.getPromiseTime()
	s.finishKnownIssue(delay <= maxDelay, "the takeover came %s after the end of their promises", delay.Round(time.Millisecond))
}
