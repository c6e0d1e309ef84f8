package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
)

// Defaults of --timeout.
const (
	noTimeout = 0
	// requestTimeout exceeds the time after which a gateway names the unreachable party.
	requestTimeout = 20 * time.Second
	// operationTimeout is for commands that wait for the cluster to finish a change.
	operationTimeout = 5 * time.Minute
)

const (
	endpointsVariable       = "MERIDIAN_ENDPOINTS"
	waitForAvailabilityFlag = "wait-for-availability"
)

var connectionFlags = []struct{ name, variable, usage string }{
	{"endpoints", endpointsVariable, "comma-separated gateways as host:port, or a host agent as unix:PATH"},
	{"ca-file", "MERIDIAN_CA_FILE", "certificate of the cluster's authority"},
	{"cert-file", "MERIDIAN_CERT_FILE", "client certificate"},
	{"key-file", "MERIDIAN_KEY_FILE", "private key of the client certificate"},
}

// invocation is one run of a command that is connected to a cluster.
type invocation struct {
	*client.Client
	args           []string
	stdout, stderr io.Writer
	// abandonsSessions leaves the client's locks to expire, because their work may not have stopped.
	abandonsSessions bool
}

// bindClient gives command the connection flags and --timeout, and makes it
// connect and call run. It returns command.
func bindClient(command *cobra.Command, defaultTimeout time.Duration, run func(context.Context, *invocation) error) *cobra.Command {
	addConnectionFlags(command)
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait, such as 30s; 0 waits without limit")
	command.RunE = func(command *cobra.Command, args []string) error {
		if *timeout < 0 {
			return newUsageError("--timeout (%s) must not be negative", *timeout)
		}
		ctx := command.Context()
		if *timeout != noTimeout {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		connected, err := connectClient(ctx, command)
		if err != nil {
			return err
		}
		call := &invocation{Client: connected, args: args, stdout: command.OutOrStdout(), stderr: command.ErrOrStderr()}
		defer func() {
			if !call.abandonsSessions {
				connected.Close()
			}
		}()
		err = run(ctx, call)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("timed out after %s: %w", *timeout, err)
		}
		return err
	}
	return command
}

func addConnectionFlags(command *cobra.Command) {
	for _, flag := range connectionFlags {
		command.Flags().String(flag.name, "", fmt.Sprintf("%s (default $%s)", flag.usage, flag.variable))
	}
}

// loadClientConfig first copies the connection flags to the environment, so that a
// supervised command addresses the same cluster.
func loadClientConfig(command *cobra.Command) (client.Config, error) {
	if given := command.Flag("endpoints"); given.Value.String() != "" && strings.Trim(given.Value.String(), ", \t\r\n") == "" {
		return client.Config{}, newUsageError("--endpoints (%.80q) must list at least one gateway as host:port", given.Value)
	}
	for _, flag := range connectionFlags {
		if given := command.Flag(flag.name); given.Changed {
			if err := os.Setenv(flag.variable, given.Value.String()); err != nil {
				return client.Config{}, err
			}
		}
	}
	if os.Getenv(endpointsVariable) == "" {
		return client.Config{}, newUsageError(`no cluster is selected: pass --endpoints or set %s
For a local cluster, start "meridian dev" and run:
  eval "$(meridian dev env --region us-east)"`, endpointsVariable)
	}
	config, err := client.ConfigFromEnvironment()
	if err != nil {
		return client.Config{}, &exitError{exitUsage, err}
	}
	return config, nil
}

func connectClient(ctx context.Context, command *cobra.Command) (*client.Client, error) {
	config, err := loadClientConfig(command)
	if err != nil {
		return nil, err
	}
	connected, err := client.Connect(ctx, config)
	// A command without the flag does not wait.
	if shouldWait, _ := command.Flags().GetBool(waitForAvailabilityFlag); shouldWait && errors.Is(err, client.ErrUnavailable) {
		printDiagnostic(command.ErrOrStderr(), "waiting for a gateway: %v", err)
		connected, err = client.Connect(ctx, config, client.WithWaitForAvailability())
	}
	// A socket's deadline can pass before ctx ends.
	if deadline, hasDeadline := ctx.Deadline(); errors.Is(err, client.ErrUnavailable) && hasDeadline && !time.Now().Before(deadline) {
		return nil, &exitError{exitTimeout, fmt.Errorf("timed out: %w", err)}
	}
	if errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrResourceExhausted) {
		return nil, &exitError{exitUnavailable, fmt.Errorf(
			"%w\nCheck that the cluster is running, and that --endpoints, --ca-file, --cert-file and --key-file (or MERIDIAN_*) belong to it", err)}
	}
	return connected, err
}
