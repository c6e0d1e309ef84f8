package redundancy

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// newLossyNetwork returns a network whose channels have measured 3% loss.
func newLossyNetwork(t *testing.T, seed uint64) *testNetwork {
	n := newTestNetwork(t, seed)
	n.lossRate = 0.03
	n.sendTraffic(marginHalfLife + 2*time.Second)
	n.latencies = nil
	return n
}

// listUsedPaths returns the paths that carry copies during the next second.
func (n *testNetwork) listUsedPaths() []string {
	clear(n.copiedSizes)
	n.sendTraffic(time.Second)
	return slices.Sorted(maps.Keys(n.copiedSizes))
}

func TestLossCostsNoRoundTrip(t *testing.T) {
	for seed := range uint64(3) {
		n := newLossyNetwork(t, seed)
		n.sendTraffic(2 * lossTimeout)
		require.Equal(t, []string{direct}, n.listUsedPaths())
		n.requireAllDelivered(directDelay + maxCopyCount*PollInterval + lastCopyDelay)
		slices.Sort(n.latencies)
		require.LessOrEqual(t, n.latencies[len(n.latencies)*99/100], directDelay+2*PollInterval)
	}
}

func TestSpikeIsHedgedThroughTheFastestRelay(t *testing.T) {
	n := newLossyNetwork(t, 1)
	for range 3 {
		n.delays[direct] = directDelay + time.Second
		require.Equal(t, []string{direct, "near"}, n.listUsedPaths())
		n.sendTraffic(time.Second)
		n.delays[direct] = directDelay
		n.sendTraffic(3 * time.Second)
		require.Equal(t, []string{direct}, n.listUsedPaths())
	}
	n.requireAllDelivered(2*directDelay + lateMargin + nearDelay)
}

func TestConstantDelayOnAllPathsEndsHedging(t *testing.T) {
	n := newLossyNetwork(t, 1)
	for name := range n.delays {
		n.delays[name] += time.Second
	}
	n.sendTraffic(12 * time.Second)
	require.Equal(t, []string{direct}, n.listUsedPaths())
	n.requireAllDelivered((directDelay + time.Second) * 5 / 4)
}

// A busy machine delays all paths alike, and copies would only add to its load.
func TestSlowPeerGetsFewCopies(t *testing.T) {
	const envelopeCount, size = 1200, 100
	n := newTestNetwork(t, 1)
	normalDelays := maps.Clone(n.delays)
	for millisecond := range 100 * envelopeCount {
		// The peer pauses for 400 ms of every second.
		pause := time.Duration(max(400-millisecond%1000, 0)) * time.Millisecond
		for name, delay := range normalDelays {
			n.delays[name] = delay + pause
		}
		if millisecond%100 == 0 {
			n.channels[0].ReportStall(2*directDelay+pause, 2*directDelay, n.now)
			envelope, arrival := n.addEnvelope(dataLane, size), n.now.Add(n.delays[direct])
			n.arrivals[arrival] = append(n.arrivals[arrival], func() { n.channels[1].HandleEnvelope(dataLane, envelope, n.now) })
		}
		n.advanceClock(time.Millisecond)
	}
	require.Less(t, n.copiedSizes[direct], envelopeCount*size/5)
}

func TestRelayChangesOnlyForAClearGain(t *testing.T) {
	n := newLossyNetwork(t, 1)
	delete(n.delays, direct)
	for _, step := range []struct {
		farDelay time.Duration
		expected string
	}{{nearDelay - switchMargin/3, "near"}, {nearDelay - switchMargin, "far"}, {farDelay, "near"}} {
		n.delays["far"] = step.farDelay
		n.sendTraffic(3 * slowProbeInterval)
		require.Equal(t, []string{direct, step.expected}, n.listUsedPaths())
	}
	delete(n.delays, "near")
	n.sendTraffic(3 * slowProbeInterval)
	require.Equal(t, []string{direct, "near-2"}, n.listUsedPaths())
	n.requireAllDelivered(2 * time.Second)
}

func TestLargeEnvelopeDelaysNoOtherLane(t *testing.T) {
	n := newLossyNetwork(t, 1)
	large := n.addEnvelope(bulkLane, 2<<20)
	n.sendTraffic(2 * time.Second)
	index := slices.Index(n.deliveredIDs, large.GetBatch().Id) - len(n.deliveredIDs) + len(n.latencies)
	require.Less(t, slices.Max(slices.Delete(n.latencies, index, index+1)), directDelay+lateMargin)
}

func TestEitherEndCanRestart(t *testing.T) {
	n := newLossyNetwork(t, 1)
	for index := range n.channels {
		n.advanceClock(time.Second)
		n.restartChannel(index)
		n.sendTraffic(2 * time.Second)
		n.requireAllDelivered(time.Second)
	}
}

