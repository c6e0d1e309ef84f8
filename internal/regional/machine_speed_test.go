package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestSaturatedLeaderStaysIfItsLoadHasRisen(t *testing.T) {
	const usualCount, followerCost = 10_000, 20_000
	for _, test := range []struct {
		name                         string
		count, windowCount, slowdown int
		wasFollower, mayHandOver     bool
	}{
		{name: "the machine has become slow", count: usualCount, windowCount: 3, slowdown: 2, mayHandOver: true},
		{name: "the load has risen", count: 4 * usualCount, windowCount: 30, slowdown: 2},
		{name: "it was elected during the surge", count: 4 * usualCount, windowCount: 30, slowdown: 2, wasFollower: true},
		{name: "the machine is very slow too", count: 4 * usualCount, windowCount: 3, slowdown: 4, mayHandOver: true},
		{name: "the higher load lasts", count: 4 * usualCount, windowCount: 60, slowdown: 2, mayHandOver: true},
	} {
		var p placement
		for range 200 {
			p.load.finishWindow(p.load.totalCount+usualCount, !test.wasFollower)
		}
		for range test.windowCount {
			p.load.finishWindow(p.load.totalCount+uint64(test.count), false)
		}
		p.speed = speedMeter{isSaturated: true, applyCost: uint32(test.slowdown * followerCost)}
		gain := p.getMaxGain(&peerpb.PlacementReport{ApplyCost: followerCost, Probe: &peerpb.DelayProbe{}})
		require.Equal(t, test.mayHandOver, gain > 1, test.name)
	}
}
