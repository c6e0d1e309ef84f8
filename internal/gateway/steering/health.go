package steering

import (
	"cmp"
	"time"

	"github.com/cinderholt/meridian/internal/peerdelay"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// A gateway is slow if its round trip exceeds slowFactor times the region's median, plus slowMargin.
	slowFactor = 2
	slowMargin = 10 * time.Millisecond
	// At most one in ejectionDivisor gateways sends its clients away for being slow, so that
	// the others can carry them.
	ejectionDivisor = 3
	// A gateway lags if its smoothed round trip exceeds 1.5 times the median, plus lagMargin. Even
	// the few clients that its capacity leaves it would be the region's slowest hundredth. Moving
	// them gains less than for a slow one, so the others must have more room. The distance of a farther
	// zone is added to the median, because it is no fault and does not end.
	lagMargin          = 2 * time.Millisecond
	lagEjectionDivisor = 5
	// A slow or lagging gateway takes no clients for a hold-down, which doubles if it is slow again
	// within maxHoldDown. Its load may have been the cause.
	minHoldDown = 10 * time.Second
	maxHoldDown = 5 * time.Minute
	// These delays exceed the time by which two gateways differ in noticing a failed group, remote or local.
	cutOffDelay      = time.Second
	localCutOffDelay = 600 * time.Millisecond
	// isolationDelay lets a gateway that was paused read its peers' reports.
	isolationDelay = 200 * time.Millisecond
	// A window moves smoothedRoundTrip by 1/roundTripSmoothing of their difference.
	roundTripSmoothing = 8
	// A window raises baseRoundTrip by at most maxBaseIncrease, which is 0.75 ms per minute.
	maxBaseIncrease = 10 * time.Microsecond
)

// health is a gateway's judgment of itself.
type health struct {
	smoothedRoundTrip time.Duration
	// baseRoundTrip is near the lowest round trip, so it has the network's distance but no queueing.
	baseRoundTrip time.Duration
	slowness, lag detector
	// suspectSince is 0 while the gateway reaches what the others do.
	suspectSince clock.Instant
	// hasReachedLeader is false while the gateway starts, and no local leader has answered it yet.
	hasReachedLeader bool

	isSlow, isLagging, isCutOff, isStopping bool
}

const (
	causeCutOff = "it is cut off from a group's leader"
	causeLag    = "its machine is slower than the others"
)

// describeDegradation returns "" if the gateway takes clients.
func (h *health) describeDegradation() string {
	switch {
	case h.isStopping:
		return "it is stopping"
	case h.isCutOff:
		return causeCutOff
	case h.isSlow:
		return "its machine is slow"
	case h.isLagging:
		return causeLag
	default:
		return ""
	}
}

// checkSlowness runs at the end of each window.
func (b *Balancer) checkSlowness() {
	h, own := &b.health, b.meter.RoundTrip()
	if own > 0 {
		h.smoothedRoundTrip = cmp.Or(h.smoothedRoundTrip, own)
		h.smoothedRoundTrip += min(own-h.smoothedRoundTrip, h.smoothedRoundTrip) / roundTripSmoothing // One stall changes little.
		h.baseRoundTrip = min(b.meter.MinRoundTrip(), cmp.Or(h.baseRoundTrip, own)+maxBaseIncrease)
	}
	roundTrips, smoothedRoundTrips, highestLoad := []time.Duration{own}, []time.Duration{h.smoothedRoundTrip}, uint32(0)
	minRoundTrips := []time.Duration{b.meter.MinRoundTrip()}
	for _, report := range b.meter.ListReports(b.now) {
		if report.Probe.RoundTripUs > 0 {
			minRoundTrips = append(minRoundTrips, peerdelay.FromMicroseconds(report.Probe.MinRoundTripUs))
			roundTrips = append(roundTrips, peerdelay.FromMicroseconds(report.Probe.RoundTripUs))
			smoothedRoundTrips = append(smoothedRoundTrips, peerdelay.FromMicroseconds(report.SmoothedRoundTripUs))
			highestLoad = max(highestLoad, report.Load)
		}
	}
	median, distance := peerdelay.FindMedian(roundTrips), max(h.baseRoundTrip-peerdelay.FindMedian(minRoundTrips), 0)
	isSlow := h.slowness.recordWindow(own > slowFactor*median+slowMargin, b.now)
	isLagging := h.lag.recordWindow(h.smoothedRoundTrip > (peerdelay.FindMedian(smoothedRoundTrips)+distance)*3/2+lagMargin && own > median*5/4 &&
		highestLoad >= minBalancedLoad && median < overloadedRoundTrip, b.now)

	// Gateways that are degraded already have precedence, except over a slow one if they only lag.
	// If too many became so at once, their names decide.
	precedes := func(name string, report *peerpb.GatewayReport) bool {
		return cmp.Or(-b.compareReachability(report), cmp.Compare(name, b.environment.Node().Name)) > 0
	}
	h.isSlow = isSlow && len(roundTrips)/ejectionDivisor > b.countReports(func(name string, report *peerpb.GatewayReport) bool {
		return report.IsDegraded && !report.IsLagging && (!h.isSlow || precedes(name, report))
	})
	h.isLagging = isLagging && !isSlow && len(roundTrips)/lagEjectionDivisor > b.countReports(func(name string, report *peerpb.GatewayReport) bool {
		return report.IsDegraded && (!report.IsLagging || !h.isLagging || precedes(name, report))
	})
}

