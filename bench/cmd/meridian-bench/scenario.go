package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/compare"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/identities"
	"github.com/cinderholt/meridian/bench/internal/scenario"
)

type scenarioFlags struct {
	options            scenario.Options
	isJSON, isVerbose  bool
	hotCPUs, otherCPUs string
}

func newScenarioCommand() *cobra.Command {
	var f scenarioFlags
	var help strings.Builder
	help.WriteString("Run scenarios, each on a new five-region cluster on this machine. NAME is \"all\" or one of:\n")
	for _, listed := range scenario.ListScenarios() {
		fmt.Fprintf(&help, "\n  %-26s%s", listed.Name, listed.Description)
	}
	command := &cobra.Command{
		Use:   "scenario NAME...",
		Short: "Run checked load and fault scenarios, and compare them with their targets",
		Long:  help.String(),
		Args:  cobra.MinimumNArgs(1),
		RunE:  f.runScenarios,
	}
	flags, options := command.Flags(), &f.options
	flags.SortFlags = false
	flags.Float64Var(&options.Scale, "scale", 1, "factor for the counts and rates; 1 is the peak load")
	flags.BoolVar(&options.LoadsAllRegions, "all-regions", false, "run the clients of all regions, also in a scenario that concerns only the hot one")
	flags.DurationVar(&options.SlowLinkDuration, "slow-link-duration", 3*time.Minute, "slow-link, fast-slow-link: total time with slow links")
	flags.StringVar(&options.Policy, "policy", "", "the `POLICY` of the hot region's namespace (default: the scenario's)")
	flags.StringSliceVar(&options.FloodNames, "floods", nil, "noisy-neighbor: `NAMES` of the floods, such as gets,listings (default: all)")
	flags.IntVar(&options.NamespaceCount, "namespace-count", 20_000, "namespaces that the many-namespaces scenarios create")
	flags.StringArrayVar(&options.LoadFlags, "load-flag", nil, "a further `FLAG` for the workers, as in --load-flag=--rate=30000; repeatable")
	flags.IntVar(&options.IdentityCount, "identities", identities.DefaultCount, "identities of Meridian's clients")
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "replicas per region: 3 or 5")
	flags.IntVar(&options.ServerCores, "server-cores", 4, "GOMAXPROCS of each server")
	flags.StringVar(&f.hotCPUs, "hot-cpus", "", "`LIST` such as 0-11 for the hot region's servers (default: the workers' CPUs)")
	flags.StringVar(&f.otherCPUs, "other-cpus", "", "`LIST` for all other servers (default: the workers' CPUs)")
	flags.BoolVar(&f.isJSON, "json", false, "print one line of JSON per scenario")
	flags.BoolVar(&f.isVerbose, "verbose", false, "include the load's report and timeline")
	flags.StringVar(&options.MeridianBinary, "meridian-binary", "bin/meridian", "meridian executable")
	flags.StringVar(&options.DataDirectory, "data-dir", "/var/tmp", "existing `DIRECTORY` for temporary data; not a tmpfs, where fsync does nothing")
	flags.BoolVar(&options.KeepsData, "keep-data", false, "keep the servers' logs and disks and the workers' result files")
	flags.BoolVar(&options.ProfilesServers, "profile", false, "keep the data, with a CPU profile of each replica of the hot region")
	return command
}

func (f *scenarioFlags) runScenarios(command *cobra.Command, names []string) error {
	selected, err := scenario.SelectScenarios(names)
	var hotErr, otherErr error
	f.options.HotCPUs, hotErr = compare.ParseCPUList(f.hotCPUs)
	f.options.OtherCPUs, otherErr = compare.ParseCPUList(f.otherCPUs)
	if err := errors.Join(err, hotErr, otherErr, f.options.Validate()); err != nil {
		return err
	}
	if f.options.BenchBinary, err = os.Executable(); err != nil {
		return err
	}
	f.options.Progress = command.ErrOrStderr()
	var failedNames []string
	for _, next := range selected {
		outcome := next.Run(command.Context(), f.options)
		if err := errors.Join(f.printOutcome(command.OutOrStdout(), outcome), command.Context().Err()); err != nil {
			return err
		}
		if len(outcome.Failures) > 0 {
			failedNames = append(failedNames, next.Name)
		}
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("failed scenarios: %s", strings.Join(failedNames, ", "))
	}
	return nil
}

func (f *scenarioFlags) printOutcome(output io.Writer, outcome *harness.Outcome) (err error) {
	if !f.isVerbose {
		outcome.Load = nil
	}
	if f.isJSON {
		encoder := json.NewEncoder(output)
		encoder.SetEscapeHTML(false)
		return encoder.Encode(outcome)
	}
	if outcome.Load != nil {
		err = outcome.Load.WriteText(output)
	}
	return errors.Join(err, outcome.WriteText(output))
}
