// Package flowcontrol decides when a gateway sends each request to a group's leader, so
// that one client's flood waits at its gateway and not in front of other clients.
//
// Every request has a cost, for the leader's work and for the response. The few requests
// of an ordinary client are sparse, and all others are bulk. Each class has a window,
// which bounds its unanswered cost. Requests that do not fit wait in a backlog, which is
// fair among identities and then among connections. The bulk window is large, unless
// another identity sends interactive requests. Then a throttle limits what bulk reads add to
// their latency, and the leader lets them overtake bulk writes. Writes, reads and renewals have separate windows and backlogs, so none can delay another.
//
// The package does no I/O. A gateway has one Controller for each group, and a leader has
// one WriteQueue, and one DemandTracker, whose result it sends to the gateways.
package flowcontrol

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// KindCount is the length of an array that is indexed by batch kind.
const KindCount = peerpb.BatchKind_BATCH_KIND_RENEW + 1

// Class selects a window and its backlog.
type Class uint8

// The classes, in the order in which they are sent.
const (
	Sparse Class = iota
	Bulk
	classCount
)

// Run is a sequence of one connection's requests that is scheduled as a unit.
type Run struct {
	protocol.Segment
	Cost, RequestCount int
	// Controller.Admit sets the other fields.
	Class     Class
	ArrivedAt clock.Instant
	// IsInteractive is set for the writes and reads of a client's connection that sends mostly sparse runs.
	IsInteractive bool
	// These are set once a Shedder has found no request with priority, or has rejected all others.
	lacksPriority, isShed bool
	// source is set in a batchBacklog.
	source *queuedBatch
}

// getSize returns what r counts against maxBacklogSize. That bounds a backlog's memory,
// and through the cost also the time that it takes to drain.
func (r *Run) getSize() int {
	return protocol.SegmentHeaderSize + max(len(r.Items), r.Cost/costPerBacklogByte)
}

// Usage is the cost that some requests take from the window of each class.
type Usage [classCount]int

// maxWindows bound the windows of one gateway.
var maxWindows = Usage{Sparse: sparseWindow, Bulk: maxBulkWindow}

// Controller schedules one gateway's requests for one group.
type Controller struct {
	Estimator
	demand   Demand
	tickedAt clock.Instant
	kinds    [KindCount]kindState
	shedding sheddingState
}

type kindState struct {
	unanswered Usage
	// Invariant: a connection has runs in at most one of backlogs.
	backlogs [classCount]backlog
	// identityCosts sums, for this tick, the sparse runs that exceeded connectionAllowance.
	identityCosts map[protocol.IdentityID]int
	throttle      throttle
	// sharedLinkCost is the part of a shared remote group's bulk window that is on the link.
	sharedLinkCost int
	// linkShrunkAt is when that was last reduced.
	linkShrunkAt clock.Instant
	// reductions are the parts of maxWindows that an overloaded leader has withdrawn.
	reductions Usage
	// deliveredCost sums the answered batches, with exponential decay.
	deliveredCost int
	// baseLatency is near the lowest latency of the latest batches: it falls at once, and rises slowly.
	baseLatency time.Duration
	// bulkLatency is that of the last batch with bulk runs.
	bulkLatency time.Duration
	// backlogDelay is the longest time that a run has waited before it was sent, with exponential decay.
	backlogDelay time.Duration
}

// NewController returns a controller for a group, which isRemote if it is in another region.
func NewController(isRemote bool) *Controller {
	c := &Controller{Estimator: Estimator{isRemote: isRemote}, shedding: sheddingState{until: map[sheddingKey]clock.Instant{}}}
	for kind := range c.kinds {
		c.kinds[kind].identityCosts, c.kinds[kind].throttle = map[protocol.IdentityID]int{}, newThrottle()
	}
	return c
}

// SetDemand takes the leader's latest report.
func (c *Controller) SetDemand(demand Demand) { c.demand = demand }

// IsShared reports whether several identities use the group.
func (c *Controller) IsShared() bool { return c.demand.IsShared }

