package flowcontrol

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The modeled leader applies each entry before its commit, and spends overhead on each. The commit
// delays are log-normal, with a p99 of ten times the median, and entries commit in order.
func TestFloodUsesMostOfTheLeadersTimeWhateverItsOverheadAndJitter(t *testing.T) {
	const timePerByte, warmup, end = 30 * time.Nanosecond, 2 * time.Second, 5 * time.Second
	type proposal struct {
		entry                   LoggedEntry
		proposedAt, committedAt time.Duration
	}
	for _, model := range []struct {
		overhead, medianCommitDelay time.Duration
		minApplyShare               float64
	}{
		{100 * time.Microsecond, 200 * time.Microsecond, 0.7},
		{500 * time.Microsecond, time.Millisecond, 0.7},
		{time.Millisecond, 4 * time.Millisecond, 0.6},
		{100 * time.Microsecond, 4 * time.Millisecond, 2.0 / 3},
	} {
		var (
			proposals                       []proposal
			elapsed, committedAt, applyTime time.Duration
		)
		f, random := newQueueFixture(), rand.New(rand.NewPCG(1, 0))
		for elapsed < end {
			for ; len(proposals) > 0 && proposals[0].committedAt <= elapsed; proposals = proposals[1:] {
				f.RecordApply(proposals[0].entry, proposals[0].committedAt-proposals[0].proposedAt)
			}
			for f.Size() < maxLogWindow {
				f.addBatch(true, 1000, 10)
			}
			if f.window.getFreeSize() <= 0 || len(proposals) == maxWindowEntryCount {
				elapsed = proposals[0].committedAt
				continue
			}
			_, entry := f.proposeEntry()
			duration := time.Duration(entry.bulkSize) * timePerByte
			f.RecordApplyTime(entry.bulkSize, duration)
			f.RecordBusyTime(duration + model.overhead)
			committedAt = max(committedAt, elapsed+time.Duration(float64(model.medianCommitDelay)*math.Exp(random.NormFloat64())))
			proposals = append(proposals, proposal{entry, elapsed, committedAt})
			if elapsed += duration + model.overhead; elapsed > warmup {
				applyTime += duration
			}
		}
		require.Greater(t, applyTime.Seconds(), model.minApplyShare*(end-warmup).Seconds(), "%+v", model)
		require.LessOrEqual(t, f.window.overhead.getBulkApplyTime(), max(5*model.overhead, minBulkApplyTime), "%+v", model)
	}
}
