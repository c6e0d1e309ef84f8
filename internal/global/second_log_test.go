package global

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestGroupThatTheDirectoryOmitsReportsLast(t *testing.T) {
	c := newCluster(t)
	c.runUntil(time.Minute, func() bool { return c.findLeader() != nil && c.findLeader().voter.Directory().GetLogId() != 0 })
	c.runFor(5 * time.Second)
	voter := c.findLeader().voter
	sendReport := func(group string, applied *meridianv1.Recovery) (isAccepted bool) {
		voter.leader.receiveRecoveryReport(&peerpb.RecoveryReport{
			Recovery: applied, Group: &meridianv1.RecoveryGroup{Name: group}, BarredNodes: []string{group}, Challenge: voter.leader.getReportChallenge(),
		})
		c.runFor(time.Second)
		return directory.FindRecoveryGroup(voter.Directory().Recovery, group).GetReported()
	}
	early := voter.Directory().Recovery.CloneVT()
	directory.AwaitGroup(early, "omitted", "f")
	for _, group := range []string{"a", "b", "c", "d", "e"} {
		require.True(t, sendReport(group, early))
	}
	require.False(t, sendReport("omitted", early))
	require.True(t, sendReport("omitted", voter.Directory().Recovery))
}
