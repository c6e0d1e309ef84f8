package scenario

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
)

// manyNamespacesFlag gives five regions 1,000 namespaces.
const manyNamespacesFlag = "--namespaces=200"

// runMixed sends a tenth of the peak, with the variety of an application's traffic.
func runMixed(ctx context.Context, t *trial) error {
	vs := strings.Fields(os.Getenv("VS"))
	const start, ph = 4 * time.Second, 3 * time.Second
	var us []serverUsage
	measured, err := t.runLoad(ctx, start+ph*time.Duration(len(vs)), []string{
		fmt.Sprint("--scale=", t.Scale/10), manyNamespacesFlag, "--other-namespaces=35", "--keys=1000",
		"--max-name-padding=200", "--read-share=0.2", "--wait-share=0.1", "--watches=40000",
	}, func() (err error) {
		for i, v := range vs {
			at := start + ph*time.Duration(i)
			t.sleepUntil(ctx, at)
			os.WriteFile(os.Getenv("VARIANT_FILE"), []byte(v), 0o644)
			t.sleepUntil(ctx, at+time.Second)
			u, _ := t.measureServers(ctx, at+ph, nil)
			us = append(us, u)
		}
		return os.Remove(os.Getenv("VARIANT_FILE"))
	})
	if err != nil {
		return err
	}
	for i, v := range vs {
		at := start + ph*time.Duration(i)
		s := measured.SummarizePhase(at+time.Second, at+ph)
		l := s.GetLatency(result.LocalAcquire)
		u := us[i]
		fmt.Printf("X %-32s %4.0f us  p50 %.2f p99 %.1f  entries/s %d syncs/s %d hot %.2f\n", v, 1e6*u.allServerCores/s.OperationsPerSecond, l.P50, l.P99, u.sumCounter("log_entries")/6, u.sumCounter("log_syncs")/6, u.sumCores(hotRegion))
	}
	return nil
}
