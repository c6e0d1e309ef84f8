package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol"
)

// StopUnderLongHolder is an element of KnownIssues.
var StopUnderLongHolder = Scenario{"stop-under-long-holder", runStopUnderLongHolder}

func init() {
	KnownIssues = append(KnownIssues, StopUnderLongHolder)
	LongDirected = append(LongDirected,
		Scenario{"stop-with-lost-long-grant", runStopWithLostLongGrant},
		Scenario{"stop-beside-copies-with-long-holder", runStopBesideCopiesWithLongHolder},
		Scenario{"lost-offer-to-long-waiter", runLostOfferToLongWaiter},
		Scenario{"acquisition-after-lower-ttl", runAcquisitionAfterLowerTTL})
}

// runStopUnderLongHolder stops the owner's processes for a small part of the holder's TTL.
//
// Expected: the holder keeps its lock.
func runStopUnderLongHolder(s *simulation) {
	const stopDuration = 24 * time.Second
	held := s.startLongScript(protocol.MaxLongTTL)
	historyID := directory.FindGroup(s.directory, "a").HistoryId
	for _, n := range s.groups[0].nodes {
		n.kill(s.now + stopDuration)
	}
	s.runFor(s.timing.MaxClockDrift.AddMargin(protocol.MaxLongTTL))
	s.finishKnownIssue(held.Deadline() != 0, "%s did not survive (new history: %t)", held, directory.FindGroup(s.directory, "a").HistoryId != historyID)
}

// runStopWithLostLongGrant grants the lock without one replica. The other two then return to images from before
// that grant, while the third is stopped until its marker has expired.
//
// Expected: the next grant follows the holder's deadline.
func runStopWithLostLongGrant(s *simulation) {
	const ttl = 60 * time.Second
	s.releaseLock(s.startLongScriptWithThreeReplicas(ttl))
	s.runFor(time.Second)
	nodes, image := s.groups[0].nodes, s.saveClusterImage()
	nodes[0].kill(s.now + 24*time.Second)
	held := s.waitForGrant(s.requestLongLock("a", ttl))
	s.rollBackDisks(nodes[1:], image, s.seed%2 == 0)
	s.finishAfterNextGrant(held)
}

// runStopBesideCopiesWithLongHolder stops the group, runs copies of its directories without their markers until
// those have granted the lock, and returns to the first directories and their expired markers.
//
// Expected: the next grant follows that holder's deadline, although the first history has lost no entry.
func runStopBesideCopiesWithLongHolder(s *simulation) {
	const ttl = 20 * time.Second
	s.releaseLock(s.startLongScriptWithThreeReplicas(ttl))
	s.runFor(time.Second)
	nodes, markers := s.groups[0].nodes, map[*node]vfs.MemoryMarkers{}
	for _, n := range nodes {
		n.kill(s.now + exchangeTime)
		n.recordDiscardedHistory()
		markers[n], n.markers = n.markers, nil
	}
	image := s.saveClusterImage()
	held := s.waitForGrant(s.requestLongLock("a", ttl))
	s.rollBackDisks(nodes, image, false)
	for _, n := range nodes {
		n.markers = markers[n]
	}
	s.finishAfterNextGrant(held)
}

func (s *simulation) startLongScriptWithThreeReplicas(maxTTL time.Duration) *grant {
	s.configureScript(3, 1, 1)
	s.namespacePrefix, s.maxTTL, s.policies = protocol.LongPrefix, maxTTL, []string{drawItem(s.random, "majority", "pinned")}
	s.livenessTimeout += 2 * maxTTL
	s.startScript()
	s.waitUntil(s.checkMembersVote)
	return s.waitForGrant(s.requestLongLock("a", maxTTL))
}

// runLostOfferToLongWaiter releases the lock while the leader's messages to the waiter's gateway are lost, as
// when the transport replaces a stalled connection.
//
// Expected: the waiter gets the lock within seconds of the repair.
func runLostOfferToLongWaiter(s *simulation) {
	const lossDuration, timeout = 1100 * time.Millisecond, 5 * time.Second
	held := s.startLongScript(protocol.MaxLongTTL)
	waiter := s.requestLongLock("b", protocol.MaxLongTTL)
	s.runFor(timeout)
	loss := s.dropMessages(newNodeSet(s.groups[0].nodes...), newNodeSet(s.listGateways("b")...), allKinds)
	s.releaseLock(held)
	s.runFor(lossDuration)
	s.removeRules(loss)
	s.runFor(timeout)
	s.expectCondition(waiter.grant != nil, "the waiter has the lock")
	s.finishScript()
}

// getLockState reads scriptLock through a gateway of region b.
func (s *simulation) getLockState() (state *meridianv1.LockState) {
	reader := s.addClient(s.listGateways("b"))
	reader.runStep(func() {
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: scriptNamespace, Name: scriptLock}
		reader.sendQuery(request, func(query *clientcore.Query, err error) {
			s.requireNoError(err)
			state = query.State
		})
	})
	s.waitForCondition("the lock is read", func() bool { return state != nil })
	return state
}

// runAcquisitionAfterLowerTTL lowers the maximum TTL below that of a distant client, which acquires a free lock now and then.
//
// Expected: after the first, each acquisition takes about as long as before.
func runAcquisitionAfterLowerTTL(s *simulation) {
	const idleDuration = 10 * time.Second
	s.configureScript(1, 1, 1)
	s.namespacePrefix, s.maxTTL, s.wanDelay = protocol.LongPrefix, protocol.MaxLongTTL, 75*time.Millisecond
	s.timing.GlobalElectionTimeout = time.Second
	s.livenessTimeout += 2 * s.maxTTL
	s.startScript()
	c := s.addClient(s.listGateways("b"), protocol.MaxLongTTL)
	measureAcquisition := func() (latency time.Duration) {
		startedAt := s.now
		c.runStep(func() {
			c.acquire(&clientcore.Acquisition{Namespace: longNamespace, Name: scriptLock, Wait: true, WaitForAvailability: true}, func(g *grant) {
				latency = s.now - startedAt
				g.release("")
			})
		})
		s.waitForCondition("the lock is granted", func() bool { return latency > 0 })
		s.runFor(idleDuration)
		return latency
	}
	initialLatency := measureAcquisition()
	s.setMaxTTL(longNamespace, 0)
	s.waitForCondition("the maximum TTL changes", func() bool { return directory.FindNamespace(s.directory, longNamespace).MaxTtlMs == 0 })
	s.runFor(protocol.MaxLongTTL) // The first session ends.
	measureAcquisition()
	latency := measureAcquisition()
	s.expectCondition(latency < 3*initialLatency, "an acquisition takes less than three round trips")
	s.finishScript()
}
