package flowcontrol

import (
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A sample moves a Pacer's latency by 1/smoothingDivisor of their difference.
	smoothingDivisor = 4
	// A leader can always take one batch per regionBatchInterval from its region.
	regionBatchInterval = 200 * time.Microsecond
	maxEntryInterval    = time.Millisecond

	// A region's gateways divide these equally. Below regionUnpacedRequests, pacing
	// would cost blocking callers more throughput than it saves CPU.
	regionUnpacedRequests = 192
	regionPipelineDepth   = 64

	leaderUnpacedCommands = 8
	minPipelineDepth      = 2
	maxPipelineDepth      = 4

	// RemoteBatchInterval is the longest wait of a request for its batch to another region.
	RemoteBatchInterval = 4 * time.Millisecond
	// Batches to a nearer region do not wait, since that would add over a quarter to their latency.
	minPacedRemoteLatency = 4 * RemoteBatchInterval
)

// Pacing says when a Pacer delays a batch (journal/batch-pacing.md).
type Pacing struct {
	// No batch waits while fewer than UnpacedItems are unanswered.
	UnpacedItems int
	// Depth is the number of batches that are otherwise sent per latency.
	Depth int
	// MaxInterval bounds the time between them. Larger batches raise the latency of
	// a server that is short of CPU, which would make them larger again.
	MaxInterval time.Duration
}

// GetGatewayPacing returns the pacing of requests from one of gatewayCount gateways
// to a leader in their region.
func GetGatewayPacing(gatewayCount int) Pacing {
	return Pacing{
		UnpacedItems: max(regionUnpacedRequests/gatewayCount, minPipelineDepth),
		Depth:        min(max(regionPipelineDepth/gatewayCount, minPipelineDepth), maxPipelineDepth),
		MaxInterval:  time.Duration(gatewayCount) * regionBatchInterval,
	}
}

// GetLeaderPacing returns the pacing of a leader's commands into log entries.
func GetLeaderPacing() Pacing {
	return Pacing{UnpacedItems: leaderUnpacedCommands, Depth: maxPipelineDepth, MaxInterval: maxEntryInterval}
}

// Pacer decides when a sender stops adding items to a batch and sends it.
//
// A message costs far more than an item in it. A busy sender therefore spaces its
// batches by a fraction of their latency, so a receiver that slows down gets fewer.
// It needs no timer: a batch waits only while another is unanswered, and the sender
// asks again after each answer and each new item. The zero value is an idle sender.
type Pacer struct {
	// batchCount and itemCount are what is unanswered.
	batchCount, itemCount int
	sentAt                clock.Instant
	latency               time.Duration
}

// IsDue reports whether the next batch should be sent now.
func (p *Pacer) IsDue(pacing Pacing, now clock.Instant) bool {
	if p.itemCount < pacing.UnpacedItems {
		return true
	}
	// The limit applies during a stall, which latency does not reflect yet.
	return p.batchCount < 2*pacing.Depth && now.Sub(p.sentAt) >= min(p.latency/time.Duration(pacing.Depth), pacing.MaxInterval)
}

// GetRemoteDelay returns how long the next batch to another region should wait, which needs a timer. While any is
// unanswered, one leaves in each RemoteBatchInterval of the clock, so the batches for all groups share a wake-up.
func (p *Pacer) GetRemoteDelay(now clock.Instant) time.Duration {
	if p.batchCount == 0 || p.latency < minPacedRemoteLatency {
		return 0
	}
	intervalStart := p.sentAt.Add(-(time.Duration(p.sentAt) % RemoteBatchInterval))
	return max(intervalStart.Add(RemoteBatchInterval).Sub(now), 0)
}

// SentAt returns the time of the last AddBatch.
func (p *Pacer) SentAt() clock.Instant { return p.sentAt }

// AddBatch records that a batch was sent.
func (p *Pacer) AddBatch(itemCount int, now clock.Instant) {
	p.batchCount, p.itemCount, p.sentAt = p.batchCount+1, p.itemCount+itemCount, now
}

// RemoveBatch records that a batch was answered or abandoned, latency after it was sent.
func (p *Pacer) RemoveBatch(itemCount int, latency time.Duration) {
	p.batchCount, p.itemCount = p.batchCount-1, p.itemCount-itemCount
	p.latency += (latency - p.latency) / smoothingDivisor
}
