package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
)

// The commit index is not synced by itself, so the restarted member has not applied "x".
func TestRestartedSoleVoterConfirmsNoReadBeforeItsFirstCommit(t *testing.T) {
	g, voter, followers := startGroup(t)
	for _, follower := range followers {
		voter.executeRequest(newRemoval(follower))
	}
	require.True(t, voter.member.Propose([]byte("x")))
	g.runFor(exchangeTime)
	voter.restartMember()
	var readStates []string
	for range 1000 {
		voter.member.ReadIndex(func(isConfirmed bool) {
			if isConfirmed {
				readStates = append(readStates, voter.state)
			}
		})
		voter.member.Flush()
		g.runFor(actor.TickInterval)
	}
	require.NotEmpty(t, readStates)
	require.Equal(t, "x", readStates[0])
}
