package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/directory"
)

const maxRegrantDelayAfterLeaderKill = 3 * time.Second

// maxRegrantDelay is the target for the time from TTL plus drift to the next grant.
const maxRegrantDelay = 250 * time.Millisecond

type expiryVariant struct{ isUnresponsive, killsLeader, hasOneHolder bool }

func (v expiryVariant) run(ctx context.Context, t *trial) error {
	// The counts are for each worker. With their standbys, the clients would exceed the 20,000 file descriptors of one.
	workerCount, sessionCount, lockCount, spread := 2, t.scaleCount(15_000), t.scaleCount(150_000), 10*time.Second
	if v.hasOneHolder {
		workerCount, sessionCount, lockCount, spread = 1, 1, t.scaleCount(100_000), 0
	}
	t.extraWorkerCount = workerCount - 1
	drift, expiryTTL, fastLease := t.cluster.Config().Timing.MaxClockDrift, client.DefaultTTL, time.Duration(0)
	if t.Policy == "fast" {
		expiryTTL, fastLease = directory.DefaultFastDuration, directory.DefaultFastDuration
	}
	expiryWait := drift.AddMargin(expiryTTL)
	firstExpiry, lastExpiry := baseline+cohort.GetLeastExpiryDelay(client.DefaultTTL, expiryTTL, drift), baseline+spread+expiryWait
	var script func() error
	regrantTarget := maxRegrantDelay
	if v.killsLeader {
		regrantTarget = maxRegrantDelayAfterLeaderKill
		// The run is long enough to measure a leader that gives every session a full TTL.
		killOffset := (firstExpiry + lastExpiry) / 2
		lastExpiry = max(lastExpiry, killOffset+failoverTargets.maxGap+expiryWait)
		script = func() error {
			t.sleepUntil(ctx, killOffset)
			leader, err := t.cluster.FindLeader(ctx, hotRegion)
			if err != nil {
				return err
			}
			return t.cluster.Kill(leader)
		}
	}
	// The load has no elections of its own, so that every notification is a regrant.
	measured, usage, err := t.runMeasuredLoad(ctx, lastExpiry.Truncate(time.Second)+3*time.Second, []string{
		"--elections=0", fmt.Sprint("--dying-sessions=", sessionCount), fmt.Sprint("--dying-locks=", lockCount),
		fmt.Sprint("--die-silently=", v.isUnresponsive), fmt.Sprint("--cohort-start=", baseline), fmt.Sprint("--cohort-duration=", spread),
		fmt.Sprint("--fast-lease=", fastLease),
	}, script)
	if err != nil {
		return err
	}
	o, report := t.outcome, t.outcome.Load
	locks, elections := report.CohortLatencies[cohort.LockRegrantDelay], report.CohortLatencies[cohort.ElectionRegrantDelay]
	o.RecordValue("lock regrant after TTL + drift, p50, ms", locks.P50)
	o.RecordValue("lock regrant after TTL + drift, p99, ms", locks.P99)
	o.ExpectAtMost("lock regrant after TTL + drift, maximum, ms", locks.Max, toMilliseconds(regrantTarget))
	o.RecordValue("election regrant, p50, ms", elections.P50)
	o.ExpectAtMost("election regrant, maximum, ms", elections.Max, toMilliseconds(regrantTarget))
	o.ExpectZero("locks not regranted", report.CohortCounts[cohort.MissingRegrants])
	o.ExpectZero("grants to dead waiters", report.CohortCounts[cohort.DeadWaiterGrants])
	otherP99 := getLocalP99(measured, firstExpiry, lastExpiry+maxRegrantDelay, hotRegion)
	if v.killsLeader {
		o.RecordValue("other traffic's p99, ms", otherP99)
		o.ExpectAtMost("longest gap, ms", float64(measured.SummarizeRun(hotRegion).LocalGap.Length), toMilliseconds(failoverTargets.maxGap))
		return nil
	}
	o.ExpectZero("notifications beyond one per freed lock", usage.sumCounter("grant_notifications")-int64(workerCount*lockCount))
	o.ExpectAtMost("other traffic's p99, ms", otherP99, 2*getLocalP99(measured, 0, baseline, hotRegion))
	t.outcome.ExpectAtMost("greatest replica RSS / that before", usage.after.getPeakRSS()/usage.before.getPeakRSS(), maxRSSGrowth)
	t.recordHealthyUsage(usage)
	return nil
}
