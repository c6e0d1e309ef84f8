package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
)

const (
	maxFastTakeoverTime = 5500 * time.Millisecond
	// localLock is held in the owner's region, while scriptLock is held in another.
	localLock = "y"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"takeover-keeps-remote-holders", runTakeoverKeepsRemoteHolders},
		Scenario{"takeover-beside-slow-region", runTakeoverBesideSlowRegion},
		Scenario{"takeover-during-stall-of-secondary", runTakeoverDuringStallOfSecondary},
		Scenario{"takeover-of-owner-that-only-sends", runTakeoverOfOwnerThatOnlySends},
		Scenario{"loss-of-owner-and-secondary", runLossOfOwnerAndSecondary},
		Scenario{"loss-of-owner-and-holder", runLossOfOwnerAndHolder},
		Scenario{"restart-after-activation", runRestartAfterActivation},
		Scenario{"loss-of-secondary-then-owner", runLossOfSecondaryThenOwner},
		Scenario{"takeover-after-failback", runTakeoverAfterFailback},
		Scenario{"secondary-under-stalls", runSecondaryUnderStalls},
		Scenario{"frozen-local-holder", runFrozenLocalHolder},
	)
}

// waitForCompleteCopy returns the region of the secondary.
func (s *simulation) waitForCompleteCopy() string {
	s.waitForCondition("a secondary has a complete copy", func() bool { return s.getScriptNamespace().Secondary.GetIsComplete() })
	return s.getScriptNamespace().Secondary.Group
}

// drawOtherRegion returns a region that is none of excluded.
func (s *simulation) drawOtherRegion(excluded ...string) string {
	for {
		if region := s.drawRegion(); !slices.Contains(excluded, region) {
			return region
		}
	}
}

func (s *simulation) moveGlobalLeader(region string) {
	voter := s.global.nodes[slices.IndexFunc(s.global.nodes, func(n *node) bool { return n.Region == region })]
	s.transferLeadership(s.global, voter)
	s.waitForCondition("the voter leads", func() bool { return s.global.findLeader() != nil && s.global.findLeader().node == voter })
}

// queueWaiter returns once the request has been answered.
func (s *simulation) queueWaiter(region, name string) *lockRequest {
	request := &lockRequest{client: s.addClient(s.listGateways(region), fastScriptTTL)}
	request.client.runStep(func() {
		acquisition := &clientcore.Acquisition{Namespace: scriptNamespace, Name: name, Wait: true, WaitForAvailability: true}
		request.client.acquire(acquisition, func(g *grant) { request.grant = g })
	})
	s.runFor(time.Second)
	return request
}

// remoteQueues has two locks, each with a waiter in region a and then three waiters elsewhere.
type remoteQueues struct {
	*simulation
	remoteHolder, localHolder *grant
	waitersByLock             map[string][]*lockRequest
}

// startRemoteQueues puts no client into the excluded regions.
func (s *simulation) startRemoteQueues(excluded ...string) *remoteQueues {
	excluded = append(excluded, "a")
	q := &remoteQueues{simulation: s, waitersByLock: map[string][]*lockRequest{}}
	q.remoteHolder = s.waitForGrant(s.queueWaiter(s.drawOtherRegion(excluded...), scriptLock))
	q.localHolder = s.waitForGrant(s.queueWaiter("a", localLock))
	for _, name := range []string{scriptLock, localLock} {
		s.queueWaiter("a", name)
		for range 3 {
			q.waitersByLock[name] = append(q.waitersByLock[name], s.queueWaiter(s.drawOtherRegion(excluded...), name))
		}
	}
	s.runFor(s.random.drawDuration(0, 3*time.Second))
	return q
}

// expectTakeoverWithin follows the loss of region a. It hands each lock through its whole queue.
func (q *remoteQueues) expectTakeoverWithin(limit time.Duration) {
	q.runFor(limit)
	q.expectLost(q.localHolder)
	q.expectGranted(q.waitersByLock[localLock][0])
	q.runFor(2 * fastScriptTTL)
	q.expectQueuesInOrder()
}

func (q *remoteQueues) expectQueuesInOrder() {
	q.requireHeld(q.remoteHolder)
	q.expectCondition(q.remoteHolder.Acquisition.Token() == q.remoteHolder.token, "%s keeps its token", q.remoteHolder)
	q.releaseLock(q.remoteHolder)
	for _, name := range []string{scriptLock, localLock} {
		for _, waiter := range q.waitersByLock[name] {
			q.releaseLock(q.waitForGrant(waiter)) // Any other waiter would keep the lock.
		}
	}
}

// runTakeoverKeepsRemoteHolders cuts off the owner. In two thirds of the runs, another region than the secondary's
// is cut off or restarts at the same time. One of the two has the global leader.
//
// Expected: the lock of a local holder has its next holder within 5.5 s. Remote holders keep their tokens, and remote waiters their order.
func runTakeoverKeepsRemoteHolders(s *simulation) {
	s.startFastScript("fast", true)
	second := s.drawOtherRegion("a", s.waitForCompleteCopy())
	s.moveGlobalLeader(drawItem(s.random, "a", second))
	q := s.startRemoteQueues(second)
	s.isolateNodes(s.selectRegion("a"))
	drawItem(s.random,
		func() {},
		func() { s.isolateNodes(s.selectRegion(second)) },
		func() {
			for _, n := range s.nodes {
				if n.Region == second {
					n.kill(s.now + s.random.drawDuration(0, 4*time.Second))
				}
			}
		},
	)()
	q.expectTakeoverWithin(maxFastTakeoverTime)
	s.finishScript()
}

