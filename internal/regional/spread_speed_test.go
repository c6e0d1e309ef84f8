package regional

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// runSpreadToFollower reports whether the only member that leads no group becomes the leader. That member
// answers probes promptly, and needs slowdown times as long as the others to apply the same entries.
func runSpreadToFollower(t *testing.T, slowdown float64) (hasLed bool) {
	g := startOutdatedGroup(t)
	leader := g.replicas["a"].member.Leader()
	followers := slices.DeleteFunc([]string{"a", "b", "c"}, func(name string) bool { return name == leader })
	candidate := followers[0]
	for _, environment := range g.environments {
		send := environment.OnSend
		environment.OnSend = func(envelope *peerpb.Envelope) {
			if probe := envelope.GetPlacementReport().GetProbe(); probe != nil { // Instant messages give no sample.
				probe.SampleUs = 1000
			}
			send(envelope)
		}
	}
	for range 15 * time.Second / actor.TickInterval {
		g.now = g.now.Add(actor.TickInterval)
		for _, node := range g.config.Nodes {
			replica, applyTime := g.replicas[node.Name], 2*time.Millisecond
			if node.Name == candidate {
				applyTime = time.Duration(float64(applyTime) * slowdown)
			}
			replica.placement.speed.recordApply(minMeteredSize, applyTime)
			replica.spread.recordClaim("north", leader, g.now)
			replica.spread.recordClaim("south", followers[1], g.now)
			g.postEvent(node.Name, (*Replica).Tick)
		}
		for ; len(g.events) > 0; g.events = g.events[1:] {
			g.events[0]()
		}
		hasLed = hasLed || g.replicas[candidate].member.IsLeader()
	}
	return hasLed
}

func TestSpreadAvoidsAMachineThatLacksCPU(t *testing.T) {
	const slowdown = 4
	require.True(t, runSpreadToFollower(t, 1), "an equally fast member gets the leadership")
	require.False(t, runSpreadToFollower(t, slowdown), "a member with %d times the leader's apply cost became the leader", slowdown)
}

func TestSpreadAvoidsAMachineThatLacksAThirdOfItsCPU(t *testing.T) {
	for _, slowdown := range []float64{1.5, 1.5 / 1.25} { // A leader's own cost includes its responses.
		require.False(t, runSpreadToFollower(t, slowdown), "a member with %.1f times the leader's apply cost became the leader", slowdown)
	}
}
