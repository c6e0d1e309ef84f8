package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const holderCommandName = "holder"

func newWorkloadCommand() *cobra.Command {
	command := &cobra.Command{Use: "workload", Short: "Record a history from a running cluster", Args: cobra.NoArgs}
	config, flags := bindWorkloadFlags(command), command.Flags()
	regions := flags.StringArray("region", nil, "a region's gateways, as NAME=HOST:PORT,HOST:PORT; repeatable")
	httpRegions := flags.StringArray("http", nil, "a region's HTTP ports, in the form of --region; adds HTTP/JSON and gRPC callers")
	flags.StringVar(&config.Binary, "binary", "", "meridian executable; adds CLI callers")
	clockAddress := flags.String("clock", "", "HOST:PORT of the reference clock, which a run of several workloads needs")
	flags.StringSliceVar(&config.Namespaces, "namespaces", nil, "comma-separated existing namespaces")
	flags.StringVar(&config.CAFile, "ca-file", "", "certificate of the cluster's authority; empty selects plaintext")
	flags.StringVar(&config.CertFile, "cert-file", "", "certificate of a client with all rights on the namespaces")
	flags.StringVar(&config.KeyFile, "key-file", "", "private key of the client certificate")
	flags.StringVar(&config.RunID, "run-id", "", "prefix of lock names: equal for the workloads of one run, and new for each run")
	flags.DurationVar(&config.MaxTTL, "max-ttl", 10*time.Second, "longest session TTL; at most the delegation duration")
	duration := flags.Duration("duration", 2*time.Minute, "duration of the load")
	outputPath := flags.String("output", "history.jsonl", "history file to write")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if config.RunID == "" {
			return errors.New("--run-id is required")
		}
		config.Name = rand.Text()[:8]
		if err := errors.Join(parseRegions("--region", *regions, config.Endpoints), parseRegions("--http", *httpRegions, config.HTTPAddresses)); err != nil {
			return err
		}
		return recordHistory(command.Context(), *config, *outputPath, *clockAddress, func(*workload.Workload, *history.Writer) error {
			command.Printf("workload %s is running for %s\n", config.Name, *duration)
			retry.Sleep(command.Context(), *duration)
			return command.Context().Err()
		})
	}
	return command
}

// parseRegions adds the values of the flag called flagName to addressesByRegion.
func parseRegions(flagName string, values []string, addressesByRegion map[string][]string) error {
	for _, value := range values {
		region, addresses, hasName := strings.Cut(value, "=")
		if !hasName {
			return fmt.Errorf("%s (%q) must have the form NAME=HOST:PORT,HOST:PORT", flagName, value)
		}
		addressesByRegion[region] = strings.Split(addresses, ",")
	}
	return nil
}

func bindWorkloadFlags(command *cobra.Command) *workload.Config {
	config, flags := &workload.Config{Clock: history.NewClock(), Endpoints: map[string][]string{}, HTTPAddresses: map[string][]string{}}, command.Flags()
	config.RevokesElections = true
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the random choices")
	flags.IntVar(&config.WorkerCount, "workers", 3, "sessions for each pair of region and namespace")
	flags.BoolVar(&config.UsesAllModes, "all-modes", false, "add minimum holds and an election set to every namespace")
	flags.DurationVar(&config.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "time after the load within which every namespace must serve")
	flags.StringToStringVar(&config.Drivers, "driver", nil, "LANGUAGE=PATH of a client's tools/conformance-driver; adds callers in that language")
	return config
}

// recordHistory generates load until duringLoad returns. If that fails, the
// liveness checks fail at once. clockAddress is that of the reference clock, or empty.
func recordHistory(ctx context.Context, config workload.Config, path, clockAddress string, duringLoad func(*workload.Workload, *history.Writer) error) (err error) {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	config.HolderCommand = []string{executable, holderCommandName}
	writer, err := history.CreateFile(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, writer.Close()) }()
	if clockAddress != "" {
		stopProbes, err := history.StartClockProbes(clockAddress, config.Clock, writer.WriteRecord)
		if err != nil {
			return err
		}
		defer func() {
			retry.Sleep(ctx, config.MaxTTL) // The probes must also span the last recorded deadline.
			stopProbes()
		}()
	}
	clients, err := workload.Connect(ctx, config, writer.WriteRecord)
	if err != nil {
		return err
	}
	defer clients.Close()

	runCtx, abort := context.WithCancel(ctx)
	defer abort()
	loadCtx, stopLoad := context.WithCancel(runCtx)
	result := make(chan error, 1)
	go func() {
		defer stopLoad()
		err := duringLoad(clients, writer)
		if err != nil {
			abort()
		}
		result <- err
	}()
	clients.Run(runCtx, loadCtx)
	return <-result
}

func newHolderCommand() *cobra.Command {
	return &cobra.Command{Use: holderCommandName, Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		return workload.RunHolderProcess(command.Context(), command.InOrStdin(), command.OutOrStdout())
	}}
}
