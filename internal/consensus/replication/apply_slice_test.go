package replication

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
)

const slowApplyTime = 10 * time.Millisecond

// slowStateMachine takes slowApplyTime for each entry, whatever its size.
type slowStateMachine struct{ *testNode }

func (m slowStateMachine) Apply(index uint64, data []byte) {
	m.testNode.Apply(index, data)
	m.now = m.now.Add(slowApplyTime)
}

func (slowStateMachine) MayApplyEarly(uint64) bool { return true }

func TestFlushAppliesShortCostlyEntriesInSlices(t *testing.T) {
	const entryCount = 30
	for _, isLeaderSlow := range []bool{false, true} {
		g, leader, followers := startGroup(t)
		slow := followers[0]
		if isLeaderSlow {
			slow, leader.member.options.EarlyApply = leader, slowStateMachine{leader}
		}
		slow.member.options.StateMachine = slowStateMachine{slow}
		for range entryCount {
			require.True(t, leader.member.Propose([]byte("x")))
		}
		for range entryCount {
			startedAt := g.now
			g.runFor(actor.TickInterval)
			require.LessOrEqual(t, g.now.Sub(startedAt), actor.TickInterval+maxApplySliceDuration+slowApplyTime)
		}
		require.Equal(t, strings.Repeat("x", entryCount), slow.state)
	}
}
