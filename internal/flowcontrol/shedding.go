package flowcontrol

// A backlog absorbs bursts, so it is seconds long. Under sustained overload it stays full, and a release, which
// cannot overtake the earlier writes of its connection, would wait as long as they do. An identity whose
// release has waited too long therefore gets a short backlog, until its overload ends (journal/releases-in-overload.md).

import (
	"maps"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxPriorityDelay is the wait of a request with priority that starts the shedding.
	// That ends once no request has been rejected for as long.
	maxPriorityDelay = time.Second
	// sheddingDelay is then the wait after which any other request is rejected, unless it is in its connection's first run.
	sheddingDelay = 3 * actor.TickInterval
	// stallTimeout is the time without an answer after which a wait is due to a stall, such as an election.
	stallTimeout = maxPriorityDelay / 2
)

// Shedder decodes runs for a Controller. Its methods must add no run to that.
type Shedder interface {
	// HasPriority reports whether any request of run has priority.
	HasPriority(run *Run) bool
	// ShedRun rejects the requests of run that have no priority, and removes them from it.
	ShedRun(run *Run)
}

type sheddingKey struct {
	identity protocol.IdentityID
	class    Class
}

// sheddingState is that of a Controller's writes.
type sheddingState struct {
	until      map[sheddingKey]clock.Instant
	answeredAt clock.Instant
	// recoveringAt is the last time at which the group was stalled, or a window was still growing to its link's capacity.
	recoveringAt clock.Instant
}

// ShedWrites must be called after each Tick.
func (c *Controller) ShedWrites(shedder Shedder) {
	state, now := &c.shedding, c.tickedAt
	maps.DeleteFunc(state.until, func(_ sheddingKey, until clock.Instant) bool { return until <= now })
	if now.Sub(state.answeredAt) >= stallTimeout {
		state.recoveringAt = now
	}
	for class := range classCount {
		c.kinds[peerpb.BatchKind_BATCH_KIND_WRITE].backlogs[class].shrinkRuns(func(run *Run, isFirst bool) (isVisited bool) {
			return now.Sub(run.ArrivedAt) >= sheddingDelay && state.visitRun(sheddingKey{run.Identity, class}, run, isFirst, now, shedder)
		})
	}
}

// visitRun reports whether the connection's next run must be visited too. Its first one is kept, or a
// connection that sends little would leave the backlog before each of its turns.
func (s *sheddingState) visitRun(key sheddingKey, run *Run, isFirst bool, now clock.Instant, shedder Shedder) bool {
	if s.until[key] == 0 {
		if now.Sub(max(run.ArrivedAt, s.recoveringAt)) < maxPriorityDelay {
			return false
		}
		if run.lacksPriority = run.lacksPriority || !shedder.HasPriority(run); run.lacksPriority {
			return true
		}
		s.until[key] = now.Add(maxPriorityDelay)
	}
	if !isFirst && !run.isShed {
		requestCount := run.RequestCount
		shedder.ShedRun(run)
		if run.isShed = true; run.RequestCount < requestCount {
			s.until[key] = now.Add(maxPriorityDelay)
		}
	}
	return true
}
