package multipath

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxDelay = 3 * time.Millisecond
	// maxDeliveryDelay allows a timeout and the round trip of its PING. It counts from the write, or from the arrival of a late datagram, which may restart the timer.
	maxDeliveryDelay = RetransmissionTimeout + 5*maxDelay
)

// faults has the probabilities for each datagram, and a delay of all.
type faults struct {
	loss, duplication, corruption, lateness float64
	delay                                   time.Duration
}

// direction records what one end has sent and the other has received.
type direction struct {
	faults         faults
	sent, received []byte
	// pending has the end offset and the time of each write that is not yet received.
	pending []pendingWrite
	// streamIdleAt is when the last write to the stream arrives.
	streamIdleAt               clock.Instant
	datagramCount, streamCount int
	// delays has the time until the delivery of each write.
	delays []time.Duration
}

type pendingWrite struct {
	endOffset int
	sentAt    clock.Instant
}

type event struct {
	at  clock.Instant
	run func()
}

// network connects two ends in simulated time. It checks that each receives exactly what the other sent, and in time.
type network struct {
	t                   *testing.T
	random              *rand.Rand
	now                 clock.Instant
	events              []event
	client              ClientEnd
	gateway             GatewayEnd
	requests, responses direction
	lateArrivalAt       clock.Instant
}

func newNetwork(t *testing.T, seed uint64) *network {
	n := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: clock.Instant(time.Hour), gateway: NewGatewayEnd(testSecret)}
	n.client.SetSecret(testSecret)
	return n
}

func (n *network) schedule(at clock.Instant, run func()) {
	n.events = slices.Insert(n.events, sort.Search(len(n.events), func(index int) bool { return n.events[index].at > at }), event{at, run})
}

func (n *network) drawTime(maxDuration time.Duration) clock.Instant {
	return n.now.Add(time.Duration(n.random.Int64N(int64(maxDuration))))
}

func (n *network) runFor(duration time.Duration) {
	for end := n.now.Add(duration); n.now < end; {
		if n.now = min(end, n.client.NextDeadline()); len(n.events) > 0 && n.events[0].at <= n.now {
			next := n.events[0]
			n.now, n.events = next.at, n.events[1:]
			next.run()
		} else if n.client.CheckTimeout(n.now) {
			n.sendRequest(meridianv1.Operation_OPERATION_PING, 0)
		} else if repeat := n.client.TakeRepeat(n.now); repeat != nil {
			n.sendDatagram(&n.requests, repeat, n.receiveAtGateway)
		}
		for _, d := range []*direction{&n.requests, &n.responses} {
			if len(d.pending) > 0 && n.now.Sub(max(d.pending[0].sentAt, n.lateArrivalAt)) > maxDeliveryDelay {
				n.t.Fatalf("the write that ends at offset %d is undelivered after %s", d.pending[0].endOffset, n.now.Sub(d.pending[0].sentAt))
			}
		}
	}
}

func (n *network) sendDatagram(d *direction, datagram []byte, receive func(datagram []byte)) {
	require.LessOrEqual(n.t, len(datagram), MaxDatagramSize)
	d.datagramCount++
	for isSent := n.random.Float64() >= d.faults.loss; isSent; isSent = n.random.Float64() < d.faults.duplication {
		copied, at := slices.Clone(datagram), n.drawTime(maxDelay).Add(d.faults.delay)
		if n.random.Float64() < d.faults.corruption {
			copied[n.random.IntN(len(copied))] ^= 1 << n.random.IntN(8)
		}
		if n.random.Float64() < d.faults.lateness {
			at = n.drawTime(3 * RetransmissionTimeout)
			n.schedule(at, func() { n.lateArrivalAt = at })
		}
		n.schedule(at, func() { receive(copied) })
	}
}

