package result

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newWorkerResult has one acquire of 1 ms that completes at each of the given milliseconds.
func newWorkerResult(workerIndex int, completions ...time.Duration) *Result {
	result := New(time.Unix(1000, 0), 3*time.Second, []string{"east"})
	result.Workers = []Worker{{Regions: []string{"east"}, Index: workerIndex, Count: 2, AvailableCores: 1}}
	for _, completion := range completions {
		result.RecordSample(Sample{Class: LocalAcquire, Scheduled: (completion - 1) * time.Millisecond, Completed: completion * time.Millisecond})
	}
	return result
}

func TestGapCoversWholeFleet(t *testing.T) {
	result := newWorkerResult(0, 100, 2900)
	require.NoError(t, result.Merge(newWorkerResult(1, 1000, 2500)))
	require.Equal(t, Gap{1001, 1499}, result.SummarizeRun().LocalGap)
	phase := result.SummarizePhase(2*time.Second, 3*time.Second, "east")
	require.Equal(t, Gap{2000, 500}, phase.LocalGap)
	require.InDelta(t, 2, phase.OperationsPerSecond, 0)

	report := result.BuildReport(ReportOptions{IncludeTimelines: true})
	require.NoError(t, report.Err())
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Contains(t, text.String(), "1499 ms at 1.001 s")
}

func TestLatencyExcludesWarmupAndIncludesLateCompletions(t *testing.T) {
	result := newWorkerResult(0, -500)
	result.RecordSample(Sample{Class: LocalAcquire, Scheduled: 2 * time.Second, Completed: 7 * time.Second})
	summary := result.SummarizeRun()
	require.EqualValues(t, 1, summary.GetLatency(LocalAcquire).Count)
	require.InEpsilon(t, 5000, summary.GetLatency(LocalAcquire).Max, 0.001)
	require.Zero(t, summary.OperationsPerSecond)
}

func TestReportRequiresEachWorkerOnce(t *testing.T) {
	result := newWorkerResult(0, 100)
	require.ErrorContains(t, result.BuildReport(ReportOptions{}).Err(), "worker indexes [0]")
	require.NoError(t, result.BuildReport(ReportOptions{AllowPartial: true}).Err())
	require.NoError(t, result.Merge(newWorkerResult(0, 100)))
	require.ErrorContains(t, result.BuildReport(ReportOptions{}).Err(), "worker indexes [0 0]")
	require.ErrorContains(t, result.Merge(New(time.Unix(2000, 0), result.Duration, []string{"east"})), "start time")
}

func TestFileRoundTripAndTruncation(t *testing.T) {
	expected, path := newWorkerResult(0, 100, 2900), filepath.Join(t.TempDir(), "result")
	require.NoError(t, expected.WriteFile(path))
	actual, err := MergeFiles([]string{path})
	require.NoError(t, err)
	options := ReportOptions{IncludeTimelines: true}
	require.Equal(t, expected.BuildReport(options), actual.BuildReport(options))

	information, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, information.Size()-1))
	_, err = MergeFiles([]string{path})
	require.ErrorContains(t, err, path)
}
