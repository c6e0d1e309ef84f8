package wanproxy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpikeStallsUntilItsEnd(t *testing.T) {
	conditions := Conditions{Delay: time.Second, SpikeDuration: 2 * time.Second, SpikeInterval: 10 * time.Second}
	for elapsedSeconds, expectedSeconds := range map[time.Duration]time.Duration{0: 3, 1: 2, 2: 1, 9: 1, 10: 3, 21: 2} {
		require.Equal(t, expectedSeconds*time.Second, conditions.sampleDelay(nil, elapsedSeconds*time.Second, 1))
	}
}

func TestLossIsPerPacket(t *testing.T) {
	const sampleCount = 100_000
	conditions := Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.03}
	random := rand.New(rand.NewPCG(1, 2))
	for size, expectedRate := range map[int]float64{1: 0.03, 10 * packetSize: 0.2626} {
		stallCount := 0
		for range sampleCount {
			if delay := conditions.sampleDelay(random, 0, size); delay >= conditions.Delay+conditions.Jitter {
				require.GreaterOrEqual(t, delay, 3*conditions.Delay+minRetransmissionTimeout)
				stallCount++
			}
		}
		require.InEpsilon(t, expectedRate, float64(stallCount)/sampleCount, 0.1)
	}
}

func TestValidateNamesTheField(t *testing.T) {
	require.NoError(t, Conditions{}.Validate())
	for expected, conditions := range map[string]Conditions{
		"delay (-1s)":         {Delay: -time.Second},
		"jitter (2h0m0s)":     {Jitter: 2 * time.Hour},
		"spike duration (1s)": {SpikeDuration: time.Second},
		"loss (100%)":         {LossRate: 1},
		"loss (NaN%)":         {LossRate: math.NaN()},
	} {
		require.ErrorContains(t, conditions.Validate(), expected)
	}
}
