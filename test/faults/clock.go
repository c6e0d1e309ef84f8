package main

import (
	"context"
	"net"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/test/history"
)

func newClockCommand() *cobra.Command {
	return &cobra.Command{
		Use: "clock HOST:PORT", Short: "Serve the reference clock for workloads on separate machines", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			socket, err := net.ListenPacket("udp", arguments[0])
			if err != nil {
				return err
			}
			context.AfterFunc(command.Context(), func() { socket.Close() })
			if err := history.ServeClock(socket, history.NewClock()); command.Context().Err() == nil {
				return err
			}
			return nil
		},
	}
}
