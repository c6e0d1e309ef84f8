package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/agents"
	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/floor"
	"github.com/cinderholt/meridian/bench/internal/identities"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

type loadFlags struct {
	endpoints, regions       []string
	credentials              identities.Files
	options                  load.Options
	startAt                  int64
	setupTimeout             time.Duration
	outputPath, clockAddress string
	getWorkload              func(regions []string) load.Workload
	report                   reportFlags
	readsStartTime, isFloor  bool
	cohorts                  cohort.Options
	agents                   agents.Fleet
}

func newLoadCommand() *cobra.Command {
	var f loadFlags
	command := &cobra.Command{
		Use:   "load --endpoints REGION=HOST:PORT[,HOST:PORT...]...",
		Short: "Run one worker of a checked load; the defaults are the peak load",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return f.runWorker(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringArrayVar(&f.endpoints, "endpoints", nil, "`REGION=HOST:PORT,...`, once for each region whose clients this worker simulates")
	flags.StringSliceVar(&f.regions, "regions", nil, "all `REGIONS` of the fleet, the hot one first (default: those of --endpoints)")
	flags.StringVar(&f.credentials.CAFile, "ca-file", os.Getenv("MERIDIAN_CA_FILE"), "certificate authority (MERIDIAN_CA_FILE)")
	flags.StringSliceVar(&f.credentials.CertFiles, "cert-file", splitVariable("MERIDIAN_CERT_FILE"), "client certificates, which the connections take in turn (MERIDIAN_CERT_FILE)")
	flags.StringSliceVar(&f.credentials.KeyFiles, "key-file", splitVariable("MERIDIAN_KEY_FILE"), "their keys (MERIDIAN_KEY_FILE)")
	flags.IntVar(&f.options.WorkerIndex, "worker-index", 0, "this worker's index, from 0, among those with the same regions in --endpoints")
	flags.IntVar(&f.options.WorkerCount, "worker-count", 1, "number of workers with the same regions in --endpoints")
	flags.Int64Var(&f.startAt, "start-at", 0, "the fleet's shared start time, in Unix `SECONDS` (default: after the setup and warm-up)")
	flags.BoolVar(&f.readsStartTime, "read-start-at", false, "after the setup, print a line \"ready\" and read the value of --start-at from standard input")
	flags.DurationVar(&f.setupTimeout, "setup-timeout", 5*time.Minute, "limit on opening the connections, sessions and standing locks")
	flags.StringVar(&f.outputPath, "output", "", "write the result to `FILE`, for the report command")
	flags.StringVar(&f.clockAddress, "clock", "", "`HOST:PORT` of the reference clock (faults clock), for workers on separate machines")
	flags.BoolVar(&f.isFloor, "floor", false, "the endpoints are gateways of the null pipeline; omits elections and shared keys")
	flags.StringVar(&f.agents.Binary, "agent-binary", "", "connect through host agents, which are started from this meridian executable")
	flags.IntVar(&f.agents.InstancesPerAgent, "instances-per-agent", 40, "connections that share one agent")
	f.report.addFlags(flags)
	f.getWorkload = addWorkloadFlags(flags)
	addCohortFlags(flags, &f.cohorts)
	addProfileFlag(command)
	return command
}

func splitVariable(name string) []string {
	return strings.FieldsFunc(os.Getenv(name), func(character rune) bool { return character == ',' })
}

// configureDriver sets options.Driver, options.LocalRegions and the cohorts' cluster.
func (f *loadFlags) configureDriver() (err error) {
	if len(f.endpoints) == 0 {
		return errors.New("--endpoints REGION=HOST:PORT is required")
	}
	var config client.Config
	if config.OnlyTCP, err = strconv.ParseBool(cmp.Or(os.Getenv("MERIDIAN_ONLY_TCP"), "false")); err != nil {
		return fmt.Errorf("MERIDIAN_ONLY_TCP must be true or false: %w", err)
	}
	if f.cohorts.SynchronizesRenewals { // A wrapped socket disables the client's raw system calls.
		f.cohorts.PopulationSockets = new(cohort.Sockets)
		config.DialContext = f.cohorts.PopulationSockets.DialContext
	} else {
		f.cohorts.PopulationDials = new(cohort.DialRecorder)
		config.DialContext = f.cohorts.PopulationDials.DialContext
	}
	tlsConfigs, err := f.credentials.LoadTLS()
	if err != nil {
		return err
	}
	if len(tlsConfigs) > 0 { // The cohorts and agents of one worker share an identity.
		index := max(f.options.WorkerIndex, 0) % len(tlsConfigs)
		config.TLS = tlsConfigs[index]
		f.agents.Flags = []string{"--ca-file", f.credentials.CAFile, "--cert-file", f.credentials.CertFiles[index], "--key-file", f.credentials.KeyFiles[index]}
	}
	configs, endpoints := map[string]client.Config{}, map[string][]string{}
	for _, value := range f.endpoints {
		region, addresses, _ := strings.Cut(value, "=")
		if _, isRepeated := configs[region]; region == "" || addresses == "" || isRepeated {
			return fmt.Errorf("--endpoints (%q) must have the form REGION=HOST:PORT[,HOST:PORT...], once per region", value)
		}
		config.Endpoints = strings.Split(addresses, ",")
		endpoints[region] = config.Endpoints
		configs[region], f.options.LocalRegions = config, append(f.options.LocalRegions, region)
	}
	f.cohorts.Namespace, f.cohorts.Config = f.options.LocalRegions[0], configs[f.options.LocalRegions[0]]
	f.options.Driver = driver.Meridian{Identities: tlsConfigs, Regions: configs}
	if f.agents.Binary != "" {
		if err := load.CheckRange("--instances-per-agent", f.agents.InstancesPerAgent, 1, 1000); err != nil {
			return err
		}
		f.agents.Gateways = endpoints
		f.options.Driver = &f.agents
	}
	if f.isFloor {
		f.options.Driver = &floor.Driver{Endpoints: endpoints}
	}
	return nil
}

func (f *loadFlags) runWorker(command *cobra.Command) error {
	if err := f.configureDriver(); err != nil {
		return err
	}
	defer f.agents.Stop()
	if f.regions == nil {
		f.regions = f.options.LocalRegions
	}
	workload := f.getWorkload(f.regions)
	if f.isFloor {
		workload.Traffic.ElectionCount, workload.Traffic.SharedKeyShare = 0, 0
	}
	f.cohorts.SessionTTL, f.cohorts.RunDuration = workload.Population.SessionTTL, workload.Traffic.Duration
	if err := errors.Join(workload.Traffic.Validate(), f.cohorts.Validate()); err != nil {
		return err
	}
	f.report.AllowPartial = f.options.WorkerCount > 1 || len(f.regions) > len(f.options.LocalRegions)
	if f.report.AllowPartial && (f.startAt == 0 && !f.readsStartTime || f.outputPath == "") {
		return errors.New("--start-at and --output are required when the fleet has more than one worker")
	}

	ctx, setupStart := command.Context(), time.Now()
	setupContext, cancel := context.WithTimeout(ctx, f.setupTimeout)
	defer cancel()
	f.options.Population = workload.Population
	worker, err := load.Prepare(setupContext, f.options)
	if err != nil {
		return err
	}
	defer worker.Close(context.WithoutCancel(ctx))
	cohorts, err := cohort.Prepare(setupContext, f.cohorts)
	if err != nil {
		return err
	}
	defer cohorts.Close()
	if f.readsStartTime {
		fmt.Fprintln(command.OutOrStdout(), "ready")
		if _, err := fmt.Fscanln(command.InOrStdin(), &f.startAt); err != nil {
			return fmt.Errorf("read the start time, in Unix seconds, from standard input: %w", err)
		}
	}
	startTime := time.Now().Add(workload.Traffic.Warmup + load.StartMargin)
	if f.startAt != 0 {
		startTime = time.Unix(f.startAt, 0)
	}
	command.PrintErrf("setup took %.1f s; the measurement starts in %.1f s\n", time.Since(setupStart).Seconds(), time.Until(startTime).Seconds())
	cohorts.Start(ctx, startTime)
	addAgentUsage := measureAgents(ctx, &f.agents, startTime, workload.Traffic.Duration)
	alignResult, err := startClockAlignment(f.clockAddress)
	if err != nil {
		return err
	}
	measured, err := worker.Run(ctx, workload.Traffic, startTime)
	if err != nil {
		return err
	}
	cohorts.Finish(measured)
	if err := errors.Join(alignResult(measured), addAgentUsage(measured)); err != nil {
		return err
	}
	if f.outputPath != "" {
		err = measured.WriteFile(f.outputPath)
	}
	return errors.Join(err, f.report.printReport(command.OutOrStdout(), measured))
}
