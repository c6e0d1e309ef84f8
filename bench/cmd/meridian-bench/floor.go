package main

import (
	"context"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/floor"
)

func newFloorCommand() *cobra.Command {
	command := &cobra.Command{Use: "floor", Short: "Run a server of the null pipeline, for load --floor, until interrupted"}
	directory := command.PersistentFlags().String("data-dir", ".", "`DIRECTORY` for the log of a leader or follower")
	interval := command.PersistentFlags().Duration("interval", time.Millisecond, "least time between a gateway's batches or a leader's entries")
	command.AddCommand(
		newFloorServerCommand("gateway LISTEN_ADDRESS LEADER_ADDRESS", "Batch clients' requests", cobra.ExactArgs(2),
			func(ctx context.Context, listener net.Listener, peers []string) error {
				return floor.ServeGateway(ctx, listener, peers[0], *interval)
			}),
		newFloorServerCommand("leader LISTEN_ADDRESS FOLLOWER_ADDRESS...", "Replicate gateways' batches", cobra.MinimumNArgs(2),
			func(ctx context.Context, listener net.Listener, peers []string) error {
				return floor.ServeLeader(ctx, listener, *directory, peers, *interval)
			}),
		newFloorServerCommand("follower LISTEN_ADDRESS", "Sync the leader's entries", cobra.ExactArgs(1),
			func(ctx context.Context, listener net.Listener, _ []string) error {
				return floor.ServeFollower(ctx, listener, *directory)
			}))
	return command
}

func newFloorServerCommand(usage, summary string, checkArguments cobra.PositionalArgs, serve func(ctx context.Context, listener net.Listener, peers []string) error) *cobra.Command {
	return &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: func(command *cobra.Command, addresses []string) error {
		listener, err := net.Listen("tcp", addresses[0])
		if err != nil {
			return err
		}
		defer listener.Close()
		command.PrintErrln("listening on", listener.Addr())
		if err := serve(command.Context(), listener, addresses[1:]); command.Context().Err() == nil {
			return err
		}
		return nil
	}}
}
