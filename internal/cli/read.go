package cli

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "get NAMESPACE/NAME",
		Short: "Print the holders of a lock or the leader of an election",
		Long:  "Print the state of a lock from a linearizable read. The exit code is 0 for a free lock too.",
		Args:  requirePathArguments(1),
	}
	asJSON := addJSONFlag(command)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		state, err := call.Get(ctx, call.args[0])
		if err != nil {
			return fmt.Errorf("get %s: %w", call.args[0], err)
		}
		if err := printLockState(call.stdout, call.args[0], state, *asJSON); err != nil || *asJSON || state.HolderCount == 0 {
			return err
		}
		return printHolders(call.stdout, call.args[0], state)
	})
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch NAMESPACE/NAME",
		Short: "Print the state of a lock or election, and then each change",
	}
	asJSON := addJSONFlag(command)
	isPrefix := command.Flags().Bool("prefix", false, "follow every lock whose name starts with NAME, which may be empty")
	command.Args = cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, args []string) error {
		if *isPrefix {
			_, _, err := protocol.SplitPrefixPath(args[0])
			return err
		}
		return validatePaths(args[0])
	})
	return bindClient(command, noTimeout, func(ctx context.Context, call *invocation) error {
		if *isPrefix {
			return watchPrefix(ctx, call, *asJSON)
		}
		for state, err := range call.Watch(ctx, call.args[0]) {
			if err == nil {
				err = printLockState(call.stdout, call.args[0], state, *asJSON)
			}
			if err != nil {
				return fmt.Errorf("watch %s: %w", call.args[0], err)
			}
		}
		return nil
	})
}

func newValidateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "validate NAMESPACE/NAME TOKEN",
		Short: "Check that a lock is held under a fencing token",
		Long:  "Exit with 0 if the lock is held under TOKEN, and with 65 if it is not.\nThe grant must be exclusive, unless --shared or --permits gives its mode.",
	}
	var mode modeFlags
	mode.addFlags(command, "require a shared grant", "require one of `N` permits")
	command.Args = cobra.MatchAll(requirePathArguments(2), func(command *cobra.Command, _ []string) error { return mode.validateFlags(command, 1) })
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		token, err := parseToken(call.args[1])
		if err != nil {
			return err
		}
		validity, err := call.ValidateToken(ctx, call.args[0], token, mode.listOptions()...)
		if err != nil {
			return fmt.Errorf("validate token %d of %s: %w", token, call.args[0], err)
		}
		return call.printResult("valid for %s unless released", validity.Truncate(time.Millisecond))
	})
}

func parseToken(text string) (int64, error) {
	token, err := strconv.ParseInt(text, 10, 64)
	if err != nil || token <= 0 {
		return 0, newUsageError("token (%q) must be a positive decimal 64-bit integer", text)
	}
	return token, nil
}

func printLockState(output io.Writer, path string, state *client.LockState, asJSON bool) error {
	namespace, _, _ := strings.Cut(path, "/")
	lock := clusterstatus.DescribeLock(namespace, state)
	if asJSON {
		return printJSON(output, lock)
	}
	line := formatLock(lock)
	if lock.Identity != "" {
		line += fmt.Sprintf(" identity=%q for=%s", lock.Identity, formatElapsedTime(lock.HeldMs))
	}
	if lock.Stale {
		line += " stale"
	}
	_, err := fmt.Fprintln(output, line)
	return err
}

func formatLock(lock clusterstatus.Lock) string {
	return fmt.Sprintf("%s waiters=%d region=%s", formatLockHolder(lock), lock.WaiterCount, escapeText(lock.Region))
}

func formatLockHolder(lock clusterstatus.Lock) string {
	state := "free"
	if lock.Held {
		state = fmt.Sprintf("held token=%d session=%s label=%q", lock.Token, lock.SessionID, lock.Label)
		if !lock.IsExclusive() {
			state += fmt.Sprintf(" %s holders=%d", lock.FormatMode(), lock.HolderCount)
		}
	} else if lock.RetainedToken != 0 {
		state = fmt.Sprintf("retained token=%d remaining=%s", lock.RetainedToken, clock.FromMilliseconds(lock.RetainedMs))
	}
	if value := getLockValue(lock); value != "" {
		state += fmt.Sprintf(" value=%q", value)
	}
	return escapeText(lock.Path) + " " + state
}

func getLockValue(lock clusterstatus.Lock) string { return lock.Value + string(lock.ValueBase64) }
