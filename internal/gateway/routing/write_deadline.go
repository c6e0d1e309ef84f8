package routing

// A socket can deliver a write batch after the gateway has failed it. So each query tells the leader,
// on the leader's clock, until when the gateway waits for its unanswered writes. The leader discards
// those that arrive later (regional/gateways.go), and the gateway fails none earlier.

import (
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// An answer extends the deadline at the leader a round trip and up to two query intervals after
	// the previous one. writeDeadlineMargin adds a third interval for jitter.
	writeDeadlineMargin = 3 * leaderQueryInterval
	// maxWriteDeadlineRoundTrip bounds the effect of the queries that are answered after a cut.
	maxWriteDeadlineRoundTrip = flowcontrol.RequestTimeout / 2
)

// writeDeadline belongs to one link epoch of one leader. Its instants are on the gateway's clock.
type writeDeadline struct {
	// The leader's clock had passed leaderTime at receivedAt.
	leaderTime, receivedAt clock.Instant
	// slowLinkDeadline is after the unreachable timeout only if the round trip leaves too little of that.
	slowLinkDeadline clock.Instant
	// reportedDeadline is the latest that any query has reported.
	reportedDeadline clock.Instant
}

func (d *writeDeadline) recordLeaderInfo(info *peerpb.LeaderInfo, now clock.Instant) {
	d.leaderTime, d.receivedAt = clock.Instant(info.LeaderTime), now
	if info.SentAt != 0 {
		d.slowLinkDeadline = now.Add(min(now.Sub(clock.Instant(info.SentAt)), maxWriteDeadlineRoundTrip) + writeDeadlineMargin)
	}
}

// getWriteDeadline returns 0 until the leader's clock and the round trip are known.
func (g *group) getWriteDeadline() clock.Instant {
	if g.leaderTime == 0 || g.slowLinkDeadline == 0 {
		return 0
	}
	return max(g.heardAt.Add(g.router.environment.Config().Timing.UnreachableTimeout), g.slowLinkDeadline)
}

// isWriteDeadlineOutdated is true after a gap in the leader's messages, which has used up the time to the next regular query.
func (g *group) isWriteDeadlineOutdated() bool {
	return g.getWriteDeadline().Sub(g.reportedDeadline) > 2*leaderQueryInterval
}

func (g *group) reportWriteDeadline(query *peerpb.LeaderQuery) {
	deadline := g.getWriteDeadline()
	if deadline == 0 {
		return
	}
	g.reportedDeadline = max(g.reportedDeadline, deadline)
	for _, batch := range g.batches {
		if batch.isUnansweredWrite() {
			deadline = min(deadline, batch.getExpiryTime())
		}
	}
	query.WriteDeadline, query.LinkEpoch = int64(g.leaderTime.Add(deadline.Sub(g.receivedAt))), g.linkEpoch
}

// mayBeAdmitted reports whether batch is a write that the leader would still execute.
func (g *group) mayBeAdmitted(batch *batch) bool {
	return batch.isUnansweredWrite() && batch.sentAt != 0 && g.router.now < g.reportedDeadline
}
