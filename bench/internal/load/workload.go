package load

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"
)

// Population is the standing state of a whole fleet of workers. Its counts are
// divided evenly among Regions, and then among each region's workers.
type Population struct {
	// Regions is in the same order for every worker. The first is the hot region.
	Regions []string
	// NamespacesPerRegion counts the namespaces REGION, REGION-1, REGION-2, ...,
	// which get decreasing shares of the sessions, and so of the traffic.
	NamespacesPerRegion int
	// NamespaceSkew is like Traffic.KeySkew, for a region's namespaces. 0 stands for 1.
	NamespaceSkew float64
	// ConnectionCount is raised to one per worker and region.
	ConnectionCount int
	// SessionCount is raised to one per connection.
	SessionCount int
	SessionTTL   time.Duration
	// HeldLockCount counts the locks held throughout. It is raised to one per
	// session, because the loss of that lock is how a lost session is detected.
	HeldLockCount int
	// RemoteShare is the fraction of sessions whose namespace is in another region.
	RemoteShare float64
	// A session has its standing locks in one namespace, and divides its traffic
	// evenly between that and OtherNamespacesPerSession more, which Seed selects.
	OtherNamespacesPerSession int
	Seed                      uint64
}

// Traffic is what a whole fleet of workers sends in one run.
type Traffic struct {
	// Warmup precedes the measured Duration, which is a whole number of seconds.
	Warmup, Duration time.Duration
	// JoinOffset, unless it is 0, is how long after the start time this worker's traffic begins.
	// It replaces Warmup. Workers with different values make a load that grows.
	JoinOffset time.Duration
	// SendInterval is the least time for which the open loop sleeps. The requests that become
	// due meanwhile are sent together, and that delay is part of their latency.
	SendInterval time.Duration
	// Rate is the open-loop mean of acquires plus releases per second.
	Rate float64
	// Concurrency is the number of closed loops, each with one request in flight.
	Concurrency int
	// HoldTime is the open loop's delay from a grant to its release.
	HoldTime time.Duration
	// HotRegionShare is the first region's fraction of Rate and Concurrency.
	// 0 divides them evenly.
	HotRegionShare float64
	// The arrival rate is BurstFactor times its mean for the first BurstDuration of
	// each BurstPeriod, in all workers at once. A BurstDuration of 0 disables bursts.
	BurstFactor                float64
	BurstDuration, BurstPeriod time.Duration

	// KeyCount is the number of private keys of each worker in each namespace.
	KeyCount int
	// KeySkew directs a fraction f^(1/KeySkew) of the tries to the first fraction f
	// of the keys. 1 is uniform.
	KeySkew float64
	// SharedKeyShare is the fraction of tries that go to keys which all workers use.
	// It is reduced if their history would exceed maxFleetHistoryLength.
	SharedKeyShare float64
	// Each key's name has from 0 to MaxNamePadding further bytes, which Population.Seed selects.
	MaxNamePadding int
	// WaitShare is the fraction of acquires that queue for a shared key instead of trying.
	WaitShare float64
	// ReadShare is the fraction of grants that are held for one read of their lock, instead of HoldTime.
	ReadShare float64
	// WatchCount counts the watches of shared keys.
	WatchCount int

	ElectionCount                               int
	CandidatesPerElection, ObserversPerElection int
	// LeaderTenure is the mean time for which a leader stays before it resigns and
	// campaigns again. With 0, an election is a hot lock.
	LeaderTenure time.Duration

	// AllowedLossRegions lists the regions whose clients and namespaces may lose
	// grants without failing the run.
	AllowedLossRegions []string
}

// NewUniformTraffic returns valid traffic with no skew, bursts or elections, for
// the caller to set Rate, Concurrency or ElectionCount.
func NewUniformTraffic(warmup, duration time.Duration) Traffic {
	return Traffic{Warmup: warmup, Duration: duration, KeyCount: 1 << 20, KeySkew: 1, SharedKeyShare: 0.01}
}

// Workload is a population and its traffic.
type Workload struct {
	Population Population
	Traffic    Traffic
}

// NewPeakWorkload returns the peak load that Meridian is designed for.
func NewPeakWorkload(regions []string) Workload {
	return Workload{
		Population{
			Regions: regions, NamespacesPerRegion: 4, NamespaceSkew: 2, RemoteShare: 0.05,
			ConnectionCount: 40_000, SessionCount: 200_000, HeldLockCount: 2_000_000,
			// The client renews a session with this TTL every 2 s.
			SessionTTL: 10 * time.Second,
		},
		Traffic{
			Warmup: 3 * time.Second, Duration: 30 * time.Second,
			Rate: 300_000, HoldTime: 5 * time.Millisecond, HotRegionShare: 0.6,
			// A prime period keeps the bursts out of phase with the servers' timers.
			BurstFactor: 4, BurstDuration: 3 * time.Millisecond, BurstPeriod: 241 * time.Millisecond,
			KeyCount: 50_000, KeySkew: 3, SharedKeyShare: 0.05,
			ElectionCount: 12_000, CandidatesPerElection: 3, ObserversPerElection: 2, LeaderTenure: time.Minute,
		},
	}
}

