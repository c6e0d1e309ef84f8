package transport

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/redundancy"
)

// maxHealthyRoundTrip bounds a link's normal round trip, in case it was slow during its handshake.
const maxHealthyRoundTrip = 350 * time.Millisecond

// copier runs the redundancy.Channel for one peer in another region.
type copier struct {
	transport *Transport
	peer      *peer
	hasWork   chan struct{}

	// deliveryMutexes keep each lane's envelopes in order. Deliver may send, so they are
	// acquired before mutex.
	deliveryMutexes [laneCount]sync.Mutex

	mutex   sync.Mutex
	channel *redundancy.Channel[*peer]
	// isPolling is true while pollChannel runs.
	isPolling bool
}

func (t *Transport) newCopier(p *peer) *copier {
	return &copier{transport: t, peer: p, hasWork: make(chan struct{}, 1), channel: redundancy.NewChannel[*peer](rand.Uint64(), time.Now())}
}

// updateChannel calls update with the mutex held, and then has the channel polled if it needs that.
func (c *copier) updateChannel(update func(now time.Time)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	update(now)
	switch {
	case !c.channel.NeedsPoll(now):
	case c.isPolling:
		select {
		case c.hasWork <- struct{}{}:
		default:
		}
	default:
		c.isPolling = c.transport.startGoroutine(c.pollChannel)
	}
}

// pollChannel returns once the channel is inactive.
func (c *copier) pollChannel() {
	for c.peer.ctx.Err() == nil {
		if c.transport.scheduling.isSaturated() {
			// TCP works alone meanwhile.
			retry.Sleep(c.peer.ctx, time.Second)
			continue
		}
		c.mutex.Lock()
		packets, delay := c.channel.Poll(time.Now())
		c.isPolling = delay > 0
		c.mutex.Unlock()
		c.sendPackets(packets)
		if delay == 0 {
			return
		}
		time.Sleep(redundancy.PollInterval)
		if delay > redundancy.PollInterval {
			select {
			case <-c.hasWork:
			case <-c.peer.ctx.Done():
			case <-time.After(delay - redundancy.PollInterval):
			}
		}
	}
}

func (c *copier) sendPackets(packets []redundancy.Packet[*peer]) {
	for _, packet := range packets {
		nextHop := c.peer
		if packet.Relay != nil {
			nextHop, packet.Destination = packet.Relay, c.peer.name
		}
		c.transport.writeDatagram(nextHop, protocol.Marshal(packet.LinkPacket))
	}
}

func (c *copier) setRelays(regions [][]*peer) {
	c.updateChannel(func(time.Time) { c.channel.SetRelays(regions) })
}

func (c *copier) activateChannel(roundTrip time.Duration) {
	c.updateChannel(func(now time.Time) { c.channel.Activate(roundTrip, now) })
}

func (c *copier) reportStall(stall, roundTrip time.Duration) {
	c.updateChannel(func(now time.Time) { c.channel.ReportStall(stall, roundTrip, now) })
}

func (c *copier) addEnvelope(envelope *peerpb.Envelope) {
	c.updateChannel(func(now time.Time) { c.channel.AddEnvelope(envelope, now) })
}

// hasReceivedSince reports whether a datagram has arrived from the peer after since.
func (c *copier) hasReceivedSince(since time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.channel.GetLastPacketTime().After(since)
}

func (c *copier) runTimers() {
	c.receiveEnvelopes(c.channel.Tick)
}

// handleEnvelope takes an envelope with a sequence that has arrived on TCP.
func (c *copier) handleEnvelope(lane peerpb.Lane, envelope *peerpb.Envelope) {
	c.receiveEnvelopes(func(now time.Time) { c.channel.HandleEnvelope(lane, envelope, now) })
}

func (c *copier) handlePacket(packet redundancy.Packet[*peer]) (err error) {
	var replies []redundancy.Packet[*peer]
	c.receiveEnvelopes(func(now time.Time) { replies, err = c.channel.HandlePacket(packet, now) })
	c.sendPackets(replies)
	return err
}

// receiveEnvelopes is updateChannel, and then delivers the envelopes that are ready.
func (c *copier) receiveEnvelopes(update func(now time.Time)) {
	var isReady [laneCount]bool
	c.updateChannel(func(now time.Time) {
		update(now)
		for lane := range laneCount {
			isReady[lane] = c.channel.HasEnvelopes(lane)
		}
	})
	for lane := range laneCount {
		if isReady[lane] {
			c.deliverEnvelopes(lane)
		}
	}
}

func (c *copier) deliverEnvelopes(lane peerpb.Lane) {
	c.deliveryMutexes[lane].Lock()
	defer c.deliveryMutexes[lane].Unlock()
	c.mutex.Lock()
	envelopes := c.channel.TakeEnvelopes(lane)
	c.mutex.Unlock()
	for _, envelope := range envelopes {
		c.transport.deliverEnvelope(c.peer, envelope)
	}
}

// dispatchDatagram forwards or consumes a packet, by the rules of connection.dispatchMessage.
// It does not retain payload.
func (t *Transport) dispatchDatagram(sender *peer, payload []byte) error {
	packet := &peerpb.LinkPacket{}
	if err := packet.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	switch {
	case packet.Destination != "":
		destination := t.findPeer(packet.Destination)
		if packet.Origin != "" || !t.spansThreeRegions(sender, destination) {
			return fmt.Errorf(invalidDestinationFormat, sender.name)
		}
		packet.Origin, packet.Destination = sender.name, ""
		t.counters.forwardedDatagrams.Add(1)
		t.writeDatagram(destination, protocol.Marshal(packet))
		return nil
	case packet.Origin != "":
		origin := t.findPeer(packet.Origin)
		if !t.spansThreeRegions(origin, sender) {
			return fmt.Errorf(invalidOriginFormat, sender.name)
		}
		return origin.copier.handlePacket(redundancy.Packet[*peer]{Relay: sender, LinkPacket: packet})
	default:
		return sender.copier.handlePacket(redundancy.Packet[*peer]{LinkPacket: packet})
	}
}

// getStallLocked returns how long a ping or dial has been unanswered, and how long it normally
// takes. A ping on the bulk lane can wait behind a long transfer, so only inactivity counts there.
func (l *link) getStallLocked(now time.Time) (stall, roundTrip time.Duration) {
	switch {
	case l.unansweredSince.IsZero():
	case l.connection != nil && l.lane != peerpb.Lane_LANE_BULK:
		return now.Sub(l.unansweredSince), l.connection.stream.roundTrip
	case l.isUnresponsiveLocked(now):
		return now.Sub(l.unansweredSince), maxHealthyRoundTrip
	}
	return 0, 0
}
