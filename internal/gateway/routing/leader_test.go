package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRegisteredLeaderIsPreferredInAnyTerm(t *testing.T) {
	f := newFixture(t)
	g := f.router.findGroup("east")
	declareUnregisteredLeader := func() {
		info := &peerpb.LeaderInfo{Group: "east", Leader: "east-2", Term: 100, IsUnregistered: true}
		f.receive(&peerpb.Envelope{From: info.Leader, Body: &peerpb.Envelope_LeaderInfo{LeaderInfo: info}})
	}
	declareUnregisteredLeader()
	require.Equal(t, "east-1", g.leader, "the registered leader is responsive")

	delete(f.leaders, "east-1")
	f.advanceClock(leaderInactivityTimeout)
	declareUnregisteredLeader()
	require.Equal(t, "east-1", g.leader, "the registered leader may be behind a delay spike")

	f.advanceClock(f.config.Timing.UnreachableTimeout)
	declareUnregisteredLeader()
	f.declareLeader("east-1", 1, int64(f.now)-1)
	require.Equal(t, "east-2", g.leader, "a delayed reply may be from a deposed leader")

	f.leaders["east-1"] = 1
	f.advanceClock(leaderQueryInterval + actor.TickInterval)
	require.Equal(t, "east-1", g.leader)
}