// Scale returns the workload with its rate and its numbers of connections,
// sessions, held locks, elections and watches multiplied by factor.
func (w Workload) Scale(factor float64) Workload {
	for _, count := range []*int{&w.Population.ConnectionCount, &w.Population.SessionCount, &w.Population.HeldLockCount, &w.Traffic.ElectionCount, &w.Traffic.WatchCount} {
		*count = int(math.Round(float64(*count) * factor))
	}
	w.Traffic.Rate *= factor
	return w
}

// CheckRange returns an error that names the parameter if value is out of range.
func CheckRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s (%v) must be from %v to %v", name, value, minimum, maximum)
}

// Validate reports the fields that are out of range.
func (p Population) Validate() error {
	return errors.Join(
		CheckRange("region count", len(p.Regions), 1, 100),
		CheckRange("namespaces per region", p.NamespacesPerRegion, 1, 1000),
		CheckRange("namespace skew", cmp.Or(p.NamespaceSkew, 1), 1, 100),
		CheckRange("other namespaces per session", p.OtherNamespacesPerSession, 0, 1000),
		CheckRange("connection count", p.ConnectionCount, 0, math.MaxInt32),
		CheckRange("session count", p.SessionCount, 0, math.MaxInt32),
		CheckRange("held lock count", p.HeldLockCount, 0, math.MaxInt32),
		CheckRange("session TTL", p.SessionTTL, time.Second, time.Hour),
		CheckRange("remote share", p.RemoteShare, 0, 1))
}

// Validate reports the fields that are out of range.
func (t Traffic) Validate() error {
	errs := []error{
		CheckRange("warm-up", t.Warmup, 0, time.Hour),
		CheckRange("duration", t.Duration, time.Second, 24*time.Hour),
		CheckRange("fractional second of the duration", t.Duration%time.Second, 0, 0),
		CheckRange("join offset", t.JoinOffset, 0, max(t.Duration-time.Second, 0)),
		CheckRange("send interval", t.SendInterval, 0, maxPacerSleep),
		CheckRange("rate", t.Rate, 0, 1e9),
		CheckRange("concurrency", t.Concurrency, 0, 1<<24),
		CheckRange("hold time", t.HoldTime, 0, drainTimeout/2),
		CheckRange("hot region share", t.HotRegionShare, 0, 1),
		CheckRange("key count", t.KeyCount, 1, 1<<26),
		CheckRange("key skew", t.KeySkew, 1, 100),
		CheckRange("shared key share", t.SharedKeyShare, 0, 1),
		CheckRange("maximum name padding", t.MaxNamePadding, 0, maxNamePadding),
		CheckRange("wait share", t.WaitShare, 0, 1),
		CheckRange("read share", t.ReadShare, 0, 1),
		CheckRange("watch count", t.WatchCount, 0, 1<<24),
		CheckRange("election count", t.ElectionCount, 0, 1<<24),
		CheckRange("candidates per election", t.CandidatesPerElection, 0, 1<<20),
		CheckRange("observers per election", t.ObserversPerElection, 0, 1<<20),
		CheckRange("leader tenure", t.LeaderTenure, 0, 24*time.Hour),
	}
	if t.BurstDuration != 0 {
		errs = append(errs,
			CheckRange("burst duration", t.BurstDuration, 0, t.BurstPeriod/2),
			CheckRange("burst factor", t.BurstFactor, 1, float64(t.BurstPeriod)/float64(t.BurstDuration)))
	}
	return errors.Join(errs...)
}

// getRegionShare returns the fraction of the traffic that a region's clients send.
func (t Traffic) getRegionShare(regionIndex, regionCount int) float64 {
	switch {
	case t.HotRegionShare == 0 || regionCount == 1:
		return 1 / float64(regionCount)
	case regionIndex == 0:
		return t.HotRegionShare
	default:
		return (1 - t.HotRegionShare) / float64(regionCount-1)
	}
}

// divideEvenly returns the size of part index when total is split into partCount parts.
func divideEvenly(total, partCount, index int) int {
	return (total + partCount - 1 - index) / partCount
}

// selectSkewedIndex maps uniform, in [0, 1), to [0, count). See Traffic.KeySkew.
func selectSkewedIndex(uniform, skew float64, count int) int {
	return min(int(math.Pow(uniform, skew)*float64(count)), count-1)
}
