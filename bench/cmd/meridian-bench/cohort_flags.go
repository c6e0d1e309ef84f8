package main

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/internal/config"
)

func addCohortFlags(flags *pflag.FlagSet, options *cohort.Options) {
	flags.DurationVar(&options.Start, "cohort-start", 5*time.Second, "when the cohorts below start to act; their counts are per worker and not scaled")
	flags.DurationVar(&options.Duration, "cohort-duration", 10*time.Second, "how long the cohorts act")
	flags.IntVar(&options.DyingSessionCount, "dying-sessions", 0, "cohort: sessions that die at an even rate, five per connection")
	flags.IntVar(&options.DyingLockCount, "dying-locks", 0, "locks that the dying sessions hold; each has a live waiter")
	flags.BoolVar(&options.DiesSilently, "die-silently", false, "leave the connections of dead sessions open")
	flags.Float64Var(&options.MaxClockDrift, "max-clock-drift", float64(config.DefaultTiming().MaxClockDrift), "the cluster's max_clock_drift, for the expected time of each expiry")
	flags.DurationVar(&options.FastLease, "fast-lease", 0, "the fast lease's duration, if the dying sessions' namespace has that policy")
	flags.BoolVar(&options.SynchronizesRenewals, "synchronize-renewals", false, "cohort: delay all writes of the population until the next multiple of the renewal interval")
	flags.BoolVar(&options.DropsConnections, "drop-connections", false, "cohort: close all connections of the population at once")
	flags.Float64Var(&options.OverloadRate, "overload-rate", 0, "cohort: acquires plus releases per second offered by pipelined clients, some of which retry")
	flags.IntVar(&options.PollerCount, "pollers", 0, "cohort: sessions that poll a held lock without a delay")
	flags.IntVar(&options.StalledWatcherCount, "stalled-watchers", 0, "cohort: connections that watch busy locks and do not read")
}
