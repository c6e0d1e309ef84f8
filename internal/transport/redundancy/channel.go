// Package redundancy hides packet loss and delay spikes on the link between two nodes
// of different regions. It has no sockets and reads no clock.
//
// Every envelope is sent on TCP, and a healthy link carries nothing else. Once TCP
// stalls, a Channel becomes active: it probes the direct path and the relays with
// datagrams, and the peer acknowledges what it has. The channel then also sends each
// envelope in datagrams, which do not wait for a retransmission:
//   - While packets are lost, it sends up to maxCopyCount copies, a few milliseconds apart.
//   - When an acknowledgement is late, and while the direct path is down or much slower, it
//     hedges: it also sends copies through the fastest relay in a third region.
//
// The receiver delivers the first copy to arrive and drops the others. A link that blocks
// datagrams therefore still works. journal/lossy-links.md compares the alternatives.
package redundancy

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// PollInterval is the minimum time between two calls of Channel.Poll, and so the
	// delay that one lost packet causes.
	PollInterval = 3 * time.Millisecond
	// An active channel with nothing to send checks for late acknowledgements every
	// waitingPollInterval. If it expects none, it only has to send probes.
	waitingPollInterval     = 20 * time.Millisecond
	acknowledgementInterval = 15 * time.Millisecond
	// activeDuration counts from the last sign of a stall or a loss.
	activeDuration = 10 * time.Second
	// maxStallMargin is how much longer than a round trip a stall may be and activate nothing.
	maxStallMargin = time.Second
	// maxSilence is how much longer than a round trip the peer may be silent while a relay works.
	maxSilence = 400 * time.Millisecond
	// After idleTimeout without an envelope to send, a channel is inactive. After as long
	// without a packet from the peer, it sends only probes.
	idleTimeout = 5 * time.Second

	laneCount = peerpb.Lane_LANE_BULK + 1
)

// Packet is a datagram for the peer. Relay is the zero N for the direct path.
type Packet[N comparable] struct {
	Relay N
	*peerpb.LinkPacket
}

// Channel is one node's state for one peer. N is the caller's handle for a relay.
// A Channel is not safe for concurrent use.
type Channel[N comparable] struct {
	outgoing [laneCount]sendBuffer
	incoming [laneCount]receiver
	routes   [routeCount]route
	paths    pathSet[N]
	loss     lossMeter
	hedger   hedger

	activatedAt, activeUntil time.Time
	addedAt, polledAt        time.Time

	// heardAt is the time of the peer's last packet, and probedAt of its last probe.
	heardAt, probedAt time.Time
	// requestedCopyCount and isCongested are from that packet.
	requestedCopyCount int
	isCongested        bool

	owesAcknowledgement bool
	acknowledgedAt      time.Time
}

// NewChannel returns an inactive channel. seed must be random: it selects the first
// sequence, which distinguishes this channel from earlier ones of the same two nodes.
func NewChannel[N comparable](seed uint64, now time.Time) *Channel[N] {
	c := &Channel[N]{paths: pathSet[N]{createdAt: now}}
	for lane := range laneCount {
		// Sequences stay far from 0 and from overflow.
		c.outgoing[lane].firstSequence = seed>>1 + 2*maxSequenceDistance
		// No control message depends on an earlier one.
		c.incoming[lane].isOrdered = lane != peerpb.Lane_LANE_CONTROL
	}
	return c
}

// SetRelays replaces the possible relays. Each element has one region's, best first.
func (c *Channel[N]) SetRelays(regions [][]N) { c.paths.setRelays(regions) }

// ReportStall takes the time for which a ping on TCP has been unanswered, and activates the channel if that is too long.
func (c *Channel[N]) ReportStall(stall, roundTrip time.Duration, now time.Time) {
	if stall > roundTrip+min(2*c.hedger.getMargin(), maxStallMargin) {
		c.Activate(roundTrip, now)
	}
}

// Activate reports that TCP is stalled or loses packets. roundTrip is the link's normal one.
func (c *Channel[N]) Activate(roundTrip time.Duration, now time.Time) {
	if !now.Before(c.activeUntil) {
		c.paths.direct.roundTrip = roundTrip
	}
	c.extendActivity(now)
}

func (c *Channel[N]) extendActivity(now time.Time) {
	if !now.Before(c.activeUntil) {
		c.activatedAt = now
	}
	c.activeUntil = now.Add(activeDuration)
}

func (c *Channel[N]) isActive(now time.Time) bool {
	return now.Before(c.activeUntil) && now.Sub(c.addedAt) < idleTimeout
}

