package simulation

import (
	"math/rand/v2"
	"time"
)

// generator is the only source of randomness in a run.
type generator struct{ *rand.Rand }

func (g generator) deriveRandom() *rand.Rand { return rand.New(rand.NewPCG(g.Uint64(), g.Uint64())) }

func (g generator) drawBool(probability float64) bool { return g.Float64() < probability }

// drawDuration is uniform from low to high.
func (g generator) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(g.Int64N(int64(high-low)+1))
}

// drawLogDuration gives each binary order of magnitude from low to high the same probability.
func (g generator) drawLogDuration(low, high time.Duration) time.Duration {
	magnitudeCount := 1
	for low<<magnitudeCount < high {
		magnitudeCount++
	}
	low <<= g.IntN(magnitudeCount)
	return g.drawDuration(low, min(2*low, high))
}

func drawItem[T any](g generator, items ...T) T { return items[g.IntN(len(items))] }

func drawSubset[T any](g generator, items []T, probability float64) []T {
	var subset []T
	for _, item := range items {
		if g.drawBool(probability) {
			subset = append(subset, item)
		}
	}
	return subset
}
