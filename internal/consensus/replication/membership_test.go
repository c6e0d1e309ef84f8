package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestVotersChangeOnlyWhileTheStateMachineAllowsIt(t *testing.T) {
	g, leader, followers := startGroup(t)
	isAllowed := false
	leader.member.options.MayChangeVoters = func(string) bool { return isAllowed }
	learner := leader.addLearner("spare")
	leader.executeRequest(newRemoval(followers[0]))
	require.Equal(t, testNodeNames, leader.member.ListVoters())

	isAllowed = true
	g.runFor(time.Second)
	require.ElementsMatch(t, []string{leader.name, followers[1].name, learner.name}, leader.member.ListVoters())
}

// The removed member has acknowledged its removal, but has not learned that it is committed.
func TestRemovedMemberProvesNothingAboutTheRemainingOne(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.executeRequest(newRemoval(followers[0]))
	g.runFor(time.Second)

	image := leader.fs.Clone()
	g.interceptMessage = func(*peerpb.Envelope) bool { return len(leader.member.ListVoters()) == 2 }
	leader.executeRequest(newRemoval(followers[1]))
	leader.commit("lost")
	g.interceptMessage, g.inFlight = nil, nil
	leader.rebootMember(image)
	g.runFor(5 * time.Second)
	require.False(t, g.waitForLeader().member.IsHistoryProven())
}
