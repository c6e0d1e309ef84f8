package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/gcheadroom"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/server"
)

// nodeFlags selects one node of a configuration file.
type nodeFlags struct{ configPath, node string }

func (f *nodeFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.configPath, "config", "", "the cluster's configuration file")
	command.Flags().StringVar(&f.node, "node", "", "this node's name in the configuration file")
	_ = command.MarkFlagRequired("config")
	_ = command.MarkFlagRequired("node")
}

type serverFlags struct {
	nodeFlags
	probeAddress  string
	watchesConfig bool
}

func newServerCommand() *cobra.Command {
	var flags serverFlags
	command := &cobra.Command{
		Use:   "server --config FILE --node NAME",
		Short: "Run one node",
		Long: `Run one node, with the roles that the configuration file gives it. It logs JSON lines to standard error.

SIGTERM or SIGINT moves the clients to other gateways, hands over leadership and stops the node.
SIGHUP reloads the file.
A node whose data directory is empty joins its groups through their leaders; see "meridian init" for a new group.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger, flush := newServiceLogger(command.ErrOrStderr(), slog.LevelInfo)
			defer flush()
			return runServer(command.Context(), flags, logger)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.probeAddress, "probe-address", "", "also serve /healthz and /readyz at this HOST:PORT, without TLS")
	command.Flags().BoolVar(&flags.watchesConfig, "watch-config", false, "reload the file whenever it changes, where nothing can send SIGHUP")
	return command
}

func runServer(ctx context.Context, flags serverFlags, logger *slog.Logger) error {
	signals := make(chan os.Signal, 4)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGUSR1)
	if flags.watchesConfig {
		watchFile(ctx, flags.configPath, func() { signals <- syscall.SIGHUP })
	}
	cfg, err := config.Load(flags.configPath)
	if err := errors.Join(err, vfs.CheckMachineIDFile()); err != nil {
		return err
	}
	gcheadroom.Start()
	node, err := server.Start(cfg, flags.node, logger)
	if err != nil {
		return err
	}
	if flags.probeAddress != "" {
		probes, err := node.StartProbes(flags.probeAddress)
		if err != nil {
			return errors.Join(fmt.Errorf("--probe-address: %w", err), node.Stop())
		}
		defer probes.Close()
	}
	var profiler cpuProfiler
	for {
		select {
		case <-node.Failed():
			return node.Stop()
		case received := <-signals:
			switch received {
			case syscall.SIGHUP:
				if cfg, err = config.Load(flags.configPath); err == nil {
					err = node.Reload(cfg)
				}
			case syscall.SIGUSR1:
				err = profiler.toggle()
			default:
				// A second signal ends a stop that a stalled disk holds up.
				signal.Reset(syscall.SIGINT, syscall.SIGTERM)
				return node.Stop()
			}
			if err != nil {
				logger.Error("ignored a signal", "signal", received.String(), "error", err)
			} else {
				logger.Info("handled a signal", "signal", received.String())
			}
		}
	}
}
