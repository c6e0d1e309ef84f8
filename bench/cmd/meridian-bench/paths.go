package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/paths"
)

func newPathsCommand() *cobra.Command {
	var options paths.Options
	var filter string
	var isJSON bool
	command := &cobra.Command{
		Use:   "paths",
		Short: "Time every kind of request, and restarts, snapshots and memory with many locks",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Filter, err = regexp.Compile(filter); err != nil {
				return fmt.Errorf("--run: %w", err)
			}
			options.Progress = command.ErrOrStderr()
			report, err := paths.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(report)
			}
			return report.WriteText(command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&filter, "run", "", "measure only the paths whose names match `REGEXP`")
	flags.Float64Var(&options.Scale, "scale", 1, "factor for the counts of locks, names and watchers; below 1, also of callers")
	flags.DurationVar(&options.Duration, "duration", 2*time.Second, "length of each latency or throughput phase; bulk requests are throttled in a path's first second")
	flags.IntVar(&options.ServerCores, "server-cores", 4, "GOMAXPROCS of each server")
	flags.BoolVar(&options.HasBusyNeighbor, "busy-neighbor", false, "the second identity, which holds one lock, also acquires 1,000 per second")
	flags.BoolVar(&isJSON, "json", false, "print one line of JSON")
	flags.StringVar(&options.MeridianBinary, "meridian-binary", "bin/meridian", "meridian executable")
	flags.StringVar(&options.DataDirectory, "data-dir", "/var/tmp", "existing `DIRECTORY` for temporary data; not a tmpfs, where fsync does nothing")
	flags.BoolVar(&options.ProfilesServers, "profile", false, "keep the data, with a CPU profile of each local replica")
	return command
}
