package main

import (
	"encoding/json"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/floor"
)

func newFloorCommand() *cobra.Command {
	command := &cobra.Command{Use: "floor", Short: "Measure two TCP round trips plus one fdatasync"}
	command.AddCommand(newFloorProbeCommand(), &cobra.Command{
		Use:   "echo HOST:PORT",
		Short: "Answer probes until interrupted",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			listener, err := net.Listen("tcp", arguments[0])
			if err != nil {
				return err
			}
			command.PrintErrln("listening on", listener.Addr())
			return floor.ServeEcho(command.Context(), listener)
		},
	})
	return command
}

func newFloorProbeCommand() *cobra.Command {
	var options floor.Options
	var startAt int64
	command := &cobra.Command{
		Use:   "probe HOST:PORT",
		Short: "Probe an echo server and the local disk, and print percentiles as JSON",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.EchoAddress, options.StartTime = arguments[0], time.Unix(startAt, 0)
			report, err := floor.MeasureFloor(command.Context(), options)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "data-dir", ".", "`DIRECTORY` on the disk to measure")
	flags.Int64Var(&startAt, "start-at", 0, "start time in Unix `SECONDS` (default: now)")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time")
	flags.DurationVar(&options.Interval, "interval", 5*time.Millisecond, "time between probes")
	return command
}