// GetLastPacketTime returns when the peer's last packet arrived, or the zero time.
func (c *Channel[N]) GetLastPacketTime() time.Time { return c.heardAt }

// NeedsPoll reports whether Poll may have something to send.
func (c *Channel[N]) NeedsPoll(now time.Time) bool { return c.owesAcknowledgement || c.isActive(now) }

// AddEnvelope sets the sequence of an envelope that the caller then sends on TCP, and
// retains it for copies. Its lane must be valid.
func (c *Channel[N]) AddEnvelope(envelope *peerpb.Envelope, now time.Time) {
	c.addedAt = now
	c.outgoing[envelope.Lane].addEnvelope(envelope, now)
}

// Tick must be called several times per second, also while the channel is inactive.
func (c *Channel[N]) Tick(now time.Time) {
	c.hedger.decayMargin(now)
	maxAge := inactiveRetention
	if c.isActive(now) {
		maxAge = activeRetention
	}
	for lane := range c.outgoing {
		c.outgoing[lane].dropOlder(now.Add(-maxAge))
		c.incoming[lane].runTimers(now)
	}
}

// HandleEnvelope takes an envelope with a sequence that has arrived on TCP.
func (c *Channel[N]) HandleEnvelope(lane peerpb.Lane, envelope *peerpb.Envelope, now time.Time) {
	isPeerActive := now.Sub(c.probedAt) < slowProbeInterval
	c.incoming[lane].addEnvelope(envelope, isPeerActive, now)
	c.owesAcknowledgement = c.owesAcknowledgement || isPeerActive
}

// HasEnvelopes reports whether TakeEnvelopes would return any.
func (c *Channel[N]) HasEnvelopes(lane peerpb.Lane) bool { return len(c.incoming[lane].ready) > 0 }

// TakeEnvelopes returns the envelopes that HandleEnvelope, HandlePacket and Tick have made
// ready for delivery, in order.
func (c *Channel[N]) TakeEnvelopes(lane peerpb.Lane) []*peerpb.Envelope {
	ready := c.incoming[lane].ready
	c.incoming[lane].ready = nil
	return ready
}

// HandlePacket takes a packet from the peer, and returns the replies to send at once.
func (c *Channel[N]) HandlePacket(packet Packet[N], now time.Time) ([]Packet[N], error) {
	for _, fragment := range packet.Fragments {
		if fragment.Lane >= uint32(laneCount) {
			return nil, fmt.Errorf("lane (%d) is unknown", fragment.Lane)
		}
		if err := c.incoming[fragment.Lane].addFragment(fragment, now); err != nil {
			return nil, err
		}
		c.owesAcknowledgement = true
	}
	for lane := range min(len(packet.Acknowledgements), len(c.outgoing)) {
		c.outgoing[lane].handleAcknowledgement(packet.Acknowledgements[lane])
	}
	c.loss.addPacket(getRouteKind(packet.Relay), packet.LinkPacket, now)
	c.heardAt, c.requestedCopyCount, c.isCongested = now, int(min(packet.CopyCount, maxCopyCount)), packet.IsCongested
	if packet.NeedsRelay {
		c.hedger.extendHedging(now)
		c.paths.suggestRelay(packet.Relay)
	}
	if c.hedger.isHedging(now) || c.getCopyCount(now) > 0 {
		c.extendActivity(now)
	}
	if packet.ProbeEcho != 0 {
		c.paths.handleEcho(packet.Relay, packet.ProbeEcho, now)
	}
	if packet.Probe == 0 {
		return nil, nil
	}
	c.probedAt = now
	return []Packet[N]{c.completeProbe(packet.Relay, &peerpb.LinkPacket{ProbeEcho: packet.Probe}, now)}, nil
}

// getCopyCount assumes that loss in one direction predicts loss in the other.
func (c *Channel[N]) getCopyCount(now time.Time) int {
	return max(c.requestedCopyCount, c.loss.getCopyCount(now))
}

