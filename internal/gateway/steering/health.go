package steering

import (
	"cmp"
	"slices"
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
	// A gateway lags if its tail round trip exceeds 1.25 times the upper quartile of those in use, plus lagMargin. Even
	// the few clients that its capacity leaves it would be the region's slowest hundredth. Moving
	// them gains less than for a slow one, so the others must have more room. The distance of a farther
	// zone is added to the quartile, because it is no fault and does not end.
	lagMargin          = 2 * time.Millisecond
	lagEjectionDivisor = 5
	// A window adds lagEvidenceGain times the fraction by which the tail exceeds that limit. One stall is in the tails of up to three windows.
	lagEvidenceGain     = 4
	requiredLagEvidence = peerdelay.SustainedWindowCount + 1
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
	roundTrips := []time.Duration{own}
	for _, report := range b.meter.ListReports(b.now) {
		if report.Probe.RoundTripUs > 0 {
			roundTrips = append(roundTrips, peerdelay.FromMicroseconds(report.Probe.RoundTripUs))
		}
	}
	median, slownessEvidence := peerdelay.FindMedian(roundTrips), -float64(peerdelay.SustainedWindowCount)
	if own > slowFactor*median+slowMargin {
		slownessEvidence = 1
	}
	isSlow := h.slowness.recordWindow(slownessEvidence, peerdelay.SustainedWindowCount, b.now)
	isLagging := h.lag.recordWindow(b.getLagEvidence(median), requiredLagEvidence, b.now)

	// Gateways that are degraded already have precedence, except over a slow one if they only lag.
	// If too many became so at once, their names decide.
	precedes := func(name string, report *peerpb.GatewayReport) bool {
		return cmp.Or(-b.compareReachability(report), cmp.Compare(name, b.environment.Node().Name)) > 0
	}
	h.isSlow = isSlow && len(roundTrips)/ejectionDivisor > b.countReports(func(name string, report *peerpb.GatewayReport) bool {
		return report.IsDegraded && !report.IsLagging && (!h.isSlow || precedes(name, report))
	})
	// A leader whose own work is a gateway's whole share has no clients for the others to carry.
	hasShare := func(leaderShare float32) bool {
		return float64(leaderShare)*leaderLoadShare*float64(len(roundTrips)) < 1
	}
	h.isLagging = isLagging && !isSlow && len(roundTrips)/lagEjectionDivisor > b.countReports(func(name string, report *peerpb.GatewayReport) bool {
		return report.IsDegraded && (!report.IsLagging || hasShare(report.LeaderShare) && (!h.isLagging || precedes(name, report)))
	})
}

// getLagEvidence returns a value from -1 to 1, which is positive if the last window's tail exceeds the limit for lag.
func (b *Balancer) getLagEvidence(medianRoundTrip time.Duration) float64 {
	tails, minimums, highestLoad := []time.Duration{b.meter.TailRoundTrip()}, []time.Duration{b.meter.MinRoundTrip()}, uint32(0)
	for _, report := range b.meter.ListReports(b.now) {
		if report.TailRoundTripUs > 0 && !report.IsDegraded {
			tails = append(tails, peerdelay.FromMicroseconds(report.TailRoundTripUs))
			minimums, highestLoad = append(minimums, peerdelay.FromMicroseconds(report.Probe.MinRoundTripUs)), max(highestLoad, report.Load)
		}
	}
	if highestLoad < minBalancedLoad || medianRoundTrip >= overloadedRoundTrip {
		return -1
	}
	distance := max(b.health.baseRoundTrip-peerdelay.FindMedian(minimums), 0)
	slices.Sort(tails)
	quartile := tails[(len(tails)-1)*3/4] + distance
	limit := quartile*5/4 + lagMargin
	if b.health.isLagging { // A gateway that is slower than the others even without clients would lag again with them.
		limit = quartile + lagMargin/2
	}
	return max(min(lagEvidenceGain*(b.meter.TailRoundTrip().Seconds()/limit.Seconds()-1), 1), -1)
}

// detector sums the evidence of single windows, and turns it into a condition that lasts for a hold-down.
type detector struct {
	evidence    float64
	holdDown    time.Duration
	activeUntil clock.Instant
}

func (d *detector) recordWindow(evidence, requiredEvidence float64, now clock.Instant) (isActive bool) {
	d.evidence = max(min(d.evidence+evidence, requiredEvidence), 0)
	switch {
	case d.evidence < requiredEvidence:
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