// IsContended reports whether bulk runs of kind may delay another identity.
func (c *Controller) IsContended(kind peerpb.BatchKind) bool {
	return c.demand.isContended() || c.demand.IsShared && kind == peerpb.BatchKind_BATCH_KIND_RENEW
}

// isThrottled is false for writes, because the leader's WriteQueue lets others overtake them.
func (c *Controller) isThrottled(kind peerpb.BatchKind) bool {
	return kind != peerpb.BatchKind_BATCH_KIND_WRITE && c.IsContended(kind)
}

// Tick must be called every actor.TickInterval.
func (c *Controller) Tick(now clock.Instant) {
	c.tickedAt = now
	c.tick()
	for kind := range KindCount {
		state := &c.kinds[kind]
		state.deliveredCost -= state.deliveredCost / int(deliveryPeriod/actor.TickInterval)
		state.backlogDelay -= state.backlogDelay / backlogDelayDivisor
		clear(state.identityCosts)
		if kind == peerpb.BatchKind_BATCH_KIND_READ { // Renewals wait for ticks, which hide any queue.
			state.throttle.adjustRate(c.demand.BulkGatewayCount > 0, c.isThrottled(kind) && !state.backlogs[Bulk].isEmpty())
		}
	}
}

// Admit classifies run, and reports whether it is to be sent at once. If so, it now uses
// its window. If not, the caller passes it to Enqueue.
func (c *Controller) Admit(kind peerpb.BatchKind, run *Run, meter *Meter) bool {
	state := &c.kinds[kind]
	class, isExcess := c.classifyRun(kind, run, meter)
	run.Class, run.ArrivedAt = class, c.tickedAt
	run.IsInteractive = kind != peerpb.BatchKind_BATCH_KIND_RENEW && meter.addRun(run.Cost, isExcess) && run.Connection != 0
	// Contended bulk runs pass through the backlog, so that they do not alternate with sparse ones, which get separate batches.
	if run.Class == Bulk && c.IsContended(kind) || !state.backlogs[Sparse].isEmpty() || !state.backlogs[run.Class].isEmpty() || c.getFreeCost(kind, run.Class) <= 0 {
		return false
	}
	state.unanswered[run.Class] += run.Cost
	return true
}

// classifyRun also reports whether run isExcess, which means that its connection sends more than its allowance or its turn.
// Any other run is bulk only while its identity is dominant, or it must follow such a one. It does not extend that period,
// or a steady connection would stay bulk.
func (c *Controller) classifyRun(kind peerpb.BatchKind, run *Run, meter *Meter) (class Class, isExcess bool) {
	state := &c.kinds[kind]
	meter.startTick(c.tickedAt)
	_, bulkSize := state.backlogs[Bulk].getSizes(&run.Segment)
	if bulkSize > identityAllowance || !state.chargeAllowance(run, meter) {
		return Bulk, true
	}
	// A sparse run would take its connection's bulk runs along, past the leader's WriteQueue.
	waitsAtLeader := kind == peerpb.BatchKind_BATCH_KIND_WRITE && c.IsContended(kind) &&
		(c.tickedAt.Sub(meter.excessAt) < state.bulkLatency || c.demand.DominantIdentities.hasIdentity(run.Identity))
	if bulkSize > 0 || waitsAtLeader {
		return Bulk, false
	}
	return Sparse, false
}

// chargeAllowance reports whether run fits in this tick's allowance of its connection, or else of its identity.
func (s *kindState) chargeAllowance(run *Run, meter *Meter) bool {
	switch {
	case run.Cost > identityAllowance:
		return false
	case meter.cost < connectionAllowance:
		meter.cost += run.Cost
	case s.identityCosts[run.Identity] < identityAllowance:
		s.identityCosts[run.Identity] += run.Cost
	default:
		return false
	}
	return true
}

// GetBacklogSize returns the bytes that the connection of segment has waiting.
func (c *Controller) GetBacklogSize(kind peerpb.BatchKind, segment *protocol.Segment) (size int) {
	for class := range classCount {
		_, connectionSize := c.kinds[kind].backlogs[class].getSizes(segment)
		size += connectionSize
	}
	return size
}

