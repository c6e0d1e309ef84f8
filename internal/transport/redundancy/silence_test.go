package redundancy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallOfAllPathsRepeatsAndRelaysOnlyTheControlLane(t *testing.T) {
	n := newLossyNetwork(t, 1)
	delays := n.delays
	n.delays = nil
	n.sendTraffic(800 * time.Millisecond)
	n.advanceClock(2 * lastCopyDelay)
	clear(n.copiedSizes)
	n.advanceClock(time.Second)
	for relay, size := range n.copiedSizes {
		require.Zero(t, size, "relay %q", relay)
	}

	n.delays, n.deliveredIDs = delays, nil
	last := n.addEnvelope(dataLane, 1)
	n.advanceClock(2 * time.Second)
	require.Contains(t, n.deliveredIDs, last.GetBatch().Id)
}
