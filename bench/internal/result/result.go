// Package result holds the measurements of a load run. It merges those of many
// workers, stores them, and summarizes them for a whole run or for one phase.
package result

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/test/exclusion"
)

// Class is a kind of request. A request is remote if the home region of its
// namespace is not its client's region.
type Class uint8

// The classes up to RemoteRelease count as operations.
const (
	LocalAcquire Class = iota
	RemoteAcquire
	LocalRelease
	RemoteRelease
	ContendedTry
	Campaign
	LocalRead
	RemoteRead
	classCount
)

func (c Class) String() string {
	return [...]string{"local_acquire", "remote_acquire", "local_release", "remote_release", "contended_try", "campaign", "local_read", "remote_read"}[c]
}

// Counters counts the events that have no latency.
type Counters struct {
	// Errors counts failed requests by kind.
	Errors map[string]int64 `json:"errors,omitempty"`
	// LostGrants counts the grants that ended before their release.
	LostGrants   int64 `json:"lost_grants"`
	LostSessions int64 `json:"lost_sessions"`
	// LostLocalGrants counts the lost grants in namespaces of the client's region.
	LostLocalGrants int64 `json:"lost_local_grants"`
	// UnexpectedLosses counts the lost grants that the workload does not allow.
	UnexpectedLosses int64 `json:"unexpected_losses"`
	// LossCauses divides UnexpectedLosses, as far as their clients report a cause.
	LossCauses LossCauses `json:"loss_causes,omitempty"`
	// Observations counts the leaders that election observers were told of.
	Observations int64 `json:"observations"`
}

// Merge adds other to c.
func (c *Counters) Merge(other Counters) {
	for kind, count := range other.Errors {
		if c.Errors == nil {
			c.Errors = map[string]int64{}
		}
		c.Errors[kind] += count
	}
	for cause, count := range other.LossCauses {
		c.LossCauses.Add(cause, count)
	}
	c.LostGrants += other.LostGrants
	c.LostLocalGrants += other.LostLocalGrants
	c.LostSessions += other.LostSessions
	c.UnexpectedLosses += other.UnexpectedLosses
	c.Observations += other.Observations
}

// CountErrors returns the number of failed requests.
func (c Counters) CountErrors() (total int64) {
	for _, count := range c.Errors {
		total += count
	}
	return total
}

// Measurements covers the clients of one region for one period.
type Measurements struct {
	Latencies [classCount]Histogram
	Counters  Counters
}

// Merge adds other to m.
func (m *Measurements) Merge(other *Measurements) {
	for class := range m.Latencies {
		m.Latencies[class].Merge(other.Latencies[class])
	}
	m.Counters.Merge(other.Counters)
}

// Region holds the measurements of one region.
type Region struct {
	Name string
	// Total covers the requests scheduled in the run, however late they completed.
	// Its counters include the warm-up.
	Total Measurements
	// Timeline[i] covers the requests that completed in second i.
	Timeline []Measurements
	// LocalSuccesses and RemoteSuccesses mark when clients in this region, and in
	// other regions, were granted a lock in one of this region's namespaces.
	LocalSuccesses, RemoteSuccesses Bitmap
}

// Worker describes one load generator process.
type Worker struct {
	// ClockError bounds the offset of the worker's history from the reference clock.
	ClockError time.Duration `json:"clock_error_ns,omitempty"`
	// The process was number Index of the Count that drove Regions.
	Regions []string `json:"regions"`
	Index   int      `json:"index"`
	Count   int      `json:"count"`
	// UsedCores is the process's CPU time divided by the run's duration.
	UsedCores      float64 `json:"used_cores"`
	AvailableCores int     `json:"available_cores"`
	Host           string  `json:"host,omitempty"`
	Setup          Setup   `json:"setup"`
	// DrainTime is from the end of the run until the worker had no outstanding request.
	DrainTime    time.Duration `json:"drain_time_ns"`
	LocalAcquire Percentiles   `json:"local_acquire"`
}

// Setup has the time from the start of a worker's setup until the end of each of its phases.
type Setup struct {
	Connections time.Duration `json:"connections_ns"`
	// Sessions ends when each session has its first lock, because the first request opens a session.
	Sessions  time.Duration `json:"sessions_ns"`
	HeldLocks time.Duration `json:"held_locks_ns"`
}