// HasBacklog reports whether any run of kind waits.
func (c *Controller) HasBacklog(kind peerpb.BatchKind) bool {
	return !c.kinds[kind].backlogs[Sparse].isEmpty() || !c.kinds[kind].backlogs[Bulk].isEmpty()
}

// Enqueue adds a copy of run to its backlog, or reports that it must be rejected.
// hasPriority says that its requests keep a session alive or free resources.
func (c *Controller) Enqueue(kind peerpb.BatchKind, run Run, hasPriority bool) bool {
	backlogs := &c.kinds[kind].backlogs
	identitySize, connectionSize := backlogs[run.Class].getSizes(&run.Segment)
	limit := maxBacklogSize
	if c.IsLinkLimited(kind) {
		// The window already takes seconds to drain, so a prompt rejection is more useful than a long wait.
		limit = min(limit, max(c.getFreeCost(kind, run.Class), 0)+c.getLinkWindow(kind)/slowBacklogDivisor)
	}
	if hasPriority {
		limit = 3 * maxBacklogSize
	} else if connectionSize < Quantum {
		limit *= 2
	}
	if identitySize >= limit {
		return false
	}
	if _, sparseSize := backlogs[Sparse].getSizes(&run.Segment); run.Class == Bulk && sparseSize > 0 {
		for _, earlier := range backlogs[Sparse].removeRuns(func(r *Run) bool { return r.Identity == run.Identity && r.Connection == run.Connection }) {
			earlier.Class = Bulk
			backlogs[Bulk].pushRun(earlier)
		}
	}
	run.Items = slices.Clone(run.Items)
	backlogs[run.Class].pushRun(run)
	return true
}

// Dequeue returns the next waiting run that is to be sent at the time now. It then uses its window.
func (c *Controller) Dequeue(kind peerpb.BatchKind, now clock.Instant) (run Run, isDue bool) {
	state := &c.kinds[kind]
	for class := range classCount {
		isPaced := class == Bulk && c.isThrottled(kind)
		if state.backlogs[class].isEmpty() || c.getFreeCost(kind, class) <= 0 || isPaced && state.throttle.pacedUntil > now {
			continue
		}
		run = state.backlogs[class].popRun()
		state.unanswered[class] += run.Cost
		state.backlogDelay = max(state.backlogDelay, c.tickedAt.Sub(run.ArrivedAt))
		if isPaced {
			state.throttle.chargeCost(run.Cost*c.countBulkGateways(), now.Add(-c.getMaxBurst(kind)))
		}
		return run, true
	}
	return Run{}, false
}

// GetMaxBatchCost returns the cost above which a batch takes no further run of class. Only a batch's last answer frees its
// window. So one that filled the window would leave a leader's WriteQueue empty until its successor arrives.
func (c *Controller) GetMaxBatchCost(kind peerpb.BatchKind, class Class) int {
	if class != Bulk || kind != peerpb.BatchKind_BATCH_KIND_WRITE || !c.IsContended(kind) {
		return MaxBatchCost
	}
	return min(max(c.getBulkWindow(kind)/minWindowBatchCount, Quantum), MaxBatchCost)
}

// GetRetryDelay returns how long a client should pause after a rejection by the backlog of kind. That keeps the leader
// busy for as long. An earlier request would be rejected again, which costs the gateway as much as forwarding it.
func (c *Controller) GetRetryDelay(kind peerpb.BatchKind) time.Duration {
	return min(max(c.kinds[kind].backlogDelay, MinRetryDelay), maxRetryDelay)
}

// getMaxBurst returns for how long unused pacing credit accumulates. Only a tick is certain
// to wake the gateway, and a local window bounds the burst by itself. But most of a remote
// window is meant to be on the link, and must not reach the leader at once. Renewals
// leave once per tick in any case.
func (c *Controller) getMaxBurst(kind peerpb.BatchKind) time.Duration {
	if c.isRemote && kind != peerpb.BatchKind_BATCH_KIND_RENEW {
		return time.Second * throttledQueueCost / minThrottledRate
	}
	return actor.TickInterval
}

