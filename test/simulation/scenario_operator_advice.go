package simulation

// In these scenarios the cluster needs a person, who follows the advice of `meridian status`.

import (
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/regional"
)

// requireOnlyWarning fails unless status has one warning, whose action contains expectedAction.
func (s *simulation) requireOnlyWarning(expectedAction string) *clusterstatus.Report {
	report := s.buildStatusReport()
	if len(report.Warnings) != 1 || !strings.Contains(report.Warnings[0].Action, expectedAction) {
		s.failCheck(checkLiveness, "status has the warnings %v, expected one that advises %q", report.Warnings,
			expectedAction)
	}
	return report
}

// runPowerFailureAdvice cuts the power of five regions. One machine of each, with a voter and a replica, stays down.
//
// Expected: status has one entry with one command, and the lock is granted within 30 s of that command.
func runPowerFailureAdvice(s *simulation) {
	s.needsWallClocks = true
	s.startDefaultTimingScript(5)
	// The promise needs correct wall clocks at the running voters. A drawn majority may include those that stay down.
	s.correctWallClocks = allNodes
	for _, n := range s.global.nodes {
		s.jumpWallClock(n)
	}
	var missing []*node
	for _, g := range s.groups[:5] {
		missing = append(missing, g.nodes[1])
		g.nodes[1].cutPower(never)
	}
	s.rebootNodes(s.selectNodes(allNodes.without(newNodeSet(missing...)).contains)...)
	s.runFor(20 * time.Second)
	report := s.requireOnlyWarning("`meridian attest stopped ")
	s.expectCondition(strings.Count(report.Warnings[0].Action, "`") == 2, "the advice has one command")
	var attested []*node
	for _, name := range report.NodesToAttest {
		attested = append(attested, s.nodesByName[name])
	}
	s.expectCondition(newNodeSet(attested...) == newNodeSet(missing...), "the command names %v", missing)
	s.attestStopped(attested...)
	waiter := s.addWaiter("a")
	s.runFor(30 * time.Second)
	s.expectGranted(waiter)
}

// runMistakenInit empties replicaCount of three replicas, and runs init on them. The file has one
// replica more than the group's founders.
//
// Expected: status does not advise a restore of the only node that has the group's log, which keeps its store.
func (s *simulation) runMistakenInit(replicaCount int) {
	s.configureScript(3, 1)
	s.policies, s.needsWallClocks, s.hasSpares = []string{"pinned"}, true, true
	s.startScript()
	g := s.groups[0]
	s.reinitializeNodes(g.nodes[:replicaCount], nil)
	s.runFor(s.getRecoveryTime())
	for _, warning := range s.buildStatusReport().Warnings {
		s.expectCondition(!strings.Contains(warning.Action, "restore"), "status advises no restore: %s; %s",
			warning.Message, warning.Action)
	}
	s.expectCondition(!g.nodes[2].roles[g.slot].member.IsEmpty(), "the last replica keeps its log")
	if replicaCount > 1 {
		s.expectAttestationOfRunningGroup(g)
	}
}

// runLossOfColocatedDisks empties two of three replicas of a group. Their nodes are voters too, and keep those stores.
//
// Expected: the attestation that status advises is accepted while every node runs, but not before the loss.
func runLossOfColocatedDisks(s *simulation) {
	s.configureScript(3, 1)
	s.policies, s.needsWallClocks, s.hasSeparateVoters, s.votersPerRegion = []string{"pinned"}, true, false, 3
	s.startScript()
	g := s.groups[0]
	held := s.holdLock("a", scriptDuration)
	for lostCount, n := range g.nodes[:2] {
		s.attestDestroyed(&meridianv1.AttestDestroyed{Group: g.name})
		s.runFor(attestationTimeout)
		s.expectCondition(!directory.FindGroup(s.directory, g.name).Destroyed,
			"the attestation is rejected after the loss of %d disks", lostCount)
		if lostCount == 0 {
			g.nodes[1].kill(never) // The first replica must not rejoin.
		}
		n.kill(never)
		n.recordDiscardedHistory()
		s.requireNoError(n.disk.RemoveAll(regional.GetStoreDirectory(n.Node, g.name)))
		n.start()
	}
	s.runFor(10 * time.Second)
	s.expectAttestationOfRunningGroup(g)
	s.expectLost(held)
}

func (s *simulation) expectAttestationOfRunningGroup(g *group) {
	s.requireOnlyWarning("`meridian attest destroyed --group " + g.name)
	s.attestDestroyed(&meridianv1.AttestDestroyed{Group: g.name})
	s.waitForOwner("b")
	s.waitForGrant(s.addWaiter("b"))
}
