package regional

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// historyReadQueue has the reads that wait for the archive. Identities take turns, so that one cannot delay the others.
type historyReadQueue struct {
	reads []*lockstate.HistoryRead
	// lastTurns has the number of each identity's last turn since the queue was empty.
	lastTurns map[protocol.IdentityID]uint64
	turnCount uint64
}

// takeReads removes and returns up to maxCount reads for which isReady is true.
func (q *historyReadQueue) takeReads(maxCount int, isReady func(*lockstate.HistoryRead) bool) (taken []*lockstate.HistoryRead) {
	if len(q.reads) == 0 {
		q.lastTurns = nil
	} else if q.lastTurns == nil {
		q.lastTurns = map[protocol.IdentityID]uint64{}
	}
	for len(taken) < maxCount {
		next := -1
		for i, read := range q.reads {
			if (next < 0 || q.lastTurns[read.Identity] < q.lastTurns[q.reads[next].Identity]) && isReady(read) {
				next = i
			}
		}
		if next < 0 {
			break
		}
		q.turnCount++
		q.lastTurns[q.reads[next].Identity] = q.turnCount
		taken = append(taken, q.reads[next])
		q.reads = slices.Delete(q.reads, next, next+1)
	}
	return taken
}