// Poll returns the packets to send now. It must be called again after delay, unless that
// is 0, and also whenever NeedsPoll is true after another call.
func (c *Channel[N]) Poll(now time.Time) (packets []Packet[N], delay time.Duration) {
	var copyCounts [routeCount]int
	if c.isActive(now) {
		copyCounts = c.selectCopyCounts(now)
		for _, relay := range c.paths.selectProbes(c.hedger.isHedging(now), now) {
			packets = append(packets, c.completeProbe(relay, &peerpb.LinkPacket{Probe: c.paths.encodeTime(now)}, now))
		}
	}
	buffers := c.outgoing[:]
	if c.isCongested {
		buffers = buffers[:peerpb.Lane_LANE_CONTROL+1]
	}
	isAcknowledgementDue := c.owesAcknowledgement && now.Sub(c.acknowledgedAt) >= acknowledgementInterval
	for kind := range routeCount {
		var relay N
		if kind == relayedRoute {
			if copyCounts[kind] == 0 {
				c.routes[kind].dropFragments()
				break
			}
			relay, buffers = c.paths.selected.relay, buffers[:min(len(buffers), c.countHedgedLanes(now))]
		}
		route := &c.routes[kind]
		route.addFragments(kind, buffers, copyCounts[kind], now.Sub(c.polledAt), now)
		for _, packet := range route.buildPackets(isAcknowledgementDue, now) {
			c.owesAcknowledgement, c.acknowledgedAt = false, now
			packets = append(packets, c.completePacket(relay, packet, now))
		}
	}
	c.polledAt = now
	return packets, c.getPollDelay(now)
}

// countHedgedLanes returns how many lanes are relayed, and copied again after a timeout. While no path answers, that is only
// the control lane: further copies would all arrive together after the stall, with the envelopes on TCP. Guard SILENCE_LIMITS_COPIES.
func (c *Channel[N]) countHedgedLanes(now time.Time) int {
	if min(now.Sub(c.heardAt), now.Sub(c.activatedAt)) > c.paths.getRoundTrip()+maxSilence {
		return int(peerpb.Lane_LANE_CONTROL + 1)
	}
	return len(c.outgoing)
}

// selectCopyCounts decides how often each route carries an envelope, and which envelopes it carries again.
func (c *Channel[N]) selectCopyCounts(now time.Time) (copyCounts [routeCount]int) {
	hasRelayFailed := c.paths.selectRelay()
	c.hedger.updateState(c.paths.isRelayAhead(), c.isAcknowledgementLate(now), now)
	if min(now.Sub(c.heardAt), now.Sub(c.activatedAt)) >= idleTimeout {
		return copyCounts
	}
	for lane := range c.outgoing {
		if lane < c.countHedgedLanes(now) {
			c.outgoing[lane].rewindIfLost(now.Add(-c.paths.getRoundTrip() - c.hedger.getMargin() - retransmissionMargin))
		}
		if hasRelayFailed {
			c.outgoing[lane].cursors[relayedRoute] = cursor{}
		}
	}
	copyCounts[directRoute] = c.getCopyCount(now)
	if c.hedger.isHedging(now) {
		copyCounts[directRoute] = max(copyCounts[directRoute], 1)
		if c.paths.selected.getRank() < downRank {
			copyCounts[relayedRoute] = copyCounts[directRoute]
		}
	}
	return copyCounts
}

// isAcknowledgementLate ignores the bulk lane, whose envelopes take long to transmit.
func (c *Channel[N]) isAcknowledgementLate(now time.Time) bool {
	cutoff := now.Add(-c.paths.direct.roundTrip - c.hedger.getMargin())
	return c.outgoing[peerpb.Lane_LANE_CONTROL].hasOlder(cutoff) || c.outgoing[peerpb.Lane_LANE_DATA].hasOlder(cutoff)
}

func (c *Channel[N]) getPollDelay(now time.Time) time.Duration {
	switch {
	case c.routes[directRoute].isBusy(now) || c.routes[relayedRoute].isBusy(now):
		return PollInterval
	case c.owesAcknowledgement:
		return acknowledgementInterval - now.Sub(c.acknowledgedAt)
	case !c.isActive(now):
		return 0
	}
	for lane := range c.outgoing {
		if len(c.outgoing[lane].entries) > 0 {
			return waitingPollInterval
		}
	}
	return fastProbeInterval
}

// completeProbe numbers only direct probes and echoes, because the relays differ in latency.
func (c *Channel[N]) completeProbe(relay N, packet *peerpb.LinkPacket, now time.Time) Packet[N] {
	if getRouteKind(relay) == directRoute {
		packet.Number = c.routes[directRoute].allocateNumber()
	}
	return c.completePacket(relay, packet, now)
}

// completePacket adds the state that every packet reports.
func (c *Channel[N]) completePacket(relay N, packet *peerpb.LinkPacket, now time.Time) Packet[N] {
	packet.Acknowledgements = make([]uint64, laneCount)
	for lane := range c.incoming {
		packet.Acknowledgements[lane] = c.incoming[lane].getAcknowledgement()
	}
	packet.CopyCount, packet.IsCongested = uint32(c.loss.getCopyCount(now)), now.Before(c.loss.congestedUntil)
	packet.NeedsRelay = c.hedger.needsRelay(now)
	return Packet[N]{relay, packet}
}