// RemoveExpiredRuns removes and returns the runs that have waited too long at the time now.
// clock.Never selects all of them.
func (c *Controller) RemoveExpiredRuns(kind peerpb.BatchKind, now clock.Instant) (expired []Run) {
	for class := range classCount {
		expired = append(expired, c.kinds[kind].backlogs[class].removeRuns(func(run *Run) bool { return now.Sub(run.ArrivedAt) >= maxBacklogDelay })...)
	}
	return expired
}

// RecordAnswer takes an answered batch, before ReleaseUsage. latency is 0 if it is
// ambiguous, because the batch was sent more than once.
func (c *Controller) RecordAnswer(kind peerpb.BatchKind, usage Usage, latency time.Duration) {
	state := &c.kinds[kind]
	if state.deliveredCost += usage[Sparse] + usage[Bulk]; kind == peerpb.BatchKind_BATCH_KIND_WRITE {
		c.shedding.answeredAt = c.tickedAt
		c.adjustWindow(state, Sparse, usage[Sparse], latency)
		if usage[Bulk] > 0 {
			c.adjustWindow(state, Bulk, usage[Bulk], latency)
		}
	}
	if latency > 0 {
		state.baseLatency = min(latency, state.baseLatency+latency/baseLatencySampleCount)
	}
	if usage[Bulk] > 0 {
		state.bulkLatency = latency
	}
	c.peak, state.throttle.peakLatency = max(c.peak, latency), max(state.throttle.peakLatency, latency)
	if usage[Bulk] > 0 && c.probesLink(kind) {
		c.adjustSharedLinkCost(state, usage[Bulk], latency)
	}
}

// adjustWindow moves the queue of an overloaded leader to the backlog, which is fair and can be shed. Per round trip,
// the window becomes half of what is unanswered, or else grows by a quarter. A slow link alone does not reduce it.
func (c *Controller) adjustWindow(state *kindState, class Class, answeredCost int, latency time.Duration) {
	previous := maxWindows[class] - state.reductions[class]
	window := previous + answeredCost/4
	if c.demand.IsOverloaded && latency > c.RoundTrip()+maxQueueDelay {
		window = min(previous, state.unanswered[class]) - answeredCost/2
	}
	state.reductions[class] = maxWindows[class] - min(max(window, minReducedWindow), maxWindows[class])
}

// RecordWriteTimeout takes a batch of writes that got no answer in time. It may still use a slow link. A window
// that only answers reduce would add as much again, so no later batch would be in time either. A remote window follows its link in any case.
func (c *Controller) RecordWriteTimeout() {
	if !c.isRemote {
		for class, window := range maxWindows {
			c.kinds[peerpb.BatchKind_BATCH_KIND_WRITE].reductions[class] = window - minReducedWindow
		}
	}
}

// RecordRealCost takes what the leader reports for a batch of reads with usage.
func (c *Controller) RecordRealCost(usage Usage, realCost int) {
	c.kinds[peerpb.BatchKind_BATCH_KIND_READ].throttle.recordRealCost(max(usage[Sparse]+usage[Bulk], 1), realCost)
}

// probesLink reports whether the bulk window of kind must stay below the link's capacity,
// which is unknown, because other identities would wait behind the excess.
func (c *Controller) probesLink(kind peerpb.BatchKind) bool {
	return c.isRemote && c.demand.IsShared && kind != peerpb.BatchKind_BATCH_KIND_RENEW
}

// adjustSharedLinkCost grows a full window by a quarter per round trip while answers
// take little more than the minimum round trip, and halves it per round trip otherwise.
func (c *Controller) adjustSharedLinkCost(state *kindState, answeredCost int, latency time.Duration) {
	if latency == 0 || latency > c.minRoundTrip+max(c.minRoundTrip/4, maxCommitDelay) {
		state.sharedLinkCost, state.linkShrunkAt = max(state.sharedLinkCost-answeredCost/2, 0), c.tickedAt
	} else if !state.backlogs[Bulk].isEmpty() {
		state.sharedLinkCost = min(state.sharedLinkCost+answeredCost/4, 2*state.unanswered[Bulk])
		if state.sharedLinkCost < 2*state.unanswered[Bulk] && c.tickedAt.Sub(state.linkShrunkAt) >= deliveryPeriod && state == &c.kinds[peerpb.BatchKind_BATCH_KIND_WRITE] {
			c.shedding.recoveringAt = c.tickedAt
		}
	}
}

