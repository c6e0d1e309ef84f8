package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// A rollback may have erased the registration of a successor, which runs on a clone and the silent replica.
func TestIntactGroupWithoutNamespacesNeedsABarrierQuorum(t *testing.T) {
	c := startCluster(t)
	leader := c.findLeader().voter.leader
	sendReport := func(group *meridianv1.RecoveryGroup, barredNodes ...string) (isAccepted bool) {
		recovery := leader.Directory().Recovery
		leader.receiveRecoveryReport(&peerpb.RecoveryReport{Group: group, Recovery: recovery, BarredNodes: barredNodes, Challenge: leader.getReportChallenge()})
		c.runFor(time.Second)
		current := leader.Directory().Recovery
		return current.Id != recovery.Id || directory.FindRecoveryGroup(current, group.Name).Reported
	}
	newIntactGroup := func(name string, runningPolicies ...meridianv1.Policy) *meridianv1.RecoveryGroup {
		return &meridianv1.RecoveryGroup{Name: name, Intact: true, RunningPolicies: runningPolicies}
	}
	leader.proposeCommand(leader.newTermStart(true))
	c.runFor(time.Second)
	for _, name := range []string{"a", "b", "c"} {
		require.True(t, sendReport(newIntactGroup(name)), "a verifying round needs no quorum")
	}
	require.True(t, sendReport(newIntactGroup("d", meridianv1.Policy_POLICY_ANY_PEER)))
	require.True(t, sendReport(&meridianv1.RecoveryGroup{Name: "e"}, "e"))
	require.False(t, leader.Directory().Recovery.Verifying)

	require.False(t, sendReport(newIntactGroup("a")))
	require.Equal(t, []string{"a"}, leader.listUnbarredNodes())
	require.True(t, sendReport(newIntactGroup("a"), "a"))
	require.True(t, sendReport(newIntactGroup("d")), "a group that has kept a namespace has no successor")
	c.config.RecoverByMachines = new(true)
	require.True(t, sendReport(newIntactGroup("b")), "unique hardware IDs exclude a clone")
}
