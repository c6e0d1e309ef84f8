package redundancy

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	direct      = ""
	directDelay = 100 * time.Millisecond
	nearDelay   = 150 * time.Millisecond
	farDelay    = 250 * time.Millisecond

	controlLane = peerpb.Lane_LANE_CONTROL
	dataLane    = peerpb.Lane_LANE_DATA
	bulkLane    = peerpb.Lane_LANE_BULK
)

// testNetwork joins two channels on a simulated clock with steps of 1 ms. It has no TCP.
type testNetwork struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Time
	channels [2]*Channel[string]
	polledAt [2]time.Time
	// delays has each path's one-way delay. A missing path is cut.
	delays   map[string]time.Duration
	lossRate float64
	arrivals map[time.Time][]func()

	// The other fields describe what channels[0] sends.
	sendTimes    []time.Time
	deliveredIDs []uint64
	latencies    []time.Duration
	copiedSizes  map[string]int
}

func newTestNetwork(t *testing.T, seed uint64) *testNetwork {
	n := &testNetwork{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0), arrivals: map[time.Time][]func(){}, copiedSizes: map[string]int{},
		delays: map[string]time.Duration{direct: directDelay, "near": nearDelay, "near-2": nearDelay, "far": farDelay},
	}
	n.restartChannel(0)
	n.restartChannel(1)
	return n
}

func (n *testNetwork) restartChannel(index int) {
	n.channels[index] = NewChannel[string](n.random.Uint64(), n.now)
	n.channels[index].SetRelays([][]string{{"far"}, {"near", "near-2"}})
	n.channels[index].Activate(2*directDelay, n.now)
}

func (n *testNetwork) addEnvelope(lane peerpb.Lane, size int) *peerpb.Envelope {
	batch := &peerpb.Batch{Id: uint64(len(n.sendTimes)), Segments: slices.Repeat([]byte{byte(len(n.sendTimes))}, size)}
	envelope := &peerpb.Envelope{Lane: lane, Body: &peerpb.Envelope_Batch{Batch: batch}}
	n.sendTimes = append(n.sendTimes, n.now)
	n.channels[0].AddEnvelope(envelope, n.now)
	return envelope
}

// sendTraffic sends an envelope in each direction every 5 ms.
func (n *testNetwork) sendTraffic(duration time.Duration) {
	for range duration / (5 * time.Millisecond) {
		n.addEnvelope(dataLane, 1+n.random.IntN(3*fragmentSize/2))
		n.channels[1].AddEnvelope(&peerpb.Envelope{}, n.now)
		n.advanceClock(5 * time.Millisecond)
	}
}

func (n *testNetwork) advanceClock(duration time.Duration) {
	for range duration / time.Millisecond {
		n.now = n.now.Add(time.Millisecond)
		for _, deliverPacket := range n.arrivals[n.now] {
			deliverPacket()
		}
		delete(n.arrivals, n.now)
		for index, channel := range n.channels {
			if n.now.UnixMilli()%100 == 0 {
				channel.Tick(n.now)
			}
			if channel.NeedsPoll(n.now) && n.now.Sub(n.polledAt[index]) >= PollInterval {
				packets, _ := channel.Poll(n.now)
				n.polledAt[index] = n.now
				n.sendPackets(index, packets)
			}
		}
		n.recordDeliveries()
	}
}

func (n *testNetwork) sendPackets(from int, packets []Packet[string]) {
	for _, packet := range packets {
		encoding := protocol.Marshal(packet.LinkPacket)
		require.LessOrEqual(n.t, len(encoding), MaxPacketSize)
		for _, fragment := range packet.Fragments {
			n.copiedSizes[packet.Relay] += (1 - from) * len(fragment.Data)
		}
		if delay, isUp := n.delays[packet.Relay]; isUp && n.random.Float64() >= n.lossRate {
			n.arrivals[n.now.Add(delay)] = append(n.arrivals[n.now.Add(delay)], func() {
				replies, err := n.channels[1-from].HandlePacket(packet, n.now)
				require.NoError(n.t, err)
				n.sendPackets(1-from, replies)
			})
		}
	}
}

func (n *testNetwork) recordDeliveries() {
	for lane := range laneCount {
		n.channels[0].TakeEnvelopes(lane)
		for _, envelope := range n.channels[1].TakeEnvelopes(lane) {
			batch := envelope.GetBatch()
			require.True(n.t, slices.Min(batch.Segments) == byte(batch.Id) && slices.Max(batch.Segments) == byte(batch.Id))
			n.deliveredIDs, n.latencies = append(n.deliveredIDs, batch.Id), append(n.latencies, n.now.Sub(n.sendTimes[batch.Id]))
		}
	}
}

// requireAllDelivered checks that each envelope arrives once, in order, and within maxLatency.
func (n *testNetwork) requireAllDelivered(maxLatency time.Duration) {
	n.t.Helper()
	n.advanceClock(maxLatency)
	require.Equal(n.t, len(n.sendTimes), len(n.deliveredIDs))
	for index, id := range n.deliveredIDs {
		require.EqualValues(n.t, index, id)
	}
	require.LessOrEqual(n.t, slices.Max(n.latencies), maxLatency)
}