func (n *network) writeStream(d *direction, frames []byte, receive func(payload []byte) ([]byte, error), handle func(items []byte)) {
	d.streamCount++
	d.streamIdleAt = max(d.streamIdleAt, n.drawTime(maxDelay))
	for reader := protocol.NewFrameReader(bytes.NewReader(frames), protocol.MaxFrameSize); ; {
		payload, err := reader.ReadOwnedFrame()
		if err != nil {
			return
		}
		// A datagram may arrive between two frames of one write.
		d.streamIdleAt = d.streamIdleAt.Add(time.Microsecond)
		n.schedule(d.streamIdleAt, func() {
			items, err := receive(payload)
			require.NoError(n.t, err)
			handle(items)
		})
	}
}

func (d *direction) recordSend(items []byte, now clock.Instant) {
	d.sent = append(d.sent, items...)
	d.pending = append(d.pending, pendingWrite{len(d.sent), now})
}

func (d *direction) recordReceive(t *testing.T, items []byte, now clock.Instant) {
	require.True(t, bytes.HasPrefix(d.sent[len(d.received):], items), "unexpected bytes at offset %d", len(d.received))
	d.received = append(d.received, items...)
	for ; len(d.pending) > 0 && d.pending[0].endOffset <= len(d.received); d.pending = d.pending[1:] {
		d.delays = append(d.delays, now.Sub(d.pending[0].sentAt))
	}
}

func (n *network) sendRequest(operation meridianv1.Operation, valueSize int) {
	items := protocol.AppendItem(nil, &meridianv1.Request{Id: n.random.Uint64(), Operation: operation, Value: make([]byte, valueSize)})
	n.requests.recordSend(items, n.now)
	encoded, isDatagram := n.client.EncodeOutput(nil, items, n.now)
	if isDatagram {
		n.sendDatagram(&n.requests, encoded, n.receiveAtGateway)
		return
	}
	n.writeStream(&n.requests, protocol.AppendFrame(encoded, items), n.gateway.ReceiveFrame, n.answerRequests)
	if probe := n.client.TakeProbe(n.now); probe != nil {
		n.sendDatagram(&n.requests, probe, n.receiveAtGateway)
	}
}

func (n *network) receiveAtGateway(datagram []byte) {
	input, err := n.gateway.ReceiveDatagram(datagram)
	require.NoError(n.t, err)
	if input.IsProbe {
		n.sendDatagram(&n.responses, n.gateway.EncodeProbeReply(nil), n.receiveAtClient)
	} else if input.NeedsRepeat {
		n.sendDatagram(&n.responses, n.gateway.EncodeRepeat(nil), n.receiveAtClient)
	}
	n.answerRequests(input.Items)
}

// answerRequests answers a PING at once, an ACQUIRE soon, a GET late and perhaps at length, and an UNWATCH never.
func (n *network) answerRequests(items []byte) {
	n.requests.recordReceive(n.t, items, n.now)
	var frame meridianv1.RequestFrame
	require.NoError(n.t, frame.UnmarshalVT(items))
	for _, request := range frame.Requests {
		switch request.Operation {
		case meridianv1.Operation_OPERATION_PING:
			n.sendResponse(0)
		case meridianv1.Operation_OPERATION_ACQUIRE:
			n.schedule(n.drawTime(maxDelay), func() { n.sendResponse(0) })
		case meridianv1.Operation_OPERATION_GET:
			n.schedule(n.drawTime(3*RetransmissionTimeout), func() { n.sendResponse(n.random.IntN(2 * MaxItemsSize)) })
		default:
		}
	}
}

func (n *network) sendResponse(messageSize int) {
	items := protocol.AppendItem(nil, &meridianv1.Response{Id: n.random.Uint64(), Message: string(make([]byte, messageSize))})
	n.responses.recordSend(items, n.now)
	frames := protocol.AppendFrame(nil, items)
	if encoded, isDatagram := n.gateway.EncodeOutput(nil, frames); isDatagram {
		n.sendDatagram(&n.responses, encoded, n.receiveAtClient)
	} else {
		receive := func(payload []byte) ([]byte, error) { return n.client.ReceiveFrame(payload, n.now) }
		n.writeStream(&n.responses, append(encoded, frames...), receive, func(items []byte) { n.responses.recordReceive(n.t, items, n.now) })
	}
}

