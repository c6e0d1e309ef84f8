package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/agents"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/bench/internal/scenario"
)

// measureAgents samples fleet at the start and the end of the measured interval. The
// returned function adds the result to measured.
func measureAgents(ctx context.Context, fleet *agents.Fleet, startTime time.Time, duration time.Duration) func(measured *result.Result) error {
	if fleet.Binary == "" {
		return func(*result.Result) error { return nil }
	}
	var usage result.CohortMeasurements
	done := make(chan error, 1)
	go func() {
		load.SleepUntil(ctx, startTime)
		_, initialSeconds, initialErr := fleet.ReadUsage()
		load.SleepUntil(ctx, startTime.Add(duration))
		agentCount, finalSeconds, finalErr := fleet.ReadUsage()
		usage.AddCount(agents.AgentCount, int64(agentCount))
		usage.AddCount(agents.CPUMilliseconds, int64(1000*(finalSeconds-initialSeconds)))
		done <- errors.Join(initialErr, finalErr)
	}()
	return func(measured *result.Result) error {
		err := <-done
		measured.Cohorts.Merge(usage)
		return err
	}
}

func newHoldCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "hold SYSTEM ENDPOINT TTL PATH",
		Short:  "Hold a lock and print its token; the holder-crash scenarios kill this process",
		Hidden: true,
		Args:   cobra.ExactArgs(4),
		RunE: func(command *cobra.Command, args []string) error {
			ttl, err := time.ParseDuration(args[2])
			if err != nil {
				return err
			}
			return scenario.Candidate{System: args[0], Endpoint: args[1], TTL: ttl}.HoldLock(command.Context(), args[3], command.InOrStdin(), command.OutOrStdout())
		},
	}
}
