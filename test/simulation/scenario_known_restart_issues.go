package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// These scenarios are elements of KnownIssues in which an operator stops or reconnects nodes as the manual says.
var (
	ReconnectionOfOldVoter    = Scenario{"reconnection-of-old-voter", func(s *simulation) { s.runReconnectionOfVoter(false) }}
	RepeatedRestoreOfReplicas = Scenario{"repeated-restore-of-replicas", func(s *simulation) { s.runLateRestoreOfReplicas(true) }}
	PlannedStopOfGateway      = Scenario{"planned-stop-of-gateway", func(s *simulation) { s.runStopOfGateway(true) }}
)

// runReconnectionOfVoter restores a cluster while region c is cut off, and then reconnects it.
//
// Expected: the restored voters keep running.
func (s *simulation) runReconnectionOfVoter(isRestoredFirst bool) {
	s.startPinnedScript(1, 1, 1)
	backup, region := s.directory, s.selectRegion("c")
	s.isolateNodes(region)
	s.reinitializeNodes(s.selectNodes(allNodes.without(region).contains), backup)
	if isRestoredFirst {
		s.reinitializeNodes(s.selectNodes(region.contains), backup)
	}
	s.runFor(10 * time.Second)
	reconnectedAt := s.now
	s.healNetwork()
	s.runFor(20 * time.Second)
	for _, n := range s.global.nodes {
		if !region.contains(n) && (!n.isRunning || n.startedAt > reconnectedAt) {
			s.failCheck(CheckKnownIssue, "the restored voter %s exited after the reconnection", n)
		}
	}
}

// runLateRestoreOfReplicas restores a cluster while two of three replicas are powered off. They
// are restored later, after they have run with their old disks if doOldDisksRun.
//
// Expected: the cluster then serves without an attestation.
func (s *simulation) runLateRestoreOfReplicas(doOldDisksRun bool) {
	s.startPinnedScript(3, 1)
	g, backup := s.groups[0], s.directory
	missing := g.nodes[1:3]
	for _, n := range missing {
		n.cutPower(never)
	}
	for _, n := range s.nodes {
		n.wallClockError = 0 // Step 1 of the runbook's restore.
	}
	s.reinitializeNodes(s.selectNodes(func(n *node) bool { return !slices.Contains(missing, n) }), backup)
	if s.runFor(10 * time.Second); doOldDisksRun {
		for _, n := range missing {
			n.start()
		}
		s.runFor(10 * time.Second)
	}
	for _, n := range missing {
		s.restoreNode(n, restorePlan{backup: backup}, s.now)
		n.start()
		s.runFor(scriptDuration)
	}
	waiter := s.addWaiter("a")
	if s.runFor(s.getRecoveryTime()); waiter.grant != nil {
		return
	}
	warnings := s.buildStatusReport().Warnings
	s.attestStopped(g.nodes...)
	s.runFor(s.getRecoveryTime())
	s.waitForGrant(waiter)
	s.failCheck(CheckKnownIssue, "there was no grant within %s of the last init: %s", s.getRecoveryTime(), warnings[0].Message)
}

// runStopOfGateway stops the gateway of a waiting HTTP call just before its turn. If isPlanned, the gateway
// first closes its adapter's connection, as a drain does. The caller repeats the call at another gateway.
//
// Expected: that call, which is open 100 ms after its turn, gets the lock.
func (s *simulation) runStopOfGateway(isPlanned bool) {
	s.startPinnedScript(3, 1)
	stopped, other := s.listGateways("b")[0], s.listGateways("a")[0]
	held := s.holdLock("a", scriptDuration)
	execute := func(gateway *node, request *meridianv1.Request) (result *meridianv1.Response) {
		gateway.executeCall(request, func(response *meridianv1.Response, _ time.Duration) { result = response })
		s.waitForInstant("the call is answered", func() bool { return result != nil })
		return result
	}
	request := &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, Namespace: scriptNamespace, SessionId: 1,
		Attach: &meridianv1.Attach{Nonce: 1, TtlMs: clock.ToMilliseconds(scriptDuration)},
	}
	request = &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: scriptNamespace, SessionId: 1, Incarnation: execute(stopped, request).Incarnation,
		Name: scriptLock, AcquireId: 1, SingleUse: true, Wait: true,
	}
	if status := execute(stopped, request).Status; status != meridianv1.Status_STATUS_QUEUED {
		s.failCheck(checkLiveness, "the acquisition got %s, expected STATUS_QUEUED", status)
	}
	s.runFor(time.Second / 2)
	if gateway := stopped.roles[roleGateway]; isPlanned {
		gateway.post(func() { gateway.router.Disconnect(gateway.adapter.route) })
		s.runFor(exchangeTime)
	}
	stopped.kill(never)
	s.runFor(exchangeTime)
	s.releaseLock(held)
	s.runFor(2 * exchangeTime)
	switch status := execute(other, request).Status; status {
	case meridianv1.Status_STATUS_OK:
	case meridianv1.Status_STATUS_NOT_HELD:
		s.failCheck(CheckKnownIssue, "the repeated call was told that its acquisition had ended")
	default:
		s.failCheck(checkLiveness, "the repeated call got %s, expected STATUS_OK", status)
	}
}
