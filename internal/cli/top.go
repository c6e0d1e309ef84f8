package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

// maxTopAttempts bounds the measurements that changes of leader or owner may interrupt.
const maxTopAttempts = 5

var lockRankings = map[string]protocol.LockRanking{
	"queue": protocol.CompareByQueue, "rate": protocol.CompareByRate, "wait": protocol.CompareByWait, "hold": protocol.CompareByHold,
}

type topReport struct {
	Namespace  string      `json:"namespace"`
	IntervalMs float64     `json:"interval_ms"`
	Locks      []topLock   `json:"locks"`
	Sources    []topSource `json:"sources"`
}

type topRates struct {
	GrantsPerSecond     float64 `json:"grants_per_second"`
	RejectionsPerSecond float64 `json:"rejections_per_second"`
}

type topLock struct {
	Path        string `json:"lock"`
	WaiterCount uint32 `json:"waiter_count"`
	topRates
	MeanWaitMs float64 `json:"mean_wait_ms"`
	MaxWaitMs  float64 `json:"max_wait_ms"`
	MeanHoldMs float64 `json:"mean_hold_ms"`
	MaxHoldMs  float64 `json:"max_hold_ms"`
}

type topSource struct {
	Region   string `json:"region"`
	Identity string `json:"identity"`
	topRates
}

func newTopCommand() *cobra.Command {
	command := &cobra.Command{Use: "top NAMESPACE", Short: "Rank a namespace's locks by queue length, rate, wait or hold time", Args: cobra.ExactArgs(1)}
	asJSON := addJSONFlag(command)
	interval := command.Flags().Duration("interval", 2*time.Second, "how long to measure, at most 1m")
	sortKey := command.Flags().String("sort", "queue", "the ranking: queue, rate, wait or hold")
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) error {
		namespace, ranking := strings.TrimSuffix(call.args[0], "/"), lockRankings[*sortKey]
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
		report := buildTopReport(namespace, measured, ranking)
		if *asJSON {
			return printJSON(call.stdout, report)
		}
		return printTopReport(call.stdout, report)
	})
}

func buildTopReport(namespace string, measured *client.ContentionReport, ranking protocol.LockRanking) topReport {
	getRate := func(count uint64) float64 {
		return math.Round(float64(count)*1e8/float64(max(measured.IntervalUs, 1))) / 100
	}
	toMilliseconds := func(microseconds uint64) float64 { return float64(microseconds) / 1000 }
	report := topReport{Namespace: namespace, IntervalMs: toMilliseconds(measured.IntervalUs), Locks: []topLock{}, Sources: []topSource{}}
	for _, lock := range protocol.SelectTopLocks(measured.Locks, ranking, protocol.RankedLockCount) {
		report.Locks = append(report.Locks, topLock{
			Path: namespace + "/" + lock.Name, WaiterCount: lock.WaiterCount, topRates: topRates{getRate(lock.GrantCount), getRate(lock.RejectionCount)},
			MeanWaitMs: toMilliseconds(lock.TotalWaitUs / max(lock.WaitCount, 1)), MaxWaitMs: toMilliseconds(lock.MaxWaitUs),
			MeanHoldMs: toMilliseconds(lock.TotalHoldUs / max(lock.HoldCount, 1)), MaxHoldMs: toMilliseconds(lock.MaxHoldUs),
		})
	}
	for _, source := range measured.Sources {
		report.Sources = append(report.Sources, topSource{source.Region, source.Identity, topRates{getRate(source.GrantCount), getRate(source.RejectionCount)}})
	}
	return report
}

func printTopReport(output io.Writer, report topReport) error {
	fmt.Fprintf(output, "Namespace %s over %s\n\n", escapeText(report.Namespace), formatTopDuration(report.IntervalMs))
	err := printTable(output, "LOCK WAITERS GRANTS/S REJECTIONS/S MEAN-WAIT MAX-WAIT MEAN-HOLD MAX-HOLD", report.Locks, func(lock topLock) []any {
		return []any{
			lock.Path, lock.WaiterCount, formatTopRate(lock.GrantsPerSecond), formatTopRate(lock.RejectionsPerSecond),
			formatTopDuration(lock.MeanWaitMs), formatTopDuration(lock.MaxWaitMs), formatTopDuration(lock.MeanHoldMs), formatTopDuration(lock.MaxHoldMs),
		}
	})
	fmt.Fprintln(output)
	return cmp.Or(err, printTable(output, "REGION IDENTITY GRANTS/S REJECTIONS/S", report.Sources, func(source topSource) []any {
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
