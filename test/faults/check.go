package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const defaultMinGrantCount = 500

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{Use: "check FILE...", Short: "Merge the history files of one run and check them", Args: cobra.MinimumNArgs(1)}
	minGrantCount := command.Flags().Int("min-grants", defaultMinGrantCount, "fail with fewer acknowledged grants")
	hasPagedListings := command.Flags().Bool("paged-listings", false, "other load made the namespaces so large that a listing took several pages")
	command.RunE = func(command *cobra.Command, paths []string) error {
		return checkFiles(command.OutOrStdout(), *minGrantCount, history.Options{HasPagedListings: *hasPagedListings, MinCounts: map[string]int{}}, paths...)
	}
	return command
}

// checkFiles adds the measured clock tolerance to options, and the coverage rules
// of the workload and of each kind of caller that the files have.
func checkFiles(output io.Writer, minGrantCount int, options history.Options, paths ...string) error {
	records, clockTolerance, err := history.MergeFiles(paths...)
	if err != nil {
		return err
	}
	var callerKinds []string
	for _, record := range records {
		if record.Caller != "" && !slices.Contains(callerKinds, record.Caller) {
			callerKinds = append(callerKinds, record.Caller)
		}
	}
	maps.Copy(options.MinCounts, workload.GetMinCounts(minGrantCount, callerKinds))
	options.ClockTolerance, options.MaxClockDrift = clockTolerance, float64(config.DefaultTiming().MaxClockDrift)
	fmt.Fprintf(output, "checking %d records with a measured clock tolerance of %s\n", len(records), clockTolerance)
	report := history.Check(records, options)
	fmt.Fprintln(output, report)
	if len(report.Violations) > 0 {
		return fmt.Errorf("the history in %v has %d violations", paths, len(report.Violations))
	}
	return nil
}
