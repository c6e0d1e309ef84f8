package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func init() {
	Directed = append(Directed,
		Scenario{"split-at-ownership-release", runSplitAtOwnershipRelease},
		Scenario{"split-at-transfer", runSplitAtTransfer},
		Scenario{"pinned-split-at-transfer", runPinnedSplitAtTransfer},
		Scenario{"source-lost-at-transfer", runSourceLostAtTransfer},
		Scenario{"pinned-source-destroyed-at-transfer", runPinnedSourceDestroyedAtTransfer},
		Scenario{"holder-lost-with-outcome", runHolderLostWithOutcome},
		Scenario{"handle-behind-split-at-transfer", runHandleBehindSplitAtTransfer})
}

// startSplitScript needs four regions for both sides of the split to serve.
func (s *simulation) startSplitScript(regionCount int) {
	s.configureScript([]int{3, 1, 1, 1}[:regionCount]...)
	s.witnessCount, s.timing.DelegationDuration = 2, probeTTL
	s.startScript()
}

func (s *simulation) isolateSource() { s.isolateNodes(s.selectRegion("a").with(s.selectRegion("c"))) }

// transferUnnoticed completes a move to region b, of which the replicas and gateways of uninformed do not learn.
func (s *simulation) transferUnnoticed(uninformed nodeSet) {
	release := s.moveUntilOwnershipRelease()
	s.dropMessages(allNodes, uninformed, kindDirectory)
	s.removeRules(release)
	s.waitForInstant("the move completes", func() bool { return s.getScriptNamespace().Group == "b" })
}

// transferBehindSplit completes a move to region b, of which regions a and c do not learn.
func (s *simulation) transferBehindSplit() {
	s.transferUnnoticed(s.selectRegion("a").with(s.selectRegion("c")))
	s.isolateSource()
}

// runSplitAtOwnershipRelease hides the outcome of a move from its source, whose lease keeps running.
//
// Expected: the holder on the source's side keeps its lock.
func runSplitAtOwnershipRelease(s *simulation) {
	s.startSplitScript(3)
	held := s.holdLock("a", probeTTL)
	s.moveUntilOwnershipRelease()
	s.requireHeld(held)
	s.isolateSource()
	s.runFor(2 * probeTTL)
	s.requireHeld(held)
	s.finishScript()
}

// runSplitAtTransfer is runSplitAtOwnershipRelease with a destination that serves, and has a waiter and a forced release.
//
// Expected: the holder keeps its lock, during the split and after it.
func runSplitAtTransfer(s *simulation) {
	s.startSplitScript(4)
	held := s.holdLock("a", probeTTL)
	s.transferBehindSplit()
	s.runFor(time.Second)
	waiter, isForced := s.addWaiter("b"), false
	query := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Namespace: held.Namespace, Name: held.Name, Token: held.Token()}
	forcer := s.addClient(s.listGateways("b"))
	forcer.runStep(func() { forcer.sendQuery(query, func(_ *clientcore.Query, err error) { isForced = err == nil }) })
	s.runFor(7 * probeTTL)
	forcer.runStep(func() { forcer.core.Close(nil) })
	s.runFor(time.Second)
	s.healNetwork()
	s.runFor(2 * probeTTL)
	s.requireHeld(held)
	s.expectWaiting(waiter)
	s.expectCondition(!isForced, "the forced release is not confirmed")
	s.finishScript()
}

// runPinnedSplitAtTransfer isolates the source of a pinned namespace: before the transfer in half of the seeds, and otherwise after it.
//
// Expected: the holder in the source's region keeps its lock, during the split and after it.
func runPinnedSplitAtTransfer(s *simulation) {
	held := s.startPinnedSourceScript()
	if s.seed%2 == 0 {
		s.moveUntilOwnershipRelease()
	} else {
		s.transferUnnoticed(s.selectRegion("a"))
	}
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("b")
	s.runFor(5 * scriptDuration)
	s.healNetwork()
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
	s.expectWaiting(waiter)
	s.finishScript()
}

// runPinnedSourceDestroyedAtTransfer destroys the source's region before it has confirmed the outcome.
//
// Expected: the destination expires the holder after the attestation, which the source would have needed as the owner too.
func runPinnedSourceDestroyedAtTransfer(s *simulation) {
	held := s.startPinnedSourceScript()
	s.transferUnnoticed(s.selectRegion("a"))
	s.destroyRegion("a")
	waiter := s.addWaiter("b")
	s.runFor(3 * scriptDuration)
	s.expectWaiting(waiter)
	s.attestDestroyed(&meridianv1.AttestDestroyed{Region: "a"})
	s.waitForGrant(waiter)
	s.expectLost(held)
	s.finishScript()
}

func (s *simulation) startPinnedSourceScript() *grant {
	s.configureScript(3, 1, 1)
	s.policies = []string{"pinned"}
	s.startScript()
	return s.holdLock("a", scriptDuration)
}

// runSourceLostAtTransfer stops the source's region before it has confirmed the outcome.
//
// Expected: once its lease has expired, the destination expires the holder.
func runSourceLostAtTransfer(s *simulation) {
	s.startSplitScript(4)
	s.livenessTimeout += 2 * probeTTL
	held := s.holdLock("a", probeTTL)
	s.transferBehindSplit()
	s.healNetwork()
	s.isolateNodes(s.selectRegion("a"))
	s.holdLock("b", scriptDuration)
	s.expectLost(held)
	s.finishScript()
}

// runHolderLostWithOutcome pauses the holder in the instant in which the split ends.
//
// Expected: the next grant follows the last deadline from the source.
func runHolderLostWithOutcome(s *simulation) {
	s.startSplitScript(4)
	held := s.holdLock("a", probeTTL)
	s.transferBehindSplit()
	waiter := s.addWaiter("b")
	s.runFor(2 * probeTTL)
	held.client.pauseUntil(s.now + 2*probeTTL)
	s.healNetwork()
	s.waitForGrant(waiter)
	s.finishScript()
}

// runHandleBehindSplitAtTransfer renews an HTTP session at the source, while another caller closes it at the destination.
//
// Expected: the source renews it throughout, and the close is not confirmed until the split has ended.
func runHandleBehindSplitAtTransfer(s *simulation) {
	s.startSplitScript(4)
	source, destination := s.listGateways("a")[0], s.listGateways("b")[0]
	opened := s.executeHTTPCall(source, &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, Namespace: scriptNamespace, SessionId: 1,
		Attach: &meridianv1.Attach{Nonce: 1, TtlMs: clock.ToMilliseconds(probeTTL)},
	})
	closeSession := func() meridianv1.Status {
		return s.executeHTTPCall(destination, &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Namespace: scriptNamespace, SessionId: 1, Incarnation: opened.Incarnation, SingleUse: true,
		}).Status
	}
	s.transferBehindSplit()
	for range 4 {
		s.runFor(probeTTL / 2)
		renewed := s.executeHTTPCall(source, &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_RENEW, Namespace: scriptNamespace, SingleUse: true,
			SessionIds: []uint64{1}, Incarnations: []uint64{opened.Incarnation},
		})
		s.expectCondition(slices.Equal(renewed.Renewals, []uint64{1}), "the source renews the session: {%v}", renewed)
		s.expectCondition(closeSession() != meridianv1.Status_STATUS_OK, "the destination does not close the session")
	}
	s.healNetwork()
	s.waitForCondition("the source confirms the move", func() bool { return !directory.AwaitsSource(s.getScriptNamespace()) })
	s.runFor(time.Second)
	s.expectCondition(closeSession() == meridianv1.Status_STATUS_OK, "the destination closes the session")
	s.finishScript()
}