func TestHealthyLinkBecomesInactive(t *testing.T) {
	n := newLossyNetwork(t, 1)
	n.lossRate = 0
	for range (lossTimeout + activeDuration + 2*slowProbeInterval) / directDelay {
		envelope := n.addEnvelope(dataLane, 1)
		n.advanceClock(directDelay)
		n.channels[1].HandleEnvelope(dataLane, envelope, n.now)
	}
	require.False(t, n.channels[0].NeedsPoll(n.now) || n.channels[1].NeedsPoll(n.now))
	n.requireAllDelivered(directDelay + lateMargin)
}

func TestHeavyLossLeavesCopiesOnlyOnTheControlLane(t *testing.T) {
	n := newLossyNetwork(t, 1)
	n.lossRate = 0.4
	n.sendTraffic(4 * time.Second)
	n.advanceClock(time.Second)
	n.deliveredIDs = nil
	n.addEnvelope(dataLane, 1)
	renewal := n.addEnvelope(controlLane, 1)
	n.advanceClock(time.Second)
	require.Equal(t, []uint64{renewal.GetBatch().Id}, n.deliveredIDs)
}

// TCP may lose envelopes when it changes its connection, and reorder them when it changes its relay.
func TestEachEnvelopeFromTCPIsDeliveredOnce(t *testing.T) {
	for seed := range uint64(20) {
		n := newTestNetwork(t, seed)
		var expectedIDs []uint64
		for index := range 1000 {
			if index%100 == 0 {
				n.lossRate = []float64{0, 0.1, 0.7, 1}[n.random.IntN(4)]
			}
			envelope := n.addEnvelope(peerpb.Lane(n.random.IntN(int(laneCount))), 1+n.random.IntN(2*fragmentSize))
			for copyIndex := range n.random.IntN(3) {
				arrival := n.now.Add(time.Duration(1+n.random.IntN(4000)) * time.Millisecond)
				n.arrivals[arrival] = append(n.arrivals[arrival], func() { n.channels[1].HandleEnvelope(envelope.Lane, envelope, n.now) })
				if copyIndex == 0 {
					expectedIDs = append(expectedIDs, envelope.GetBatch().Id)
				}
			}
			n.advanceClock(20 * time.Millisecond)
		}
		n.advanceClock(5 * time.Second)
		slices.Sort(n.deliveredIDs)
		require.Equal(t, len(n.deliveredIDs), len(slices.Compact(slices.Clone(n.deliveredIDs))), "seed %d", seed)
		require.Empty(t, slices.DeleteFunc(expectedIDs, func(id uint64) bool { return slices.Contains(n.deliveredIDs, id) }), "seed %d", seed)
	}
}

func TestEnvelopeFromTCPWaitsForEarlierCopies(t *testing.T) {
	n := newLossyNetwork(t, 1)
	n.channels[1].HandleEnvelope(dataLane, n.addEnvelope(dataLane, 1), n.now)
	n.requireAllDelivered(directDelay + lateMargin)
}

func TestLossOfAllCopiesDelaysLaterEnvelopesBriefly(t *testing.T) {
	const delay = time.Second
	n := newLossyNetwork(t, 1)
	n.delays = map[string]time.Duration{direct: delay}
	n.sendTraffic(12 * time.Second)
	n.advanceClock(2 * lastCopyDelay)
	n.lossRate = 1
	lost := n.addEnvelope(dataLane, 1)
	n.advanceClock(2 * lastCopyDelay)
	n.lossRate, n.deliveredIDs, n.latencies = 0.03, nil, nil
	n.sendTraffic(5 * time.Second)

	index := slices.Index(n.deliveredIDs, lost.GetBatch().Id)
	require.Positive(t, index, "the envelope must be sent again")
	require.Less(t, slices.Max(slices.Delete(n.latencies, index, index+1)), delay+2*maxReorderDelay)
}

func FuzzHandlePacket(f *testing.F) {
	fragment := &peerpb.Fragment{Sequence: 5, Size: 2, Data: []byte{0x28, 1}, PredecessorCount: 1}
	seed := protocol.Marshal(&peerpb.LinkPacket{Number: 1, Acknowledgements: []uint64{1}, Probe: 1, Fragments: []*peerpb.Fragment{fragment}})
	f.Add(seed, seed)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		now := time.Unix(1e9, 0)
		channel := NewChannel[string](0, now)
		for _, encoding := range [][]byte{first, second} {
			if packet := (&peerpb.LinkPacket{}); packet.UnmarshalVT(encoding) == nil {
				_, _ = channel.HandlePacket(Packet[string]{LinkPacket: packet}, now)
			}
		}
		for _, incoming := range channel.incoming {
			for _, w := range incoming.windows {
				require.LessOrEqual(t, w.heldSize, maxHeldSize+entryOverhead)
			}
		}
	})
}
