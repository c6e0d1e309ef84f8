package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/result"
)

const maxConnectionsPerDisplacedClient = 1.2

// oneCoreLoadFlags keep the peak's population, with a rate that servers of one core sustain.
var oneCoreLoadFlags = []string{"--rate=30000"}

// runMassReconnect closes every client connection of the hot region in one instant.
func runMassReconnect(ctx context.Context, t *trial) error {
	// A session that cannot be renewed after the fault ends within this run.
	const duration = baseline + 12*time.Second
	var displacedCount int64
	flags := []string{"--drop-connections", fmt.Sprint("--cohort-start=", baseline)}
	measured, usage, err := t.runMeasuredLoad(ctx, duration, flags, func() (err error) {
		displacedCount, err = t.countConnections(ctx, t.cluster.ListRunningReplicas(hotRegion)...)
		return err
	})
	if err != nil {
		return err
	}
	t.outcome.RecordValue("slowest local acquire, ms", measured.SummarizeRun(hotRegion).GetLatency(result.LocalAcquire).Max)
	t.outcome.ExpectZero("Raft elections", usage.countElections())
	t.recordReconnects(displacedCount)
	return nil
}

// recordReconnects describes a load run in which displacedCount clients lost their gateway.
func (t *trial) recordReconnects(displacedCount int64) {
	report := t.outcome.Load
	t.outcome.RecordValue("displaced clients", float64(displacedCount))
	t.outcome.ExpectAtMost("new connections", float64(report.CohortCounts[cohort.NewConnections]), maxConnectionsPerDisplacedClient*float64(displacedCount))
	t.outcome.ExpectZero("lost sessions", report.Total.LostSessions)
}
