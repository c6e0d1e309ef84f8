package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const defaultMinGrantCount = 500

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check FILE...", Short: "Merge the history files of one run and check them", Args: cobra.MinimumNArgs(1)}
	tolerance := command.Flags().Duration("clock-tolerance", 10*time.Millisecond, "greatest difference between the machines' wall clocks when the workloads started")
	minGrantCount := command.Flags().Int("min-grants", defaultMinGrantCount, "fail with fewer acknowledged grants")
	hasPagedListings := command.Flags().Bool("paged-listings", false, "other load made the namespaces so large that a listing took several pages")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if *tolerance < 0 {
			return fmt.Errorf("--clock-tolerance (%s) must not be negative", *tolerance)
		}
		options := newCheckOptions(*minGrantCount)
		options.ClockTolerance, options.HasPagedListings = *tolerance, *hasPagedListings
		return checkFiles(command.OutOrStdout(), options, paths...)
	}
	return command
}

func newCheckOptions(minGrantCount int) history.Options {
	return history.Options{MaxClockDrift: float64(config.DefaultTiming().MaxClockDrift), MinCounts: workload.GetMinCounts(minGrantCount)}
}

func checkFiles(output io.Writer, options history.Options, paths ...string) error {
	records, err := history.ReadFiles(paths...)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "checking %d records with a clock tolerance of %s\n", len(records), options.ClockTolerance)
	report := history.Check(records, options)
	fmt.Fprintln(output, report)
	if len(report.Violations) > 0 {
		return fmt.Errorf("the history in %v has %d violations", paths, len(report.Violations))
	}
	return nil
}
