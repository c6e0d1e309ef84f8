package scenario

import (
	"context"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
)

// manyNamespacesFlag gives five regions 1,000 namespaces.
const manyNamespacesFlag = "--namespaces=200"

// runMixed sends a tenth of the peak, with the variety of an application's traffic.
func runMixed(ctx context.Context, t *trial) error {
	// The measured phase starts once the first unused namespace sessions have expired.
	const start, end = 10 * time.Second, 20 * time.Second
	var usage serverUsage
	measured, err := t.runLoad(ctx, end, []string{
		fmt.Sprint("--scale=", t.Scale/10), manyNamespacesFlag, "--other-namespaces=35", "--keys=1000",
		"--max-name-padding=200", "--read-share=0.2", "--wait-share=0.1", "--watches=40000",
	}, func() (err error) {
		t.sleepUntil(ctx, start)
		usage, err = t.measureServers(ctx, end, nil)
		return err
	})
	if err != nil {
		return err
	}
	o, summary := t.outcome, measured.SummarizePhase(start, end)
	rate := max(summary.OperationsPerSecond, 1)
	operationCount := rate * (end - start).Seconds()
	o.ExpectAtMost("CPU of all servers per lock operation, µs", 1e6*usage.allServerCores/rate, 200)
	o.RecordValue("local acquire p50, ms", summary.GetLatency(result.LocalAcquire).P50)
	o.ExpectAtMost("local acquire p99, ms", summary.GetLatency(result.LocalAcquire).P99, 10)
	o.RecordValue("local read p99, ms", summary.GetLatency(result.LocalRead).P99)
	o.RecordValue("generator scheduling lag p99, ms", o.Load.SchedulingLag.P99)
	o.RecordValue("lock operations per log entry", operationCount*float64(t.ReplicaCount)/float64(max(usage.sumCounter("log_entries"), 1)))
	o.RecordValue("reads and renewals per lock operation", float64(usage.sumCounter("reads"))/operationCount)
	t.recordHealthyUsage(usage)
	return nil
}
