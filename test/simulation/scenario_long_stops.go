package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// These scenarios are elements of KnownIssues in which a stop without a reboot ends a lock with a long TTL.
var (
	RestartAfterLongStop = Scenario{"restart-after-long-stop", runRestartAfterLongStop}
	LongStopOfCluster    = Scenario{"long-stop-of-cluster", runLongStopOfCluster}
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"long-stop-with-one-reboot", runLongStopWithOneReboot},
		Scenario{"long-stop-before-registration", runLongStopBeforeRegistration})
	KnownIssues = append(KnownIssues, RestartAfterLongStop, LongStopOfCluster)
}

const (
	// longStopDuration outlasts every marker.
	longStopDuration = protocol.MaxValidity + 4*time.Second
	longStopTTL      = 2 * time.Minute
)

func (s *simulation) stopNodesFor(nodes []*node, duration time.Duration) {
	for _, n := range nodes {
		n.kill(s.now + duration)
	}
	s.runFor(duration)
}

// runLongStopWithOneReboot stops the group, and reboots one replica, which may win the election.
//
// Expected: the holder keeps its lock.
func runLongStopWithOneReboot(s *simulation) {
	held, nodes := s.startLongScriptWithThreeReplicas(longStopTTL), s.groups[0].nodes
	s.runFor(time.Second)
	nodes[s.seed%3].cutPower(s.now + longStopDuration)
	s.stopNodesFor(nodes, longStopDuration)
	s.runFor(longStopTTL)
	s.requireHeld(held)
	s.finishScript()
}

// runLongStopBeforeRegistration stops the group again while the history that follows its first stop waits.
//
// Expected: the holder keeps its lock.
func runLongStopBeforeRegistration(s *simulation) {
	held, nodes := s.startLongScriptWithThreeReplicas(longStopTTL), s.groups[0].nodes
	s.stopNodesFor(nodes, longStopDuration)
	s.runFor(s.timing.DelegationDuration)
	s.stopNodesFor(nodes, longStopDuration)
	s.runFor(longStopTTL)
	s.requireHeld(held)
	s.finishScript()
}

// runRestartAfterLongStop restarts the group's processes again before they have a leader.
//
// Expected: the holder keeps its lock.
func runRestartAfterLongStop(s *simulation) {
	held, nodes := s.startLongScriptWithThreeReplicas(longStopTTL), s.groups[0].nodes
	s.stopNodesFor(nodes, longStopDuration)
	s.runFor(time.Millisecond)
	s.stopNodesFor(nodes, time.Second)
	s.finishLongStopIssue(held)
}

// runLongStopOfCluster stops the process of every node.
//
// Expected: the holder keeps its lock.
func runLongStopOfCluster(s *simulation) {
	held := s.startLongScriptWithThreeReplicas(longStopTTL)
	s.stopNodesFor(s.nodes, longStopDuration)
	s.finishLongStopIssue(held)
}

func (s *simulation) finishLongStopIssue(held *grant) {
	s.livenessTimeout += 2 * protocol.MaxLongTTL
	s.runFor(longStopTTL)
	s.finishKnownIssue(held.Deadline() != 0, "the holder has lost its lock (global recovery: %t)", s.directory.LongPrefixValidity != nil)
}
