package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartedMemberResumesItsCatchUpWithoutAQuorum(t *testing.T) {
	for _, wasCaughtUp := range []bool{true, false} {
		g, leader, followers := startGroup(t)
		follower := followers[0]
		require.True(t, leader.member.Propose([]byte("revocation")))
		g.runFor(time.Second)
		require.Equal(t, "revocation", follower.state)
		applied := follower.member.Applied()
		follower.member.SyncCatchUp(true)
		follower.member.SyncCatchUp(wasCaughtUp)

		follower.isIsolated, follower.state = true, ""
		follower.restartMember()
		g.runFor(exchangeTime)
		require.Equal(t, wasCaughtUp, follower.member.SyncCatchUp(false), "wasCaughtUp=%t", wasCaughtUp)
		if wasCaughtUp {
			require.Equal(t, applied, follower.member.Applied())
			require.Equal(t, "revocation", follower.state)
		}
	}
}
