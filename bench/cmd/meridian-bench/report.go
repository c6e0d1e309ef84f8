package main

import (
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cinderholt/meridian/bench/internal/result"
)

// minClockTolerance covers the workers of one machine, which need no reference clock.
const minClockTolerance = time.Millisecond

type reportFlags struct {
	result.ReportOptions
	isJSON bool
}

func (f *reportFlags) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&f.isJSON, "json", false, "print the report as JSON")
	flags.DurationSliceVar(&f.PhaseStarts, "phases", nil, "also summarize the phases that begin at these `OFFSETS`, such as 0s,30s,90s")
	flags.BoolVar(&f.IncludeTimelines, "timeline", false, "include each second of each region")
}

// printReport returns an error if the run failed its checks.
func (f *reportFlags) printReport(output io.Writer, measured *result.Result) error {
	report := measured.BuildReport(f.ReportOptions)
	if f.isJSON {
		return errors.Join(json.NewEncoder(output).Encode(report), report.Err())
	}
	return errors.Join(report.WriteText(output), report.Err())
}

func newReportCommand() *cobra.Command {
	var f reportFlags
	command := &cobra.Command{
		Use:   "report FILE...",
		Short: "Merge the workers' result files and check them against each other",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			merged, err := result.MergeFiles(paths)
			if err != nil {
				return err
			}
			for _, worker := range merged.Workers {
				f.ClockTolerance = max(f.ClockTolerance, minClockTolerance, 2*worker.ClockError)
			}
			return f.printReport(command.OutOrStdout(), merged)
		},
	}
	flags := command.Flags()
	f.addFlags(flags)
	flags.BoolVar(&f.AllowPartial, "partial", false, "accept a run from which some workers' files are missing")
	return command
}
