package delegation

import (
	"cmp"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxBalancingMoves bounds the moves of one round in one region.
	maxBalancingMoves = maxConcurrentMoves
	// A move pauses its namespace. So a round must lower some group's rate by 1/minRoundGainDivisor,
	// and a move must gain 1/minMoveGainDivisor of the rate that it pauses.
	minRoundGainDivisor = 10
	minMoveGainDivisor  = 4
	// Two groups are even if they differ by less than 1/evenGapDivisor of the busier one's rate.
	evenGapDivisor = 10
)

// groupLoad is the request rate of a group, and the namespaces that may leave it.
type groupLoad struct {
	name              string
	initialRate, rate int
	movable           []*peerpb.NamespaceLoad
}

// balancingMove moves rate requests per second.
type balancingMove struct {
	namespace, source, destination string
	rate                           int
}

// selectBalancingMoves returns the moves that even out groups, or none if they would gain
// little. A group below threshold requests per second gives up nothing. It modifies groups.
func selectBalancingMoves(groups []*groupLoad, threshold int) (moves []balancingMove) {
	for len(moves) < maxBalancingMoves {
		slices.SortStableFunc(groups, func(a, b *groupLoad) int { return cmp.Compare(b.rate, a.rate) })
		move, found := takeBalancingMove(groups, threshold)
		if !found {
			break
		}
		moves = append(moves, move)
	}
	// Rates are compared by rank, because a move that swaps the roles of two groups gains nothing.
	before, after := make([]int, len(groups)), make([]int, len(groups))
	for i, group := range groups {
		before[i], after[i] = group.initialRate, group.rate
	}
	slices.Sort(before)
	slices.Sort(after)
	for i := range before {
		if before[i]-after[i] > before[i]/minRoundGainDivisor {
			return moves
		}
	}
	return nil
}

// takeBalancingMove moves one namespace to the last of groups, which are sorted from the busiest.
func takeBalancingMove(groups []*groupLoad, threshold int) (move balancingMove, found bool) {
	for _, source := range groups {
		destination := groups[len(groups)-1]
		gap := source.rate - destination.rate
		if source.rate < threshold || gap <= source.rate/evenGapDivisor || len(source.movable) == 0 {
			continue
		}
		// The gain is by how much the higher of the two rates falls.
		computeGain := func(namespace *peerpb.NamespaceLoad) int {
			if rate := int(namespace.RequestsPerSecond); gap-rate >= rate/minMoveGainDivisor {
				return min(rate, gap-rate)
			}
			return 0
		}
		best := slices.MaxFunc(source.movable, func(a, b *peerpb.NamespaceLoad) int {
			return cmp.Or(cmp.Compare(computeGain(a), computeGain(b)), cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond))
		})
		if computeGain(best) > 0 {
			source.movable = slices.DeleteFunc(source.movable, func(namespace *peerpb.NamespaceLoad) bool { return namespace == best })
			source.rate, destination.rate = source.rate-int(best.RequestsPerSecond), destination.rate+int(best.RequestsPerSecond)
			return balancingMove{best.Name, source.name, destination.name, int(best.RequestsPerSecond)}, true
		}
	}
	return balancingMove{}, false
}
