package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVotersChangeOnlyWhileTheStateMachineAllowsIt(t *testing.T) {
	g, leader, followers := startGroup(t)
	isAllowed := false
	leader.member.options.MayChangeVoters = func() bool { return isAllowed }
	learner := leader.addLearner("d")
	leader.executeRequest(newRemoval(followers[0]))
	require.Equal(t, testNodeNames, leader.member.ListVoters())

	isAllowed = true
	g.runFor(time.Second)
	require.ElementsMatch(t, []string{leader.name, followers[1].name, learner.name}, leader.member.ListVoters())
}
