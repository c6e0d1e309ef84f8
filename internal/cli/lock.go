package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newLockCommand() *cobra.Command {
	var holder lockHolder
	var minHoldTime time.Duration
	var mode modeFlags
	command := &cobra.Command{
		Use:   "lock [flags] NAMESPACE/NAME... -- COMMAND...",
		Short: "Run a command while holding a lock",
		Long: `Acquire a lock, run COMMAND, release the lock, and exit with COMMAND's exit code.
Several locks of one namespace are acquired all or none. COMMAND gets the fencing
token in MERIDIAN_TOKEN and the names, one per line, in MERIDIAN_LOCK.
--timeout bounds the wait for the lock, not COMMAND.

With --shared, the lock has any number of such holders, or else one exclusive holder.
With --permits N, it has at most N holders. Each gets its own slot, from 0 to N-1,
in MERIDIAN_SLOT, and N in MERIDIAN_PERMITS.

If renewals fail, COMMAND's process group gets SIGTERM a quarter of the TTL before
the lock's deadline and SIGKILL a tenth before it, and the exit code is 76.
Processes that COMMAND leaves in the background, daemons included, are killed
before the release.`,
		Example: `  meridian lock us-east/settlement -- ./settle.sh
  meridian lock --try us-east/account/1 us-east/account/2 -- ./transfer.sh
  meridian lock --try --min-hold 30s us-east/nightly-report -- ./report.sh
  meridian lock --shared us-east/account/1 -- ./audit.sh
  meridian lock --permits 4 us-east/batch-jobs -- ./job.sh`,
		Args: func(command *cobra.Command, args []string) (err error) {
			if holder.paths, err = holder.cutCommandLine(command, args); err != nil {
				return err
			}
			if len(holder.paths) == 0 || len(holder.commandLine) == 0 {
				return errors.New("expected NAMESPACE/NAME -- COMMAND")
			}
			if minHoldTime < 0 || minHoldTime > protocol.MaxMinHold {
				return fmt.Errorf("--min-hold (%s) must be from 0 to %s", minHoldTime, protocol.MaxMinHold)
			}
			return cmp.Or(mode.validateFlags(command, len(holder.paths)), validatePaths(holder.paths...))
		},
	}
	command.SetErr(timeoutWriter{os.Stderr})
	holder.addFlags(command)
	mode.addFlags(command, "share the locks with other holders that use --shared", "hold one of the lock's `N` permits")
	command.Flags().DurationVar(&minHoldTime, "min-hold", 0,
		"have the service grant the lock to nobody else for this long, even if COMMAND ends sooner")
	return bindClient(command, noTimeout, func(ctx context.Context, call *invocation) error {
		return holder.holdLocks(ctx, call, func(grant *client.Grant) error {
			err := holder.runCommand(call, grant)
			holder.releaseLocks(call, grant.Release)
			return err
		}, append(mode.listOptions(), client.WithMinHold(minHoldTime))...)
	})
}

func validatePaths(paths ...string) error {
	for _, path := range paths {
		if _, _, err := protocol.SplitPath(path); err != nil {
			return err
		}
	}
	return nil
}

// requirePathArguments accepts count arguments, of which the first is NAMESPACE/NAME.
func requirePathArguments(count int) cobra.PositionalArgs {
	return cobra.MatchAll(cobra.ExactArgs(count), func(_ *cobra.Command, args []string) error { return validatePaths(args[0]) })
}
