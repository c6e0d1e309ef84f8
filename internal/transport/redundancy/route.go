package redundancy

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// MaxPacketSize bounds an encoded Packet. With a node name and the headers of DTLS, UDP
	// and IP, it is within IPv6's minimum MTU of 1,280 bytes.
	MaxPacketSize = 1100
	fragmentSize  = 1000
	// fragmentOverhead bounds the encoding of a Fragment beyond its data.
	fragmentOverhead = 30
	// maxCopyRate bounds the bytes of envelopes that a route copies per second. TCP carries
	// any excess alone. Unused rate accumulates for maxBurstDuration.
	maxCopyRate      = 2 << 20
	maxBurstDuration = 10 * time.Millisecond
	// The last of several copies is rarely needed, so it waits lastCopyDelay to outlast a burst of loss.
	lastCopyDelay = waitingPollInterval
)

type routeKind int

const (
	directRoute routeKind = iota
	relayedRoute
	routeCount
)

func getRouteKind[N comparable](relay N) routeKind {
	if relay == *new(N) {
		return directRoute
	}
	return relayedRoute
}

// route packs the copies for the direct path, or for the selected relay. The copies of one
// fragment leave in different polls, so they never share a packet.
type route struct {
	repeats    []repeat
	lastNumber uint64
	// isRateLimited is set if the last poll has left fragments for the next.
	isRateLimited bool
}

type repeat struct {
	fragment       *peerpb.Fragment
	remainingCount int
	dueAt          time.Time
}

func (r *route) isBusy(now time.Time) bool {
	return r.isRateLimited || slices.ContainsFunc(r.repeats, func(next repeat) bool { return !now.Before(next.dueAt) })
}

func (r *route) dropFragments() { r.repeats, r.isRateLimited = nil, false }

func (r *route) allocateNumber() uint64 {
	r.lastNumber++
	return r.lastNumber
}

// addFragments takes what maxCopyRate allows in elapsed. Earlier buffers have priority.
func (r *route) addFragments(kind routeKind, buffers []sendBuffer, copyCount int, elapsed time.Duration, now time.Time) {
	budget := int(min(elapsed, maxBurstDuration) * maxCopyRate / time.Second)
	for lane := 0; copyCount > 0 && budget > 0 && lane < len(buffers); {
		if fragment := buffers[lane].takeFragment(kind, now); fragment == nil {
			lane++
		} else {
			r.repeats = append(r.repeats, repeat{fragment, copyCount, now})
			budget -= len(fragment.Data) + fragmentOverhead
		}
	}
	r.isRateLimited = budget <= 0
}

// buildPackets returns the copies that are due. If needsPacket is set, it returns at least one packet.
func (r *route) buildPackets(needsPacket bool, now time.Time) (packets []*peerpb.LinkPacket) {
	freeSize := 0
	startPacket := func() {
		packets, freeSize = append(packets, &peerpb.LinkPacket{Number: r.allocateNumber()}), fragmentSize+fragmentOverhead
	}
	if needsPacket {
		startPacket()
	}
	for i := range r.repeats {
		next := &r.repeats[i]
		if now.Before(next.dueAt) {
			continue
		}
		size := len(next.fragment.Data) + fragmentOverhead
		if size > freeSize {
			startPacket()
		}
		last := packets[len(packets)-1]
		last.Fragments, freeSize = append(last.Fragments, next.fragment), freeSize-size
		if next.remainingCount--; next.remainingCount == 1 {
			next.dueAt = now.Add(lastCopyDelay)
		}
	}
	r.repeats = slices.DeleteFunc(r.repeats, func(next repeat) bool { return next.remainingCount == 0 })
	return packets
}