// stallRegion holds the messages on all links of region for 2 s.
func (s *simulation) stallRegion(region string) {
	side, end := s.selectRegion(region), s.now+2*time.Second
	s.addRuleUntil(end, &rule{from: side, to: ^side, kinds: allKinds, effect: effectHold})
	s.addRuleUntil(end, &rule{from: ^side, to: side, kinds: allKinds, effect: effectHold})
}

// loseMessages drops 3% of the messages on all links of region.
func (s *simulation) loseMessages(region string) []*rule {
	side := s.selectRegion(region)
	return []*rule{
		s.addRule(&rule{from: side, to: ^side, kinds: allKinds, effect: effectDrop, passProbability: 0.97}),
		s.addRule(&rule{from: ^side, to: side, kinds: allKinds, effect: effectDrop, passProbability: 0.97}),
	}
}

// runTakeoverBesideSlowRegion cuts off the owner while the region of the global leader loses messages, and stalls once.
//
// Expected: as for takeover-keeps-remote-holders, but within 8 s.
func runTakeoverBesideSlowRegion(s *simulation) {
	s.startFastScript("fast", true)
	slow := s.drawOtherRegion("a", s.waitForCompleteCopy())
	s.moveGlobalLeader(slow)
	q := s.startRemoteQueues(slow)
	s.loseMessages(slow)
	s.isolateNodes(s.selectRegion("a"))
	s.scheduleAfter(s.random.drawDuration(0, 5*time.Second), func() { s.stallRegion(slow) })
	q.expectTakeoverWithin(8 * time.Second)
	s.finishScript()
}

// runTakeoverDuringStallOfSecondary cuts off the owner, and stalls the secondary's links from just before until the expiry.
//
// Expected: the takeover waits for the secondary, and keeps the remote holders.
func runTakeoverDuringStallOfSecondary(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	s.moveGlobalLeader(s.drawOtherRegion("a", secondary))
	q := s.startRemoteQueues()
	s.isolateNodes(s.selectRegion("a"))
	s.scheduleAfter(s.random.drawDuration(2*time.Second, 3500*time.Millisecond), func() { s.stallRegion(secondary) })
	q.expectTakeoverWithin(8 * time.Second)
	s.expectOwner(secondary)
	s.finishScript()
}

// runTakeoverOfOwnerThatOnlySends drops everything that is sent to the owner's region, after a remote command has arrived.
//
// Expected: the owner, which gets no acknowledgement, does not end its own copy, so the secondary activates it.
func runTakeoverOfOwnerThatOnlySends(s *simulation) {
	s.startFastScript("fast", true)
	secondary, owner := s.waitForCompleteCopy(), s.selectRegion("a")
	s.moveGlobalLeader(s.drawOtherRegion("a"))
	expectedID := s.getScriptNamespace().Secondary.Id
	held := s.holdLock("a", fastScriptTTL)
	s.queueWaiter(secondary, scriptLock)
	s.dropMessages(^owner, owner, allKinds)
	s.releaseLock(held)
	s.waitForOwner(secondary)
	s.expectCondition(s.getScriptNamespace().ActivatedSecondaryId == expectedID, "the copy is activated")
	s.finishScript()
}

// runLossOfOwnerAndSecondary cuts off both regions. The remote holder, in a third one, keeps its last deadline.
//
// Expected: its lock has the next holder within 14 s, with no operator.
func runLossOfOwnerAndSecondary(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	held := s.holdLock(s.drawOtherRegion("a", secondary), fastScriptTTL)
	waiter := s.queueWaiter(s.drawOtherRegion("a", secondary), scriptLock)
	s.runFor(s.random.drawDuration(0, 3*time.Second))
	held.client.pauseUntil(s.now + 2*fastScriptTTL)
	s.isolateNodes(s.selectRegion("a"))
	s.isolateNodes(s.selectRegion(secondary))
	s.runFor(14 * time.Second)
	s.expectGranted(waiter)
	s.runFor(fastScriptTTL)
	s.finishScript()
}

// runLossOfOwnerAndHolder cuts off the owner together with the region of a remote holder, which it renews until its lease ends.
//
// Expected: the lock has its next holder within 14.5 s, and not before that holder's deadline.
func runLossOfOwnerAndHolder(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	second := s.drawOtherRegion("a", secondary)
	s.holdLock(second, fastScriptTTL)
	waiter := s.queueWaiter(s.drawOtherRegion("a", second), scriptLock)
	s.runFor(s.random.drawDuration(0, 3*time.Second))
	s.isolateNodes(s.selectRegion("a").with(s.selectRegion(second)))
	s.runFor(14500 * time.Millisecond)
	s.expectGranted(waiter)
	s.finishScript()
}

