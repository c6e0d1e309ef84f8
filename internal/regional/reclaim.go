package regional

import (
	"cmp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// An entry reclaims from minReclaimBudget to maxReclaimBudget records of ended
	// sessions. The budget bounds how long it delays the commands behind it.
	minReclaimBudget = 512
	maxReclaimBudget = 4096
	// On a slow or busy machine, and in a namespace with a secondary, it is limited to maxReclaimDuration.
	maxReclaimDuration = 5 * time.Millisecond
	// urgentReclaimInterval is the time per record while waiters are affected. It
	// hands on 100,000 locks in 125 ms if a commit takes at most 5 ms.
	urgentReclaimInterval = 1250 * time.Nanosecond
	// initialReclaimInterval replaces it for initialReclaimPeriod. The expiries of one tick in a wave are done by then,
	// in entries that hardly delay other requests.
	initialReclaimInterval = 5 * time.Microsecond
	initialReclaimPeriod   = 20 * time.Millisecond
)

// reclaimMeter measures how many records this replica reclaims in maxReclaimDuration.
type reclaimMeter struct {
	// maxBudget is 0 before the first sample.
	maxBudget uint32
	// reclaimedCount is the state's counter after the last entry.
	reclaimedCount uint64
}

func (m *reclaimMeter) getMaxBudget() uint32 { return cmp.Or(m.maxBudget, maxReclaimBudget) }

// recordEntry changes the budget by at most a factor of 2, because the entry may have been preempted.
func (m *reclaimMeter) recordEntry(recordCount uint64, duration time.Duration) {
	previous, measured := uint64(m.getMaxBudget()), recordCount*uint64(maxReclaimDuration)/uint64(max(duration, 1))
	m.maxBudget = uint32(min(max(measured, previous/2, minReclaimBudget), 2*previous, maxReclaimBudget))
}

// recordReclaimTime follows the apply of each entry.
func (r *Replica) recordReclaimTime() {
	meter, count := &r.reclaimMeter, r.state.Counters().ReclaimedRecords
	if count >= meter.reclaimedCount+minReclaimBudget {
		meter.recordEntry(count-meter.reclaimedCount, r.environment.Now().Sub(r.context.Now))
	}
	meter.reclaimedCount = count
}

// reclaimPacer sizes reclaim commands by elapsed time. With a fixed size, the rate
// of regrants would fall as the commit latency rises. The zero value is idle.
type reclaimPacer struct{ urgentSince, proposedAt clock.Instant }

func (p *reclaimPacer) takeBudget(now clock.Instant, isUrgent bool) uint32 {
	previous := p.proposedAt
	if p.proposedAt = now; previous == 0 || !isUrgent {
		p.urgentSince = now
		return minReclaimBudget
	}
	if now.Sub(p.urgentSince) < initialReclaimPeriod {
		return getReclaimBudget(now.Sub(previous), initialReclaimInterval)
	}
	return getReclaimBudget(now.Sub(previous), urgentReclaimInterval)
}

func getReclaimBudget(duration, interval time.Duration) uint32 {
	return uint32(min(max(duration/interval, minReclaimBudget), maxReclaimBudget))
}

// appendFirstReclaim lets the entry that expires sessions also grant their locks. Otherwise that
// takes another commit. Its budget should follow the time of a commit, or a slow one is followed by several more.
func appendFirstReclaim(timeouts []*statepb.Command, budget uint32) []*statepb.Command {
	if !slices.ContainsFunc(timeouts, func(command *statepb.Command) bool { return command.GetExpire() != nil }) {
		return timeouts
	}
	return append(timeouts, &statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: budget}})
}