// ReleaseUsage frees the windows of a batch that was answered or has failed.
func (c *Controller) ReleaseUsage(kind peerpb.BatchKind, usage Usage) {
	for class, cost := range usage {
		c.kinds[kind].unanswered[class] -= cost
	}
}

// HasUnansweredRequests reports whether any request of kind uses a window.
func (c *Controller) HasUnansweredRequests(kind peerpb.BatchKind) bool {
	return c.kinds[kind].unanswered != Usage{}
}

// IsLinkLimited reports whether a slow link reduces the windows of kind. Those of renewals are never reduced.
func (c *Controller) IsLinkLimited(kind peerpb.BatchKind) bool {
	return kind != peerpb.BatchKind_BATCH_KIND_RENEW && c.IsSlow()
}

func (c *Controller) getLinkWindow(kind peerpb.BatchKind) int {
	return max(c.kinds[kind].deliveredCost, minLinkWindow)
}

// getFreeCost returns the unused part of a window. While that is positive, a run of any cost fits.
func (c *Controller) getFreeCost(kind peerpb.BatchKind, class Class) int {
	window, unanswered := sparseWindow-c.kinds[kind].reductions[Sparse], &c.kinds[kind].unanswered
	if class == Bulk {
		window = c.getBulkWindow(kind)
	}
	if c.IsLinkLimited(kind) {
		return min(window-unanswered[class], c.getLinkWindow(kind)-unanswered[Sparse]-unanswered[Bulk])
	}
	return window - unanswered[class]
}

func (c *Controller) countBulkGateways() int { return max(c.demand.BulkGatewayCount, 1) }

// getBulkWindow returns this gateway's part of the leader's queue and of the bandwidth-delay product.
func (c *Controller) getBulkWindow(kind peerpb.BatchKind) int {
	delay := c.getPipelineDelay(kind)
	groupWindow, maxWindow := fullQueueCost+int(fullRate*delay.Seconds()), maxBulkWindow
	if c.isThrottled(kind) {
		groupWindow = c.kinds[kind].throttle.getWindow(delay)
	} else if c.IsContended(kind) {
		groupWindow += contendedQueueCost - fullQueueCost
		if !c.isRemote { // A remote window follows the latency in any case.
			maxWindow -= c.kinds[kind].reductions[Bulk]
		}
	}
	if kind == peerpb.BatchKind_BATCH_KIND_READ {
		maxWindow = maxBulkReadWindow
	}
	if c.probesLink(kind) {
		// A latency that sparse runs cause must not starve the bulk ones.
		maxWindow = min(maxWindow, max(throttledQueueCost+c.kinds[kind].sharedLinkCost, c.kinds[kind].unanswered[Sparse]))
	}
	return min(min(groupWindow, maxGroupWindow)/c.countBulkGateways(), maxWindow)
}

// getPipelineDelay returns the latency of a batch that waits behind no other.
func (c *Controller) getPipelineDelay(kind peerpb.BatchKind) time.Duration {
	switch {
	case kind == peerpb.BatchKind_BATCH_KIND_RENEW: // It waits for a tick at the gateway and at the leader.
		return c.minRoundTrip + 2*actor.TickInterval + c.GetControlInterval()
	case kind == peerpb.BatchKind_BATCH_KIND_WRITE && c.IsContended(kind): // Unlike fullQueueCost, contendedQueueCost does not cover a commit.
		return min(max(c.kinds[kind].baseLatency, c.maxRoundTrip), c.minRoundTrip+maxCommitDelay)
	default:
		return c.minRoundTrip
	}
}
