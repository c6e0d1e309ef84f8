package simulation

// In these scenarios a voter runs a second global log, of which it is the majority.

import (
	"errors"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
)

// laterNamespace is in the cluster's log, and not in the second one.
const laterNamespace = "later"

var (
	secondLogInOutage    = Scenario{"second-log-in-outage", func(s *simulation) { s.runReturnOfSoleVoter(false, true) }}
	secondBranchInOutage = Scenario{"second-branch-in-outage", runSecondBranchInOutage}
)

func init() {
	LongDirected = append(LongDirected, secondLogInOutage, secondBranchInOutage,
		Scenario{"rollback-to-sole-voter", runRollbackToSoleVoter},
		Scenario{"restore-with-fewer-voters", runRestoreWithFewerVoters},
	)
}

// startSoleVoterScript returns the voters that it has removed and stopped, and the file that every other node has.
func (s *simulation) startSoleVoterScript() (addedVoters []*node, soleVoterConfig *config.Config) {
	s.startPinnedScript(1, 1)
	return s.removeAllVotersButFirst()
}

func (s *simulation) removeAllVotersButFirst() (addedVoters []*node, soleVoterConfig *config.Config) {
	addedVoters = s.global.nodes[1:]
	s.removeMembers(s.global, addedVoters)
	for _, n := range addedVoters {
		n.kill(never)
	}
	soleVoterConfig = s.buildConfigWithoutNodes(addedVoters...)
	reloadConfig(s.nodes, soleVoterConfig)
	s.runFor(scriptDuration)
	return addedVoters, soleVoterConfig
}

func (s *simulation) addVoters(voters []*node) {
	reloadConfig(s.nodes, s.config)
	for _, n := range voters {
		n.emptyDataDirectory()
		n.start()
		s.waitForCondition("the added voter votes", func() bool {
			s.addMember(s.global, n)
			s.runFor(time.Second)
			return s.global.isVoting(n)
		})
	}
	s.runFor(3 * scriptDuration)
}

// expectSecondLogIgnored calls startSecondLog while a client holds the lock. One region's gateways restart meanwhile.
func (s *simulation) expectSecondLogIgnored(startSecondLog func()) {
	held := s.holdLock("a", scriptDuration)
	s.waitForCondition("the namespace is created", func() bool {
		s.createNamespace(laterNamespace)
		s.runFor(time.Second)
		return directory.FindNamespace(s.directory, laterNamespace) != nil
	})
	startSecondLog()
	readers := []*client{s.addClient(s.listGateways("a")), s.addClient(s.listGateways("b"))}
	for second := range 60 {
		if second == 30 {
			for _, n := range s.listGateways("b") {
				n.kill(s.now + exchangeTime)
			}
		}
		for _, reader := range readers {
			reader.runStep(func() { reader.requireNamespaceExists(laterNamespace) })
		}
		s.runFor(time.Second)
	}
	s.requireHeld(held)
}

func (c *client) requireNamespaceExists(namespace string) {
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: namespace, Name: scriptLock}
	c.sendQuery(request, func(_ *clientcore.Query, err error) {
		if errors.Is(err, clientcore.ErrNotFound) {
			c.simulation.failCheck(checkReads, "%s was told of an existing namespace: %v", c.name, err)
		}
	})
}

// runReturnOfSoleVoter restores a cluster with two more voters while its only voter is powered off.
// That one then boots.
// If isGlobalGroupDown, the other voters stop before that.
//
// Expected: a holder in the restored cluster keeps its lock, and no gateway denies a namespace of that cluster.
func (s *simulation) runReturnOfSoleVoter(hasCurrentConfig, isGlobalGroupDown bool) {
	addedVoters, _ := s.startSoleVoterScript()
	soleVoter := s.global.nodes[0]
	s.restoreWithout(soleVoter, true)
	s.runFor(s.getRecoveryTime())
	s.expectSecondLogIgnored(func() {
		s.runFor(time.Minute)
		if hasCurrentConfig {
			soleVoter.config = s.config
		}
		for _, n := range addedVoters {
			if isGlobalGroupDown {
				n.kill(never)
			}
		}
		soleVoter.start()
	})
}

// runSecondBranchInOutage returns the first voter to its disk and file from before two others were added, which stop.
//
// Expected: the same, although that voter's directory has the ID of the cluster's log.
func runSecondBranchInOutage(s *simulation) {
	addedVoters, soleVoterConfig := s.startSoleVoterScript()
	image := s.saveClusterImage()
	s.addVoters(addedVoters)
	s.expectSecondLogIgnored(func() {
		for _, n := range addedVoters {
			n.kill(never)
		}
		s.rollBackDisks(s.global.nodes[:1], image, true)
		s.global.nodes[0].config = soleVoterConfig
	})
}

// runRollbackToSoleVoter returns every voter to an image from before the last two were added. They
// keep the current file.
//
// Expected: the groups follow the log of the first voter, because the others have none.
func runRollbackToSoleVoter(s *simulation) {
	addedVoters, _ := s.startSoleVoterScript()
	for _, n := range addedVoters {
		n.emptyDataDirectory()
	}
	image := s.saveClusterImage()
	s.addVoters(addedVoters)
	logID := s.directory.LogId
	s.rollBackDisks(s.global.nodes, image, true)
	s.pollUntil(repairInterval, func() bool { // The sole voter need not be in the majority that has correct wall clocks.
		s.repairWallClocks()
		return false
	})
	s.runFor(s.getRecoveryTime())
	s.expectCondition(s.directory.LogId != logID && s.directory.Recovery == nil, "a new log has recovered")
	s.waitForGrant(s.addContender("a"))
}

// runRestoreWithFewerVoters restores the global group on one of its three voters, while the other nodes keep running.
//
// Expected: the groups ignore that log until they load the file that omits the other voters.
func runRestoreWithFewerVoters(s *simulation) {
	s.startPinnedScript(1, 1)
	held := s.holdLock("a", scriptDuration)
	for _, n := range s.global.nodes[1:] {
		n.destroy()
	}
	s.config = s.buildConfigWithoutNodes(s.global.nodes[1:]...)
	s.reinitializeNodes(s.global.nodes[:1], s.directory)
	s.global.nodes[0].wallClockError = 0
	s.runFor(time.Minute)
	s.requireHeld(held)

	reloadConfig(s.nodes, s.config)
	s.runFor(s.getRecoveryTime())
	s.expectLost(held)
	s.waitForGrant(s.addContender("a"))
}
