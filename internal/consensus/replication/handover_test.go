package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportedExitOfTheLeaderNeedsNoElectionTimeout(t *testing.T) {
	g, leader, followers := startGroup(t)
	leader.isIsolated, leader.isPaused = true, true
	for _, follower := range followers {
		g.runFor(60 * time.Millisecond)
		follower.member.ReportExit(leader.name)
	}
	g.runFor(2 * exchangeTime)
	require.True(t, followers[0].member.IsLeader() || followers[1].member.IsLeader())
}

func TestWrongReportsOfAnExitDeposeNoLeader(t *testing.T) {
	g, leader, followers := startGroup(t)
	term := leader.member.Term()
	for index, follower := range followers {
		follower.member.ReportExit(leader.name)
		followers[1-index].member.ReportExit(follower.name)
		g.runFor(2 * time.Second)
		require.Equal(t, leader.name, follower.member.Leader())
	}
	require.Equal(t, term, leader.member.Term())
}

func TestFollowersCampaignInTheOrderOfTheirLeader(t *testing.T) {
	for firstIndex := range 2 {
		g, leader, followers := startGroup(t)
		first, second := followers[firstIndex], followers[1-firstIndex]
		for _, follower := range followers {
			follower.member.SetSuccessors(leader.name, []string{first.name, second.name})
			follower.member.SetSuccessors(second.name, []string{second.name, first.name})
		}
		g.runFor(time.Second)
		leader.isIsolated = true
		g.runFor(3 * time.Second)
		require.True(t, first.member.IsLeader())
	}
}