// runRestartAfterActivation pauses a remote holder after a renewal by the activated secondary, and restarts
// every replica of that group. They replay the activation.
//
// Expected: the next leader does not expire the session before the holder's deadline.
func runRestartAfterActivation(s *simulation) {
	s.configureScript(1, 3, 3)
	s.policies, s.witnessCount, s.timing, s.clockMode = []string{"fast"}, 2, config.DefaultTiming(), clocksExact
	s.startScript()
	s.runFor(s.getPromiseTime())
	secondary := s.waitForCompleteCopy()
	third := s.drawOtherRegion("a", secondary)
	held, waiter := s.holdLock(third, fastScriptTTL), s.queueWaiter(third, scriptLock)
	s.isolateNodes(s.selectRegion("a"))
	s.waitForOwner(secondary)
	s.runFor(time.Second)
	previousDeadline := held.deadline
	s.waitForInstant("the secondary renews the holder", func() bool { return held.deadline > previousDeadline })
	held.client.pauseUntil(s.now + 2*fastScriptTTL)
	for _, g := range s.groups {
		for _, n := range g.nodes[:g.founderCount] {
			if n.Region == secondary {
				n.kill(s.now + exchangeTime)
			}
		}
	}
	s.waitForGrant(waiter)
	s.finishScript()
}

// runLossOfSecondaryThenOwner cuts off the secondary, and the owner as soon as the next copy is complete.
//
// Expected: a remote acquisition waits for less than 6 s, and the takeover keeps the holders from before and after the first cut.
func runLossOfSecondaryThenOwner(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	q := s.startRemoteQueues(secondary)
	s.isolateNodes(s.selectRegion(secondary))
	delayed := s.queueWaiter(s.drawOtherRegion("a", secondary), "z")
	s.expectWaiting(delayed)
	s.runFor(5 * time.Second)
	s.expectGranted(delayed)
	s.expectCondition(s.waitForCompleteCopy() != secondary, "the secondary is replaced")
	s.isolateNodes(s.selectRegion("a"))
	q.expectTakeoverWithin(maxFastTakeoverTime)
	s.requireHeld(s.waitForGrant(delayed))
	s.finishScript()
}

// runTakeoverAfterFailback cuts off the owner, lets the namespace return to it, and cuts it off again.
//
// Expected: a remote holder keeps its lock through both takeovers and the move, whether or not it is in the secondary's region.
func runTakeoverAfterFailback(s *simulation) {
	s.startFastScript("fast", true)
	held := s.holdLock(drawItem(s.random, s.waitForCompleteCopy(), s.drawOtherRegion("a")), fastScriptTTL)
	for range 2 {
		secondary := s.waitForCompleteCopy()
		cuts := s.isolateNodes(s.selectRegion("a"))
		s.waitForOwner(secondary)
		s.runFor(s.random.drawDuration(0, 2*fastScriptTTL))
		s.removeRules(cuts...)
		s.runFor(2 * time.Second)
		s.startMove("a")
		s.waitForOwner("a")
	}
	s.runFor(fastScriptTTL)
	s.requireHeld(held)
	s.finishScript()
}

// runSecondaryUnderStalls gives all links of the owner 3% loss and ten stalls of 2 s, and then those of the secondary.
// A remote client acquires and releases another lock throughout.
//
// Expected: the namespace keeps its owner and its secondary, and the holders and waiters of every region their positions.
func runSecondaryUnderStalls(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	q, expected := s.startRemoteQueues(), s.getScriptNamespace()
	contender, isDone := s.addClient(s.listGateways(s.drawOtherRegion("a")), fastScriptTTL), false
	s.pollUntil(300*time.Millisecond, func() bool {
		contender.runStep(func() {
			contender.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: "z"}, func(g *grant) { g.release("") })
		})
		return isDone
	})
	for _, region := range []string{"a", secondary} {
		losses := s.loseMessages(region)
		for range 10 {
			s.stallRegion(region)
			s.runFor(2*time.Second + s.random.drawDuration(directory.DefaultFastDuration/2, directory.DefaultFastDuration))
		}
		s.removeRules(losses...)
	}
	isDone = true
	namespace := s.getScriptNamespace()
	s.expectCondition(namespace.TableId == expected.TableId && namespace.Secondary.EqualVT(expected.Secondary), "{%v} keeps the table and the secondary of {%v}", namespace, expected)
	s.requireHeld(q.localHolder)
	s.requireHeld(q.remoteHolder)
	s.finishScript()
}

// runFrozenLocalHolder pauses a holder in the owner's region, whose TTL is 10 s.
//
// Expected: a local waiter has its lock within 4.6 s.
func runFrozenLocalHolder(s *simulation) {
	s.startFastScript("fast", true)
	s.waitForCompleteCopy()
	held := s.holdLock("a", fastScriptTTL)
	waiter := s.queueWaiter("a", scriptLock)
	s.runFor(s.random.drawDuration(0, time.Second))
	held.client.pauseUntil(s.now + 4600*time.Millisecond)
	s.runFor(4600 * time.Millisecond)
	s.expectGranted(waiter)
	s.finishScript()
}
