package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/compare"
	"github.com/cinderholt/meridian/bench/internal/identities"
)

func newCompareCommand() *cobra.Command {
	var options compare.Options
	var serverCPUs, generatorCPUs string
	command := &cobra.Command{
		Use:   "compare",
		Short: "Measure Meridian, etcd and ZooKeeper alternately on this machine",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.ServerCPUs, err = compare.ParseCPUList(serverCPUs); err != nil {
				return err
			}
			if options.GeneratorCPUs, err = compare.ParseCPUList(generatorCPUs); err != nil {
				return err
			}
			options.Progress = command.OutOrStdout()
			outcome, err := compare.RunComparison(command.Context(), &options)
			if err != nil {
				return err
			}
			return errors.Join(outcome.WriteFiles(options.OutputDirectory), json.NewEncoder(command.OutOrStdout()).Encode(outcome.Summarize()), outcome.Err())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&options.Systems, "systems", compare.ListSystems(), "systems to measure")
	flags.StringSliceVar(&options.Measurements, "measurements", compare.ListMeasurements(), "measurements to take")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "runs of each system")
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "servers of each system: 3 or 5")
	flags.IntVar(&options.IdentityCount, "identities", identities.DefaultCount, "client identities that Meridian's connections use")
	flags.BoolVar(&options.LeaderOnly, "leader-only", false, "connect every client to the leader")
	flags.DurationVar(&options.Duration, "duration", 3*time.Second, "length of each measured interval, in whole seconds")
	flags.IntVar(&options.Concurrency, "concurrency", 0, "throughput: requests in flight (default: tuned for each system)")
	flags.IntVar(&options.GroupCount, "groups", 3, "throughput: Meridian's groups, which share the servers")
	flags.IntVar(&options.PipelinedConnectionCount, "pipelined-connections", 36, "throughput and one_namespace: connections")
	flags.IntVar(&options.SparseConnectionCount, "sparse-connections", 8000, "sparse: connections")
	flags.Float64Var(&options.SparseRate, "rate", 0, "sparse: measure this many operations per second instead of searching")
	flags.IntVar(&options.WaiterCount, "waiters", 1000, "handoff: waiters")
	flags.IntVar(&options.LockCount, "locks", 400_000, "memory: held locks")
	flags.StringVar(&serverCPUs, "server-cpus", "", "`LIST` such as 0-11, divided among the servers (default: 4 each of the allowed CPUs)")
	flags.StringVar(&generatorCPUs, "generator-cpus", "", "`LIST` for the load generator (default: the other allowed CPUs)")
	flags.StringVar(&options.MeridianBinary, "meridian-binary", "bin/meridian", "meridian executable")
	flags.StringVar(&options.EtcdBinary, "etcd-binary", cmp.Or(os.Getenv("ETCD_BINARY"), "etcd"), "etcd executable (ETCD_BINARY)")
	flags.StringVar(&options.ZooKeeperClassPath, "zookeeper-classpath", compare.DefaultZooKeeperClassPath, "Java class path of ZooKeeper")
	// /tmp is often a tmpfs, where fsync does nothing.
	flags.StringVar(&options.DataDirectory, "data-dir", "/var/tmp", "existing `DIRECTORY` for the servers' temporary data")
	flags.StringVar(&options.OutputDirectory, "output-dir", "bench/results", "`DIRECTORY` for compare.json, latency-throughput.svg and profiles")
	flags.BoolVar(&options.ProfileServers, "profile", false, "write each Meridian server's CPU profile of the last measured interval")
	addProfileFlag(command)
	return command
}
