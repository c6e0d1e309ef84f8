package regional

import (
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
	// urgentReclaimInterval is the time per record while waiters are affected. It
	// hands on 100,000 locks in 125 ms if a commit takes at most 5 ms.
	urgentReclaimInterval = 1250 * time.Nanosecond
)

// reclaimPacer sizes reclaim commands by elapsed time. With a fixed size, the rate
// of regrants would fall as the commit latency rises. The zero value is idle.
type reclaimPacer struct{ proposedAt clock.Instant }

func (p *reclaimPacer) takeBudget(now clock.Instant, isUrgent bool) uint32 {
	previous := p.proposedAt
	p.proposedAt = now
	if previous == 0 || !isUrgent {
		return minReclaimBudget
	}
	return uint32(min(max(now.Sub(previous)/urgentReclaimInterval, minReclaimBudget), maxReclaimBudget))
}

// appendFirstReclaim lets the entry that expires sessions also grant their locks. Otherwise that
// takes another commit, and a third for more than minReclaimBudget records.
func appendFirstReclaim(timeouts []*statepb.Command) []*statepb.Command {
	if !slices.ContainsFunc(timeouts, func(command *statepb.Command) bool { return command.GetExpire() != nil }) {
		return timeouts
	}
	return append(timeouts, &statepb.Command{Kind: &statepb.Command_Reclaim{Reclaim: maxReclaimBudget}})
}
