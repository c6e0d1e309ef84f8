package clusterstatus

import (
	"math"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// LockRankings has the orders of a TopReport, by name.
var LockRankings = map[string]protocol.LockRanking{
	"queue": protocol.CompareByQueue, "rate": protocol.CompareByRate, "wait": protocol.CompareByWait, "hold": protocol.CompareByHold,
}

// TopReport ranks the locks of a namespace. Its JSON form is the output of `top --json`.
type TopReport struct {
	Namespace  string      `json:"namespace"`
	IntervalMs float64     `json:"interval_ms"`
	Locks      []TopLock   `json:"locks"`
	Sources    []TopSource `json:"sources"`
}

// TopRates counts acquisitions.
type TopRates struct {
	GrantsPerSecond     float64 `json:"grants_per_second"`
	RejectionsPerSecond float64 `json:"rejections_per_second"`
}

// TopLock is one lock of a ranking. A time of 0 stands for no measurement.
type TopLock struct {
	Path        string `json:"lock"`
	WaiterCount uint32 `json:"waiter_count"`
	TopRates
	MeanWaitMs float64 `json:"mean_wait_ms"`
	MaxWaitMs  float64 `json:"max_wait_ms"`
	MeanHoldMs float64 `json:"mean_hold_ms"`
	MaxHoldMs  float64 `json:"max_hold_ms"`
}

// TopSource is the traffic of one identity from one region.
type TopSource struct {
	Region   string `json:"region"`
	Identity string `json:"identity"`
	TopRates
}

// BuildTopReport converts measured, with its locks in the order of ranking.
func BuildTopReport(namespace string, measured *meridianv1.ContentionReport, ranking protocol.LockRanking) TopReport {
	getRate := func(count uint64) float64 {
		return math.Round(float64(count)*1e8/float64(max(measured.IntervalUs, 1))) / 100
	}
	toMilliseconds := func(microseconds uint64) float64 { return float64(microseconds) / 1000 }
	report := TopReport{Namespace: namespace, IntervalMs: toMilliseconds(measured.IntervalUs), Locks: []TopLock{}, Sources: []TopSource{}}
	for _, lock := range protocol.SelectTopLocks(measured.Locks, ranking, protocol.RankedLockCount) {
		report.Locks = append(report.Locks, TopLock{
			Path: namespace + "/" + lock.Name, WaiterCount: lock.WaiterCount, TopRates: TopRates{getRate(lock.GrantCount), getRate(lock.RejectionCount)},
			MeanWaitMs: toMilliseconds(lock.TotalWaitUs / max(lock.WaitCount, 1)), MaxWaitMs: toMilliseconds(lock.MaxWaitUs),
			MeanHoldMs: toMilliseconds(lock.TotalHoldUs / max(lock.HoldCount, 1)), MaxHoldMs: toMilliseconds(lock.MaxHoldUs),
		})
	}
	for _, source := range measured.Sources {
		report.Sources = append(report.Sources, TopSource{source.Region, source.Identity, TopRates{getRate(source.GrantCount), getRate(source.RejectionCount)}})
	}
	return report
}
