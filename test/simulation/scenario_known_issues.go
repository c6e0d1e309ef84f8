package simulation

import (
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// CheckKnownIssue is the Violation.Check of the one condition that a scenario of KnownIssues is expected to violate.
const CheckKnownIssue = "known issue"

// KnownIssues are the expected failures of test/knownissues.
var KnownIssues = []Scenario{
	LongStopDuringSplit, LongStopOfPinnedGroup, RebootedPeersWithMachinesDown, LateAttestationOfRestoredReplica,
	TakeoverAfterGroupRebuild, TakeoverBesideStalledGroup, TakeoverAfterLongStopOfVoters, RecoveryWithWrongWallClocks,
	RevertToReplacedStore,
}

// startDefaultTimingScript starts regionCount regions, each with three machines that have every role.
func (s *simulation) startDefaultTimingScript(regionCount int) {
	s.configureOutages(regionCount)
	s.groupSizes[0], s.policies, s.hasSeparateVoters, s.hasSeparateGateways, s.votersPerRegion = 3, s.policies[:1], false, false, 3
	s.hasSharedNodes = false
	s.wanDelay, s.lanDelay, s.diskDelay = 125*time.Millisecond, min(s.lanDelay, time.Millisecond), min(s.diskDelay, 2*time.Millisecond)
	s.startScript()
	s.waitUntil(s.checkMembersVote)
}

// recordKnownIssue describes the cluster's present state unless isCorrect. Run reports that only after all other checks have passed.
func (s *simulation) recordKnownIssue(isCorrect bool, format string, values ...any) {
	if !isCorrect {
		s.knownIssue = strings.Join(append([]string{fmt.Sprintf(format, values...)}, s.listAnomalies()...), "; ")
	}
}

func (s *simulation) finishKnownIssue(isCorrect bool, format string, values ...any) {
	s.recordKnownIssue(isCorrect, format, values...)
	s.finishScript()
}

// listAnomalies describes what keeps the cluster from serving, so that a test can tell its known issue from another.
func (s *simulation) listAnomalies() (anomalies []string) {
	add := func(format string, values ...any) { anomalies = append(anomalies, fmt.Sprintf(format, values...)) }
	if recovery := s.directory.GetRecovery(); recovery != nil {
		var awaitedGroups []string
		for _, g := range recovery.Groups {
			if !g.Reported {
				awaitedGroups = append(awaitedGroups, g.Name)
			}
		}
		add("the global recovery (verifying: %t) awaits the groups %v", recovery.Verifying, awaitedGroups)
	}
	for _, namespace := range s.directory.GetNamespaces() {
		if namespace.Group == "" && !namespace.Deleted {
			add("%s has no owner (suspended at %q)", namespace.Name, namespace.SuspendedGroup)
		}
	}
	for _, g := range s.directory.GetGroups() {
		for _, lease := range g.Leases {
			if lease.PreviousTerms != nil && lease.Policy == meridianv1.Policy_POLICY_ANY_PEER {
				add("the lease of %s has previous terms", g.Name)
			}
		}
	}
	for _, g := range s.groups {
		for r := range g.iterateRoles {
			status := r.member.GetStatus()
			if status.State == "recovering" {
				add("%s is recovering (awaited: %v, unverified: %v)", r, status.AwaitedNodes, status.UnverifiedNodes)
			} else if status.State != "leader" && status.State != "follower" {
				add("%s is %s", r, status.State)
			}
		}
		if leader := g.findLeader(); leader != nil && leader.replica != nil {
			if !leader.replica.IsRegistered() {
				add("the history of %s is not registered", g.name)
			}
			for _, namespace := range leader.replica.GetStatus().Namespaces {
				if !namespace.Serving {
					add("%s does not serve %s", g.name, namespace.Name)
				}
			}
		}
	}
	return anomalies
}