// detector turns a condition of single windows into one that lasts for a hold-down.
type detector struct {
	windowCount int
	holdDown    time.Duration
	activeUntil clock.Instant
}

func (d *detector) recordWindow(isMet bool, now clock.Instant) (isActive bool) {
	if d.windowCount++; !isMet {
		d.windowCount = 0
	}
	switch {
	case d.windowCount < peerdelay.SustainedWindowCount:
		return now < d.activeUntil
	case d.holdDown == 0 || now.Sub(d.activeUntil) > maxHoldDown:
		d.holdDown = minHoldDown
	case now > d.activeUntil:
		d.holdDown = min(2*d.holdDown, maxHoldDown)
	}
	d.activeUntil = now.Add(d.holdDown)
	return true
}

// compareReachability is positive if the sender of report hears more leaders than this gateway.
// Local groups have precedence.
func (b *Balancer) compareReachability(report *peerpb.GatewayReport) int {
	return cmp.Or(cmp.Compare(report.LocalLeaderCount, b.routes.Local.LeaderCount), cmp.Compare(report.RemoteLeaderCount, b.routes.Remote.LeaderCount))
}

// hasPeerWithMoreLocalLeaders ignores a peer that has stopped answering probes while a majority answers them. Such a peer
// has failed or receives nothing, and the leader that it reports may be its own replica.
func (b *Balancer) hasPeerWithMoreLocalLeaders() bool {
	isAnswering := func(name string, _ *peerpb.GatewayReport) bool {
		return b.meter.HasAnsweredSince(name, b.now.Add(-localCutOffDelay))
	}
	isInMajority := 2*(1+b.countReports(isAnswering)) > b.meter.PeerCount()+1
	return b.countReports(func(name string, report *peerpb.GatewayReport) bool {
		return report.LocalLeaderCount > b.routes.Local.LeaderCount && (!isInMajority || isAnswering(name, report))
	}) > 0
}

// getCutOffDelay returns how long the present state must last until the gateway is cut off. It returns 0 if the
// gateway misses no leader, or only those that are unresponsive for all gateways.
func (b *Balancer) getCutOffDelay() time.Duration {
	local, remote := b.routes.Local, b.routes.Remote
	if !local.HasUnresponsiveGroup && !remote.HasUnresponsiveGroup {
		return 0
	}
	gatewayCount := 1 + b.countReports(func(string, *peerpb.GatewayReport) bool { return true })
	// A minority cannot tell. Its clients stay unless they find a gateway that is not degraded.
	isIsolated := 2*gatewayCount <= b.meter.PeerCount()+1 && (local.HasUnresponsiveGroup || local.LeaderCount+remote.LeaderCount == 0)
	missesLocalLeader := local.HasUnresponsiveGroup && b.hasPeerWithMoreLocalLeaders()
	// Most requests are local, so a remote group does not justify more than doubling a gateway's load.
	missesRemoteLeader := remote.HasUnresponsiveGroup &&
		2*b.countReports(func(_ string, report *peerpb.GatewayReport) bool { return b.compareReachability(report) > 0 }) >= gatewayCount
	switch {
	case isIsolated && b.health.hasReachedLeader:
		return isolationDelay
	case missesLocalLeader && b.health.hasReachedLeader:
		return localCutOffDelay
	case isIsolated || missesLocalLeader || missesRemoteLeader:
		return cutOffDelay
	default:
		return 0
	}
}

// checkReachability finds a gateway that still answers its clients, but cannot serve them.
func (b *Balancer) checkReachability() {
	h, delay := &b.health, b.getCutOffDelay()
	h.hasReachedLeader = h.hasReachedLeader || b.routes.Local.LeaderCount > 0
	if delay == 0 {
		h.suspectSince, h.isCutOff = 0, false
		return
	}
	h.suspectSince = cmp.Or(h.suspectSince, b.now)
	h.isCutOff = h.isCutOff || b.now.Sub(h.suspectSince) >= delay
}
