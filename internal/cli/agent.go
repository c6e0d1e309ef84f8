package cli

import (
	"errors"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/agent"
	"github.com/cinderholt/meridian/internal/client/gatewaylink"
)

func newAgentCommand() *cobra.Command {
	var socketPath, socketGroup string
	command := &cobra.Command{
		Use:   "agent --socket PATH",
		Short: "Serve this host's clients, and release the locks of those that exit",
		Long: `Carry the requests of this host's processes over one gateway connection. When a
process that has enabled release on exit ends, its locks are released at once
instead of after their TTL.

Clients set MERIDIAN_ENDPOINTS=unix:PATH and need no certificate: whoever can open
the socket acts with the agent's identity. By default only the agent's user can.
A crash or restart of the agent releases no lock. It logs JSON lines to standard error.`,
		Example: "  meridian agent --socket /run/meridian-agent/agent.sock --socket-group trading",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runAgent(command, socketPath, socketGroup) },
	}
	command.Flags().StringVar(&socketPath, "socket", "", "path of the Unix socket to create")
	command.Flags().StringVar(&socketGroup, "socket-group", "", "also let the members of this group connect")
	_ = command.MarkFlagRequired("socket")
	addConnectionFlags(command)
	return command
}

func runAgent(command *cobra.Command, socketPath, socketGroup string) error {
	// SIGHUP reloads a server. An agent has nothing to reload, and its exit would stop its clients' renewals.
	signal.Ignore(syscall.SIGHUP)
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	config, err := loadClientConfig(command)
	if err != nil {
		return err
	}
	logger, flush := newServiceLogger(command.ErrOrStderr(), slog.LevelInfo)
	defer flush()
	hostAgent, err := agent.New(gatewaylink.Config(config), logger)
	if err != nil {
		return &exitError{exitUsage, err}
	}
	listener, err := agent.Listen(socketPath, socketGroup)
	if errors.Is(err, agent.ErrSocketInUse) {
		return &exitError{exitConflict, err}
	} else if err != nil {
		return err
	}
	logger.Info("listening", "socket", socketPath)
	return hostAgent.Serve(ctx, listener)
}
