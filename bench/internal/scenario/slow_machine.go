package scenario

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
)

const (
	// A throttled process runs for throttlePeriod/4 in each throttlePeriod, as under a CPU quota.
	throttlePeriod   = 100 * time.Millisecond
	steeringDeadline = 5 * time.Second
	throttleDuration = 15 * time.Second
)

func runSlowGateway(ctx context.Context, t *trial) error {
	return t.runSlowMachine(ctx, t.findBusiestFollower, 0)
}

func runSlowLeader(ctx context.Context, t *trial) error {
	return t.runSlowMachine(ctx, t.findLeader, 1)
}

func (t *trial) runSlowMachine(ctx context.Context, selectReplica replicaSelector, maxElectionCount float64) error {
	const duration = baseline + throttleDuration
	measured, usage, err := t.runMeasuredLoad(ctx, duration, nil, func() error {
		t.sleepUntil(ctx, baseline)
		node, err := selectReplica(ctx)
		for err == nil && time.Since(t.startTime) < duration && load.SleepUntil(ctx, time.Now().Add(throttlePeriod/4)) {
			pause, cancel := context.WithTimeout(ctx, throttlePeriod*3/4)
			err = t.freezeNode(pause, node.Name)
			cancel()
		}
		return err
	})
	if err != nil {
		return err
	}
	healthy := getLocalP99(measured, 0, baseline, hotRegion)
	t.outcome.RecordValue("healthy p99, ms", healthy)
	t.outcome.RecordValue("p99 of the first 5 s, ms", getLocalP99(measured, baseline, baseline+steeringDeadline, hotRegion))
	t.outcome.ExpectAtMost("p99 afterwards, ms", getLocalP99(measured, baseline+steeringDeadline, duration, hotRegion), 1.5*healthy)
	t.outcome.ExpectAtMost("Raft elections", float64(usage.countElections()), maxElectionCount)
	return nil
}