func (n *network) receiveAtClient(datagram []byte) {
	items, err := n.client.ReceiveDatagram(datagram, n.now)
	require.NoError(n.t, err)
	n.responses.recordReceive(n.t, items, n.now)
}

// runAcquires sends one ACQUIRE every 10 ms, and returns the number of the client's datagrams and of its writes to the stream.
func (n *network) runAcquires(duration time.Duration) (datagramCount, streamCount int) {
	const interval = 10 * time.Millisecond
	n.requests.datagramCount, n.requests.streamCount = 0, 0
	for range duration / interval {
		n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0)
		n.runFor(interval)
	}
	return n.requests.datagramCount, n.requests.streamCount
}

func (n *network) drawFaults() faults {
	draw := func() float64 { return []float64{0, 0, 0, 0.01, 0.3}[n.random.IntN(5)] }
	return faults{loss: max(draw(), float64(n.random.IntN(8)/7)), duplication: draw(), corruption: draw(), lateness: draw()}
}

func TestRandomNetworkDeliversEverythingOnceInOrderAndInTime(t *testing.T) {
	datagramCount := 0
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n := newNetwork(t, seed)
			for range 10 {
				n.requests.faults, n.responses.faults = n.drawFaults(), n.drawFaults()
				n.client.suspendedUntil, n.client.nextProbeAt = 0, 0 // Backoffs would leave most faults unused.
				maxInterval := []time.Duration{maxDelay, 10 * maxDelay, 3 * RetransmissionTimeout}[n.random.IntN(3)]
				for range 50 {
					switch n.random.IntN(20) {
					case 0:
						n.sendRequest(meridianv1.Operation_OPERATION_UNWATCH, 0)
					case 1:
						n.sendRequest(meridianv1.Operation_OPERATION_GET, n.random.IntN(2*MaxItemsSize))
					case 2, 3:
						n.sendResponse(0) // An event.
					default:
						n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0)
					}
					n.runFor(n.drawTime(maxInterval).Sub(n.now))
				}
			}
			n.runFor(time.Second)
			require.Equal(t, n.requests.sent, n.requests.received)
			require.Equal(t, n.responses.sent, n.responses.received)
			require.Equal(t, clock.Never, n.client.NextDeadline())
			datagramCount += n.responses.datagramCount
		})
	}
	require.Greater(t, datagramCount, 10_000)
}

// countDelaysAbove covers the writes of both directions since the previous call.
func (n *network) countDelaysAbove(limit time.Duration) int {
	delays := slices.Concat(n.requests.delays, n.responses.delays)
	n.requests.delays, n.responses.delays = nil, nil
	return len(slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay <= limit }))
}

func TestSlowPathWithoutLossIsLeftAndUsedAgain(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			n := newNetwork(t, 1)
			n.runAcquires(time.Second)
			n.responses.faults.delay = delay
			n.runAcquires(minProbeInterval + time.Second)
			n.countDelaysAbove(0)
			n.runAcquires(3 * maxBackoff)
			require.Zero(t, n.countDelaysAbove(2*maxDelay))

			n.responses.faults.delay = 0
			n.runAcquires(maxBackoff + time.Second)
			datagramCount, streamCount := n.runAcquires(time.Minute)
			require.Less(t, streamCount, datagramCount/20)
		})
	}
}

// Each of these clients is too sparse for a later datagram to repair a loss.
func TestLossIsRepairedBeforeTheTimeout(t *testing.T) {
	repairedCount, timeoutCount := 0, 0
	for seed := range uint64(200) {
		n := newNetwork(t, seed)
		n.requests.faults.loss, n.responses.faults.loss = 0.03, 0.03
		for range 100 {
			n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0)
			n.runFor(3 * RetransmissionTimeout)
			isRepaired := slices.Max(slices.Concat(n.requests.delays, n.responses.delays)) >= RepeatDelay/2
			if n.countDelaysAbove(RepeatDelay+2*maxDelay) > 0 {
				timeoutCount++
			} else if isRepaired {
				repairedCount++
			}
		}
	}
	require.Less(t, timeoutCount, repairedCount/10)
}

