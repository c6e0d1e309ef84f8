package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/testserver"
)

func newTestServerCommand() *cobra.Command {
	var options testserver.Options
	var stopsOnEOF bool
	command := &cobra.Command{
		Use:   "test-server",
		Short: "Run a temporary one-node cluster for your own tests",
		Long: `Run one node on 127.0.0.1, without TLS, with data that is deleted when it stops.
Once it grants locks, it prints one line of JSON with "endpoint", "http_url" and
"namespaces". SIGINT or SIGTERM stops it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for index, name := range options.Namespaces {
				if err := protocol.ValidateNamespace(name); err != nil {
					return newUsageError("--namespace: %w", err)
				}
				if slices.Contains(options.Namespaces[:index], name) {
					return newUsageError("--namespace (%q) must not be repeated", name)
				}
			}
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
			defer stop()
			if stopsOnEOF {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin()) // An error also ends the input.
					stop()
				}()
			}
			logger, flush := newServiceLogger(command.ErrOrStderr(), slog.LevelError)
			defer flush()
			options.Logger = logger
			return testserver.Run(ctx, options, func(ready testserver.Description) error { return printJSON(command.OutOrStdout(), ready) })
		},
	}
	command.Flags().StringSliceVar(&options.Namespaces, "namespace", []string{testserver.Name}, "a namespace to create; repeat the flag for several")
	command.Flags().Uint16Var(&options.ClientPort, "port", 0, "the port for clients (default: a free one)")
	command.Flags().Uint16Var(&options.HTTPPort, "http-port", 0, "the port for gRPC, HTTP and the status page (default: a free one)")
	command.Flags().BoolVar(&stopsOnEOF, "stop-on-stdin-eof", false, "stop when standard input ends, so that the server cannot outlive a parent that holds a pipe to it")
	return command
}
