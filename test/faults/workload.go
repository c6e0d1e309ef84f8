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

	"github.com/cinderholt/meridian/internal/poll"
	"github.com/cinderholt/meridian/test/faults/workload"
	"github.com/cinderholt/meridian/test/history"
)

const holderCommandName = "holder"

func newWorkloadCommand() *cobra.Command {
	command := &cobra.Command{Use: "workload", Short: "Record a history from a running cluster", Args: cobra.NoArgs}
	config, flags := bindWorkloadFlags(command), command.Flags()
	regions := flags.StringArray("region", nil, "a region's gateways, as NAME=HOST:PORT,HOST:PORT; repeatable")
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
		for _, region := range *regions {
			name, endpoints, hasName := strings.Cut(region, "=")
			if !hasName {
				return fmt.Errorf("--region (%q) must have the form NAME=HOST:PORT,HOST:PORT", region)
			}
			config.Endpoints[name] = strings.Split(endpoints, ",")
		}
		return recordHistory(command.Context(), *config, *outputPath, func(*workload.Workload, *history.Writer) error {
			command.Printf("workload %s is running for %s\n", config.Name, *duration)
			poll.Sleep(command.Context(), *duration)
			return command.Context().Err()
		})
	}
	return command
}

func bindWorkloadFlags(command *cobra.Command) *workload.Config {
	config, flags := &workload.Config{Clock: history.NewClock(), Endpoints: map[string][]string{}}, command.Flags()
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the random choices")
	flags.IntVar(&config.WorkerCount, "workers", 3, "sessions for each pair of region and namespace")
	flags.DurationVar(&config.RecoveryTimeout, "recovery-timeout", 2*time.Minute, "time after the load within which every namespace must serve")
	return config
}

// recordHistory generates load until duringLoad returns. If that fails, the
// liveness checks fail at once.
func recordHistory(ctx context.Context, config workload.Config, path string, duringLoad func(*workload.Workload, *history.Writer) error) (err error) {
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
	clients, err := workload.Connect(ctx, config, writer.WriteRecord)
	if err != nil {
		return err
	}
	defer clients.Close()

	ctx, abort := context.WithCancel(ctx)
	defer abort()
	loadCtx, stopLoad := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		defer stopLoad()
		err := duringLoad(clients, writer)
		if err != nil {
			abort()
		}
		result <- err
	}()
	clients.Run(ctx, loadCtx)
	return <-result
}

func newHolderCommand() *cobra.Command {
	return &cobra.Command{Use: holderCommandName, Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		return workload.RunHolderProcess(command.Context(), command.InOrStdin(), command.OutOrStdout())
	}}
}