// Result holds the measurements of one or more workers. Times are offsets from
// StartTime, and are negative in the warm-up. It is not safe for concurrent use.
type Result struct {
	StartTime time.Time
	// Duration is a whole number of seconds.
	Duration time.Duration
	Workers  []Worker
	Regions  []Region
	// SchedulingLag is how long after their scheduled time requests were sent.
	SchedulingLag Histogram
	// Violations are those that the workers found on their own.
	Violations exclusion.Violations
	History    exclusion.History
	// IsIdle is set if the workers only renewed their sessions.
	IsIdle  bool
	Cohorts CohortMeasurements
}

// Sample is one completed request.
type Sample struct {
	Class Class
	// ClientRegion and HomeRegion are indexes into Result.Regions.
	ClientRegion, HomeRegion uint16
	Scheduled, Completed     time.Duration
}

// New returns an empty result.
func New(startTime time.Time, duration time.Duration, regions []string) *Result {
	result := &Result{StartTime: startTime.Round(0), Duration: duration, History: exclusion.History{}}
	for _, name := range regions {
		result.Regions = append(result.Regions, Region{
			Name: name, Timeline: make([]Measurements, duration/time.Second),
			LocalSuccesses: newBitmap(duration), RemoteSuccesses: newBitmap(duration),
		})
	}
	return result
}

func (r *Result) containsTime(offset time.Duration) bool { return offset >= 0 && offset < r.Duration }

// RecordSample adds a completed request.
func (r *Result) RecordSample(sample Sample) {
	region, latency := &r.Regions[sample.ClientRegion], sample.Completed-sample.Scheduled
	// A campaign has no scheduled time: most candidates queue in the warm-up.
	if r.containsTime(sample.Scheduled) || sample.Class == Campaign && r.containsTime(sample.Completed) {
		region.Total.Latencies[sample.Class].Record(latency)
	}
	if !r.containsTime(sample.Completed) {
		return
	}
	region.Timeline[sample.Completed/time.Second].Latencies[sample.Class].recordWithPrecision(latency, timelinePrecision)
	switch sample.Class {
	case LocalAcquire, Campaign:
		region.LocalSuccesses.markTime(sample.Completed)
	case RemoteAcquire:
		r.Regions[sample.HomeRegion].RemoteSuccesses.markTime(sample.Completed)
	}
}

// RecordCounters adds events that clients in Regions[regionIndex] saw at offset.
func (r *Result) RecordCounters(regionIndex uint16, offset time.Duration, counters Counters) {
	region := &r.Regions[regionIndex]
	region.Total.Counters.Merge(counters)
	if r.containsTime(offset) {
		region.Timeline[offset/time.Second].Counters.Merge(counters)
	}
}

// Merge adds the result of other workers of the same run.
func (r *Result) Merge(other *Result) error {
	if !r.StartTime.Equal(other.StartTime) || r.Duration != other.Duration {
		return fmt.Errorf("start time %v and duration %v must equal the other workers' %v and %v",
			other.StartTime, other.Duration, r.StartTime, r.Duration)
	}
	if !slices.EqualFunc(r.Regions, other.Regions, func(a, b Region) bool { return a.Name == b.Name }) {
		return fmt.Errorf("the list of %d regions must equal the other workers' list, in the same order", len(other.Regions))
	}
	r.Workers = append(r.Workers, other.Workers...)
	r.SchedulingLag.Merge(other.SchedulingLag)
	r.Violations.Merge(other.Violations)
	r.Cohorts.Merge(other.Cohorts)
	r.IsIdle = r.IsIdle && other.IsIdle
	for path, intervals := range other.History {
		r.History[path] = append(r.History[path], intervals...)
	}
	for index := range r.Regions {
		region, otherRegion := &r.Regions[index], &other.Regions[index]
		region.Total.Merge(&otherRegion.Total)
		for second := range region.Timeline {
			region.Timeline[second].Merge(&otherRegion.Timeline[second])
		}
		region.LocalSuccesses.mergeBitmap(otherRegion.LocalSuccesses)
		region.RemoteSuccesses.mergeBitmap(otherRegion.RemoteSuccesses)
	}
	return nil
}
