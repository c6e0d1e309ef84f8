package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// TakeoverBesideStalledGroup is one of KnownIssues.
var TakeoverBesideStalledGroup = Scenario{"takeover-beside-stalled-group", runTakeoverBesideStalledGroup}

// runTakeoverBesideStalledGroup cuts off the owner while the disks of another region's group are stalled.
//
// Expected: the third region takes over.
func runTakeoverBesideStalledGroup(s *simulation) {
	const stallDuration = 10 * scriptDuration
	s.configureScript(3, 3, 3)
	s.witnessCount = 2
	s.startScript()
	for _, n := range s.groups[2].nodes {
		n.stalledUntil = s.now + stallDuration
	}
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("b")
	s.runFor(stallDuration)
	s.finishKnownIssue(waiter.grant != nil, "there was no takeover within %s", stallDuration)
}

// ReadBehindStalledWrite is one of KnownIssues.
var ReadBehindStalledWrite = Scenario{"read-behind-stalled-write", runReadBehindStalledWrite}

func init() { KnownIssues = append(KnownIssues, ReadBehindStalledWrite) }

// runReadBehindStalledWrite stalls the owner's disks, and reads a lock before and after a write to another has begun.
//
// Expected: neither read waits for the disks.
func runReadBehindStalledWrite(s *simulation) {
	const stallDuration = time.Second
	s.configureScript(3, 1, 1)
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	for _, n := range s.groups[0].nodes {
		n.stalledUntil = s.now + stallDuration
	}
	isReadPrompt := func() bool {
		startedAt := s.now
		s.getLockState()
		return s.now-startedAt < stallDuration/4
	}
	s.expectCondition(isReadPrompt(), "a read is prompt before the write")
	writer := s.addClient(s.listGateways("a"), scriptDuration)
	writer.runStep(func() {
		writer.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: "other"}, func(g *grant) { g.release("") })
	})
	s.runFor(exchangeTime)
	isPrompt := isReadPrompt()
	s.finishKnownIssue(isPrompt, "the read is late (the stall has ended: %t)", s.now >= s.groups[0].nodes[0].stalledUntil)
}
