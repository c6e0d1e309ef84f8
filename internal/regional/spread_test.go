package regional

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// simulateSpread runs for a minute. leaders has the node of each group, and candidates the nodes that are fast enough.
func simulateSpread(leaders, candidates []string) (handoverCount int) {
	spreads := make([]leaderSpread, len(leaders))
	for now := clock.Instant(time.Hour); now < clock.Instant(time.Hour+time.Minute); now = now.Add(spreadInterval) {
		for index := range spreads {
			for other, node := range leaders {
				spreads[index].recordClaim(fmt.Sprint(other), node, now)
			}
		}
		for index, node := range leaders {
			selection := spreads[index].selectSuccessor(fmt.Sprint(index), node, candidates, now)
			if spreads[index].confirmSelection(selection, now) {
				leaders[index], spreads[index] = selection.successor, leaderSpread{}
				handoverCount++
			}
		}
	}
	return handoverCount
}

func TestLeadersBecomeEvenAndStay(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		nodes, leaders := []string{"a", "b", "c", "d", "e"}[:3+2*random.IntN(2)], make([]string, 1+random.IntN(12))
		usedCount := 1 + random.IntN(len(nodes))
		for index := range leaders {
			leaders[index] = nodes[random.IntN(usedCount)]
		}
		require.LessOrEqual(t, simulateSpread(leaders, nodes), len(leaders), "seed %d", seed)
		counts := make([]int, len(nodes))
		for _, node := range leaders {
			counts[slices.Index(nodes, node)]++
		}
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, "seed %d", seed)
		require.Zero(t, simulateSpread(leaders, nodes), "seed %d", seed)
	}
}

func TestLeadersAvoidASlowMember(t *testing.T) {
	leaders := []string{"a", "a", "a", "a"}
	simulateSpread(leaders, []string{"a", "c"})
	require.ElementsMatch(t, []string{"a", "a", "c", "c"}, leaders)
}
