package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/delegation"
	"github.com/cinderholt/meridian/internal/peerpb"
)

func TestRestartedVoterAcknowledgesNothingUntilEveryGroupHasReported(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	start := &delegation.StartTermCommand{Term: leader.member.Term(), BranchId: 1, Unproven: true}
	leader.proposeCommand(&delegation.Command{Action: &delegation.Command_StartTerm{StartTerm: start}})
	c.runFor(time.Second)
	c.nodes["witness-1"].startVoter(c.nodes["witness-1"].fs.Clone())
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
