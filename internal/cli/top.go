package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

// maxTopAttempts bounds the measurements that changes of leader or owner may interrupt.
const maxTopAttempts = 5

func newTopCommand() *cobra.Command {
	command := &cobra.Command{Use: "top NAMESPACE", Short: "Rank a namespace's locks by queue length, rate, wait or hold time", Args: cobra.ExactArgs(1)}
	asJSON := addJSONFlag(command)
	interval := command.Flags().Duration("interval", 2*time.Second, "how long to measure, at most 1m")
	sortKey := command.Flags().String("sort", "queue", "the ranking: queue, rate, wait or hold")
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		namespace, ranking := strings.TrimSuffix(call.args[0], "/"), clusterstatus.LockRankings[*sortKey]
		if ranking == nil {
			return newUsageError("--sort (%.80q) must be queue, rate, wait or hold", *sortKey)
		}
		measured, err := call.MeasureContention(ctx, namespace, *interval)
		for attempt := 1; attempt < maxTopAttempts && errors.Is(err, client.ErrFailedPrecondition); attempt++ {
			printDiagnostic(call.stderr, "the leader or owner of namespace %s has changed; measuring again", namespace)
			measured, err = call.MeasureContention(ctx, namespace, *interval)
		}
		if err != nil {
			return fmt.Errorf("rank the locks of %.120s: %w", namespace, err)
		}
		report := clusterstatus.BuildTopReport(namespace, measured, ranking)
		if *asJSON {
			return printJSON(call.stdout, report)
		}
		return printTopReport(call.stdout, report)
	})
}

func printTopReport(output io.Writer, report clusterstatus.TopReport) error {
	fmt.Fprintf(output, "Namespace %s over %s\n\n", escapeText(report.Namespace), formatTopDuration(report.IntervalMs))
	err := printTable(output, "LOCK WAITERS GRANTS/S REJECTIONS/S MEAN-WAIT MAX-WAIT MEAN-HOLD MAX-HOLD", report.Locks, func(lock clusterstatus.TopLock) []any {
		return []any{
			lock.Path, lock.WaiterCount, formatTopRate(lock.GrantsPerSecond), formatTopRate(lock.RejectionsPerSecond),
			formatTopDuration(lock.MeanWaitMs), formatTopDuration(lock.MaxWaitMs), formatTopDuration(lock.MeanHoldMs), formatTopDuration(lock.MaxHoldMs),
		}
	})
	fmt.Fprintln(output)
	return cmp.Or(err, printTable(output, "REGION IDENTITY GRANTS/S REJECTIONS/S", report.Sources, func(source clusterstatus.TopSource) []any {
		return []any{source.Region, source.Identity, formatTopRate(source.GrantsPerSecond), formatTopRate(source.RejectionsPerSecond)}
	}))
}

func formatTopRate(rate float64) string { return fmt.Sprintf("%.1f", rate) }

// formatTopDuration returns "" for 0, which stands for no measurement.
func formatTopDuration(milliseconds float64) string {
	switch {
	case milliseconds == 0:
		return ""
	case milliseconds < 1000:
		return fmt.Sprintf("%.1fms", milliseconds)
	default:
		return formatElapsedTime(uint64(milliseconds))
	}
}