func TestSlowResponsesCauseOneRepeat(t *testing.T) {
	n := newNetwork(t, 1)
	n.runAcquires(time.Second)
	n.requests.faults.delay, n.requests.datagramCount = (RepeatDelay+RetransmissionTimeout)/2, 0
	const requestCount = 10
	for range requestCount {
		n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0)
		n.runFor(2 * RetransmissionTimeout)
	}
	require.Equal(t, requestCount+1, n.requests.datagramCount)
}

func TestQuietClientKeepsTheStreamAlive(t *testing.T) {
	n := newNetwork(t, 1)
	const interval, duration = 2 * time.Second, 10 * maxProbeInterval
	for range duration / interval {
		n.sendRequest(meridianv1.Operation_OPERATION_PING, 0)
		n.runFor(interval)
	}
	require.InDelta(t, int(duration/maxProbeInterval), n.requests.streamCount, 3)
}

func TestHealthyPathUsesTheStreamOnlyForComparisons(t *testing.T) {
	n := newNetwork(t, 1)
	_, streamCount := n.runAcquires(time.Minute)
	require.EqualValues(t, time.Minute/minProbeInterval, streamCount)
	require.Equal(t, streamCount, n.responses.streamCount)
	require.Zero(t, n.gateway.CountLostDatagrams())
}

func TestBlockedPathIsProbedRarelyAndUsedAgain(t *testing.T) {
	for name, selectDirection := range map[string]func(*network) *direction{
		"requests": func(n *network) *direction { return &n.requests }, "responses": func(n *network) *direction { return &n.responses },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			n.runAcquires(time.Second)
			selectDirection(n).faults.loss = 1
			n.runAcquires(RetransmissionTimeout)
			datagramCount, _ := n.runAcquires(3 * maxBackoff)
			require.Less(t, datagramCount, 15)

			selectDirection(n).faults.loss = 0
			n.runAcquires(maxBackoff + 2*minSuspension)
			_, streamCount := n.runAcquires(time.Second)
			require.LessOrEqual(t, streamCount, 1)
			require.Positive(t, n.gateway.CountLostDatagrams())
		})
	}
}

func TestOnlyFrequentLossesSuspendThePath(t *testing.T) {
	for _, test := range []struct {
		requests, responses faults
		isSuspended         bool
	}{{requests: faults{loss: 0.05}, isSuspended: true}, {responses: faults{loss: 0.05}, isSuspended: true}, {requests: faults{loss: 0.0005}}} {
		n := newNetwork(t, 1)
		n.requests.faults, n.responses.faults = test.requests, test.responses
		datagramCount, streamCount := n.runAcquires(3 * time.Minute)
		require.Equal(t, test.isSuspended, datagramCount < streamCount/20, "%d datagrams, %d writes", datagramCount, streamCount)
		require.Equal(t, !test.isSuspended, streamCount < datagramCount/20, "%d datagrams, %d writes", datagramCount, streamCount)
	}
}

func TestPipelinedRequestsExceedTheWindowAndTakeTheStream(t *testing.T) {
	n := newNetwork(t, 1)
	n.runAcquires(time.Second)
	size, datagramCount := len(n.requests.sent), n.requests.datagramCount
	for range 1000 {
		n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0)
	}
	require.InDelta(t, MaxItemsSize*1000/(len(n.requests.sent)-size), n.requests.datagramCount-datagramCount, 2)
	n.runFor(time.Second)
}

func TestRepeatDoesNotOvertakeTheStream(t *testing.T) {
	n := newNetwork(t, 1)
	n.runAcquires(time.Second)
	n.requests.faults.loss, n.requests.streamIdleAt = 1, n.now.Add((RepeatDelay+RetransmissionTimeout)/2)
	n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, 0)
	n.sendRequest(meridianv1.Operation_OPERATION_ACQUIRE, MaxItemsSize)
	n.requests.faults.loss = 0
	n.runFor(time.Second)
	require.Equal(t, n.requests.sent, n.requests.received)
}
