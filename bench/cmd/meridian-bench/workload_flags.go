package main

import (
	"github.com/spf13/pflag"

	"github.com/cinderholt/meridian/bench/internal/load"
)

// addWorkloadFlags registers flags that default to the peak load. The returned
// function gives the workload after they are parsed.
func addWorkloadFlags(flags *pflag.FlagSet) func(regions []string) load.Workload {
	workload := load.NewPeakWorkload(nil)
	population, traffic := &workload.Population, &workload.Traffic
	scale := flags.Float64("scale", 1, "factor for --connections, --sessions, --held-locks, --elections, --watches and --rate")
	flags.IntVar(&population.ConnectionCount, "connections", population.ConnectionCount, "connections of the whole fleet")
	flags.IntVar(&population.SessionCount, "sessions", population.SessionCount, "sessions of the whole fleet; at least one per connection")
	flags.IntVar(&population.HeldLockCount, "held-locks", population.HeldLockCount, "standing locks of the whole fleet; at least one per session")
	flags.DurationVar(&population.SessionTTL, "ttl", population.SessionTTL, "session TTL")
	flags.IntVar(&population.NamespacesPerRegion, "namespaces", population.NamespacesPerRegion, "namespaces per region; missing ones are created")
	flags.Float64Var(&population.NamespaceSkew, "namespace-skew", population.NamespaceSkew, "like --key-skew, for a region's namespaces")
	flags.IntVar(&population.OtherNamespacesPerSession, "other-namespaces", 0, "namespaces that a session uses besides that of its standing locks")
	flags.Uint64Var(&population.Seed, "seed", 1, "selects each session's other namespaces and each name's padding")
	flags.Float64Var(&population.RemoteShare, "remote-share", population.RemoteShare, "fraction of sessions that use another region's namespace")
	flags.DurationVar(&traffic.Warmup, "warmup", traffic.Warmup, "unmeasured load before the start time")
	flags.DurationVar(&traffic.Duration, "duration", traffic.Duration, "measured time, in whole seconds")
	flags.DurationVar(&traffic.JoinOffset, "join-after", 0, "this worker's traffic begins so long after the start time, with no warm-up")
	flags.DurationVar(&traffic.SendInterval, "send-interval", 0, "send the open loop's due requests together at this interval; latency includes the delay")
	flags.Float64Var(&traffic.Rate, "rate", traffic.Rate, "open-loop acquires plus releases per second of the whole fleet")
	flags.IntVar(&traffic.Concurrency, "concurrency", 0, "closed-loop requests in flight in the whole fleet; makes --rate default to 0")
	flags.DurationVar(&traffic.HoldTime, "hold", traffic.HoldTime, "open-loop time from a grant to its release")
	flags.Float64Var(&traffic.HotRegionShare, "hot-region-share", traffic.HotRegionShare, "the first region's fraction of the traffic; 0 divides it evenly")
	flags.Float64Var(&traffic.BurstFactor, "burst-factor", traffic.BurstFactor, "rate during a burst, as a multiple of the mean")
	flags.DurationVar(&traffic.BurstDuration, "burst-duration", traffic.BurstDuration, "length of a burst; 0 disables bursts")
	flags.DurationVar(&traffic.BurstPeriod, "burst-period", traffic.BurstPeriod, "time between the starts of bursts")
	flags.IntVar(&traffic.KeyCount, "keys", traffic.KeyCount, "private keys per worker and namespace")
	flags.Float64Var(&traffic.KeySkew, "key-skew", traffic.KeySkew, "exponent s: the first fraction f of the keys gets f^(1/s) of the tries")
	flags.Float64Var(&traffic.SharedKeyShare, "shared-key-share", traffic.SharedKeyShare, "fraction of tries on keys that all workers use")
	flags.IntVar(&traffic.MaxNamePadding, "max-name-padding", 0, "lengthen each key's name by up to this many bytes")
	flags.Float64Var(&traffic.WaitShare, "wait-share", 0, "fraction of acquires that queue for a shared key")
	flags.Float64Var(&traffic.ReadShare, "read-share", 0, "fraction of grants whose holder reads the lock and checks the token")
	flags.IntVar(&traffic.WatchCount, "watches", 0, "watches of shared keys in the whole fleet")
	flags.IntVar(&traffic.ElectionCount, "elections", traffic.ElectionCount, "elections of the whole fleet")
	flags.IntVar(&traffic.CandidatesPerElection, "candidates", traffic.CandidatesPerElection, "candidates per election")
	flags.IntVar(&traffic.ObserversPerElection, "observers", traffic.ObserversPerElection, "observers per election")
	flags.DurationVar(&traffic.LeaderTenure, "tenure", traffic.LeaderTenure, "mean time until a leader resigns")
	flags.StringSliceVar(&traffic.AllowedLossRegions, "allow-loss", nil, "`REGIONS` whose clients and namespaces are expected to lose grants")
	return func(regions []string) load.Workload {
		population.Regions = regions
		if traffic.Concurrency > 0 && !flags.Changed("rate") {
			traffic.Rate = 0
		}
		return workload.Scale(*scale)
	}
}
