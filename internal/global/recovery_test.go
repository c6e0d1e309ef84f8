package global

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRestartedVoterAcknowledgesNothingUntilEveryGroupHasReported(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	start := &delegation.StartTermCommand{Term: leader.member.Term(), BranchId: 1, Unproven: true}
	leader.proposeCommand(&delegation.Command{Action: &delegation.Command_StartTerm{StartTerm: start}})
	c.runFor(time.Second)
	c.nodes["witness-1"].rebootVoter()
	c.runFor(10 * time.Second)
	require.False(t, c.nodes["witness-1"].voter.acceptor.IsCaughtUp())

	recovery := c.nodes["a"].follower.Current().Recovery.CloneVT()
	for _, group := range recovery.Groups {
		group.Intact = true
		report := &peerpb.RecoveryReport{Group: group, Recovery: recovery}
		c.nodes[group.Name].Send(&peerpb.Envelope{To: c.findLeader().name, Body: &peerpb.Envelope_RecoveryReport{RecoveryReport: report}})
	}
	c.runUntil(5*time.Second, c.nodes["witness-1"].voter.acceptor.IsCaughtUp)
}

// After a rollback of the voters, a group reports an index that the log has lost.
func TestIndexOfALostEntryDoesNotProveThatAShorterDurationIsApplied(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader()
	owner := c.nodes["a"]
	if owner == leader {
		owner = c.nodes["b"]
	}
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{
		CreateNamespace: &meridianv1.CreateNamespace{Name: "vault", Group: owner.name, Policy: meridianv1.Policy_POLICY_PINNED},
	}})
	report := &peerpb.Envelope_AcceptorReport{AcceptorReport: &peerpb.AcceptorReport{GlobalLogId: leader.voter.Directory().LogId, DirectoryIndex: 500}}
	leader.voter.Receive(&peerpb.Envelope{From: owner.name, FromRole: meridianv1.Role_ROLE_REPLICA, Body: report})
	c.isolateNodes(owner.name)
	longestMilliseconds := leader.voter.Directory().LongestDurationMs
	request := &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_SetDuration{SetDuration: &meridianv1.SetDuration{DurationMs: 5000}}}
	c.requireAdminSuccess(request)
	c.runFor(time.Minute)
	require.EqualValues(t, 5000, leader.voter.Directory().DurationMs)
	require.Equal(t, longestMilliseconds, leader.voter.Directory().LongestDurationMs)
}

func TestReportFromBeforeAChangeOfReplicasIsRejected(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	report := &peerpb.RecoveryReport{Group: &meridianv1.RecoveryGroup{Name: "a"}, BarredNodes: []string{"a"}, Challenge: leader.getReportChallenge()}
	c.addVoterNode("witness-3", "site")
	require.True(t, leader.hasReportQuorum(report))
	reloaded := *c.config
	reloaded.Nodes = append(slices.Clone(reloaded.Nodes), config.Node{Name: "d", Group: "d"})
	c.setConfig(&reloaded)
	c.now = c.now.Add(time.Second)
	require.False(t, leader.hasReportQuorum(report))
}

func TestExpiredAttestationCountsOnlyAfterABarrierQuorumOfTheSameRecovery(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	leader.proposeCommand(leader.newTermStart(true))
	c.runFor(time.Second)
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AttestStopped{AttestStopped: &meridianv1.AttestStopped{Nodes: []string{"a", "b", "c"}}}})
	newReport := func(group string, isIntact bool) *peerpb.RecoveryReport {
		return &peerpb.RecoveryReport{Group: &meridianv1.RecoveryGroup{Name: group, Intact: isIntact}, Recovery: leader.Directory().Recovery, Challenge: leader.getReportChallenge()}
	}
	leader.receiveRecoveryReport(newReport("a", false))
	leader.receiveRecoveryReport(newReport("b", true))
	c.runFor(time.Minute)
	for group, hasQuorum := range map[string]bool{"a": true, "b": false, "c": false} {
		require.Equal(t, hasQuorum, leader.hasReportQuorum(newReport(group, false)), group)
	}
	leader.proposeCommand(leader.newTermStart(true))
	c.runFor(time.Second)
	require.False(t, leader.hasReportQuorum(newReport("a", false)))
}
