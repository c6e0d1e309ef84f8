package simulation

// In these scenarios the first voter is initialized again, with the file from before two others were added.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

var (
	initBesideOutdatedReplica = Scenario{"init-beside-outdated-replica", runInitBesideOutdatedReplica}
	groupsAlternateLogs       = Scenario{"groups-alternate-logs", runGroupsAlternateLogs}
)

func init() {
	LongDirected = append(LongDirected, initBesideOutdatedReplica, groupsAlternateLogs)
}

// startGrownScript returns the file from before the voters were added, and a backup of that time.
func (s *simulation) startGrownScript(groupSizes ...int) (*config.Config, *meridianv1.Directory) {
	s.startPinnedScript(groupSizes...)
	addedVoters, outdatedConfig := s.removeAllVotersButFirst()
	backup := s.directory
	s.addVoters(addedVoters)
	return outdatedConfig, backup
}

func (s *simulation) initializeFirstVoter(outdatedConfig *config.Config, backup *meridianv1.Directory) {
	currentConfig := s.config
	s.config = outdatedConfig
	s.reinitializeNodes(s.global.nodes[:1], backup)
	s.config = currentConfig
	for _, n := range s.global.nodes {
		n.wallClockError = 0 // Either log must be able to finish a recovery.
	}
}

// runInitBesideOutdatedReplica gives the outdated file to the owner's leader and to its region's gateways too.
//
// Expected: a holder keeps its lock, no gateway denies a namespace, and another replica leads.
func runInitBesideOutdatedReplica(s *simulation) {
	outdatedConfig, backup := s.startGrownScript(3, 1)
	g := s.groups[0]
	outdated, _ := s.splitMembers(g)
	s.expectSecondLogIgnored(func() {
		reloadConfig(append(s.listGateways("a"), outdated), outdatedConfig)
		s.initializeFirstVoter(outdatedConfig, backup)
	})
	s.expectLeaderOtherThan(g, outdated)
	reloadConfig(s.nodes, s.config)
}

// runGroupsAlternateLogs lets each group report to the second log, but never all of them at once.
//
// Expected: that log grants nothing while group b serves under the first.
func runGroupsAlternateLogs(s *simulation) {
	outdatedConfig, backup := s.startGrownScript(1, 1, 1)
	for _, n := range s.global.nodes[1:] { // A node that the file omits would block the second log by connecting.
		formerRole := *s.config.FindNode(n.Name)
		formerRole.Voter = false
		outdatedConfig.Nodes = append(outdatedConfig.Nodes, formerRole)
	}
	a, b, c := s.groups[0].nodes, s.groups[1].nodes, s.groups[2].nodes
	s.startMove("b")
	s.runFor(3 * scriptDuration)
	s.initializeFirstVoter(outdatedConfig, backup)
	reloadConfig(slices.Concat(a, b), outdatedConfig)
	s.runFor(20 * time.Second)
	reloadConfig(slices.Concat(a, b), s.config)
	s.runFor(s.getRecoveryTime())
	held := s.holdLock("b", scriptDuration)

	reloadConfig(slices.Concat(a, c, s.listGateways("a")), outdatedConfig)
	s.runFor(s.getRecoveryTime())
	s.addContender("a")
	s.runFor(30 * time.Second)
	s.requireHeld(held)
	reloadConfig(s.nodes, s.config)
}
