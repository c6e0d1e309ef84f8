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
