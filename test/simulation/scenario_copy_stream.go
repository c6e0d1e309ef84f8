package simulation

// These scenarios are about the stream from a fast namespace's owner, in region a, to its secondary.

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// copyTime suffices for a remote request, its chunk and both answers.
const copyTime = 700 * time.Millisecond

func init() {
	LongDirected = append(LongDirected,
		Scenario{"uncopied-grant", runUncopiedGrant},
		Scenario{"uncopied-release", runUncopiedRelease},
		Scenario{"copy-across-leader-changes", runCopyAcrossLeaderChanges},
		Scenario{"stalled-secondary", runStalledSecondary},
	)
}

// startCopyScript returns the region of the secondary, and two that are neither that nor the owner's.
func (s *simulation) startCopyScript() (secondary, remote, other string) {
	s.startFastScript("fast", s.random.IntN(2) == 0)
	secondary = s.waitForCompleteCopy()
	s.runFor(copyTime)
	remote = s.drawOtherRegion("a", secondary)
	return secondary, remote, s.drawOtherRegion("a", secondary, remote)
}

func (s *simulation) dropCopyChunks() *rule {
	return s.dropMessages(allNodes, allNodes, kindImportChunk)
}

// loseOwner returns once the secondary has served for a while.
func (s *simulation) loseOwner() {
	secondary := s.getScriptNamespace().Secondary.Group
	s.isolateNodes(s.selectRegion("a"))
	s.waitForOwner(secondary)
	s.runFor(2 * copyTime)
}

// runUncopiedGrant loses the owner after it has granted a lock to a remote session, directly or from the
// queue, and before the secondary has that grant. Another region then asks for the lock.
//
// Expected: the client does not learn of that grant, which would outlast the takeover.
func runUncopiedGrant(s *simulation) {
	_, remote, other := s.startCopyScript()
	var request *lockRequest
	if s.random.IntN(2) == 0 {
		s.dropCopyChunks()
		request = s.queueWaiter(remote, scriptLock)
	} else {
		held := s.holdLock("a", fastScriptTTL)
		request = s.requestLock(remote, fastScriptTTL, func(*grant) {})
		s.waitForMessage(kindImportReply, func() { s.dropCopyChunks() })
		s.runFor(s.wanDelay) // The waiter has been answered, and was heard so recently that it needs no offer.
		s.releaseLock(held)
	}
	s.runFor(copyTime)
	s.expectWaiting(request)
	s.isolateNodes(s.selectRegion(remote))
	s.requestLock(other, fastScriptTTL, func(*grant) {})
	s.loseOwner()
	s.finishScript()
}

// runUncopiedRelease loses the owner after a remote holder has released, and before the secondary has that
// release. The holder is then cut off, so the activated copy shows its grant for a TTL.
//
// Expected: neither a local waiter nor a reader has seen that grant end.
func runUncopiedRelease(s *simulation) {
	_, remote, other := s.startCopyScript()
	held := s.holdLock(remote, fastScriptTTL)
	waiter := s.queueWaiter("a", scriptLock)
	s.dropCopyChunks()
	s.releaseLock(held)
	s.runFor(copyTime)
	s.addReader(other)
	s.runFor(copyTime)
	s.expectWaiting(waiter)
	s.isolateNodes(s.selectRegion(remote))
	s.loseOwner()
	s.addReader(other)
	s.runFor(copyTime)
	s.finishScript()
}

// runCopyAcrossLeaderChanges kills the owner's leader while a grant is not copied.
//
// Expected: the next leader continues the stream under the same ID, and the grant survives a takeover.
func runCopyAcrossLeaderChanges(s *simulation) {
	_, remote, _ := s.startCopyScript()
	secondaryID := s.getScriptNamespace().Secondary.Id
	leader, _ := s.splitMembers(s.groups[0])
	lostChunks := s.dropCopyChunks()
	request := s.queueWaiter(remote, scriptLock)
	leader.kill(s.now + time.Second)
	s.removeRules(lostChunks)
	held := s.waitForGrant(request)
	s.expectCondition(s.getScriptNamespace().Secondary.GetId() == secondaryID, "the secondary ID is unchanged")
	s.loseOwner()
	s.runFor(fastScriptTTL)
	s.requireHeld(held)
	s.finishScript()
}

// runStalledSecondary drops the chunks for a secondary whose lease keeps running.
//
// Expected: local grants do not wait. A remote grant follows the replacement of the secondary, and is in the next copy.
func runStalledSecondary(s *simulation) {
	secondary, remote, _ := s.startCopyScript()
	local := s.addClient(s.listGateways("a"), fastScriptTTL)
	s.dropMessages(allNodes, s.selectRegion(secondary), kindImportChunk)
	request := s.queueWaiter(remote, scriptLock)
	for range 10 {
		s.addReader("a") // Its response waits, in a batch of the local gateway.
		isGranted := false
		local.runStep(func() {
			local.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: "y", Wait: true}, func(g *grant) {
				isGranted = true
				g.release("")
			})
		})
		s.runFor(2 * exchangeTime)
		s.expectCondition(isGranted, "a local client has got another lock")
	}
	s.expectWaiting(request)
	s.runFor(3 * time.Second)
	s.expectGranted(request)
	held := s.waitForGrant(request)
	s.waitForCompleteCopy()
	s.loseOwner()
	s.runFor(fastScriptTTL)
	s.requireHeld(held)
	s.finishScript()
}
