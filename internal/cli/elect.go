package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/client/validityprobe"
	"github.com/cinderholt/meridian/internal/protocol"
)

const printRetryInterval = 20 * time.Millisecond

func newElectCommand() *cobra.Command {
	var holder lockHolder
	var successor string
	command := &cobra.Command{
		Use:   "elect [flags] NAMESPACE/NAME VALUE [-- COMMAND...]",
		Short: "Campaign in an election, and lead until a signal or a command ends",
		Long: `Wait to become the leader, publish VALUE, and print the term.

Without COMMAND, lead until a signal arrives. Then close stdout, which tells its
reader to stop working, resign after --stop-timeout, and exit with 0. With
COMMAND, run it as "meridian lock" does and resign when it ends. The exit code is
76 if leadership is lost.`,
		Example: "  meridian elect --label blue --successor green us-east/matcher 10.0.0.5:9000 -- ./matcher",
		Args: func(command *cobra.Command, args []string) error {
			args, err := holder.cutCommandLine(command, args)
			if err != nil {
				return err
			}
			if err := protocol.ValidateLabel(successor); err != nil {
				return fmt.Errorf("--successor: %w", err)
			}
			if holder.stopTimeout < 0 {
				return fmt.Errorf("--stop-timeout (%s) must not be negative", holder.stopTimeout)
			}
			if command.Flags().Changed("stop-timeout") && holder.stopTimeout > max(holder.ttl/2, 0) {
				return fmt.Errorf("--stop-timeout (%s) must be at most half of --ttl (%s)", holder.stopTimeout, holder.ttl)
			}
			if len(holder.commandLine) > 0 && command.Flags().Changed("stop-timeout") {
				return errors.New("--stop-timeout has no effect with a COMMAND, whose end is awaited")
			}
			return requirePathArguments(2)(command, args)
		},
	}
	command.SetErr(timeoutWriter{os.Stderr})
	holder.addFlags(command)
	command.Flags().StringVar(&successor, "successor", "", "resign to the candidate with this label, if there is one")
	command.Flags().DurationVar(&holder.stopTimeout, "stop-timeout", client.DefaultStopTimeout,
		"without COMMAND, the time that the reader of stdout needs to stop; 0 also lets a host agent release on exit")
	return bindClient(command, noTimeout, func(ctx context.Context, call *invocation) error {
		holder.paths = call.args[:1]
		if err := checkStopTimeout(ctx, call, &holder); err != nil {
			return err
		}
		return holder.holdLocks(ctx, call, func(grant *client.Grant) error {
			err := leadElection(call, &holder, grant)
			if call.abandonsSessions {
				return err
			}
			holder.releaseLocks(call, func(ctx context.Context) error {
				return resignLeadership(ctx, call, &client.Leadership{Grant: grant}, successor)
			})
			return err
		}, client.WithValue([]byte(call.args[1])))
	})
}

// checkStopTimeout rejects a stop timeout that would end each term between two renewals, as under the fast policy.
func checkStopTimeout(ctx context.Context, call *invocation, holder *lockHolder) error {
	if holder.stopTimeout <= client.DefaultStopTimeout {
		return nil
	}
	session, err := call.NewSession(client.WithTTL(holder.ttl), client.WithLabel(holder.label))
	if err != nil {
		return err
	}
	namespace, _, _ := strings.Cut(holder.paths[0], "/")
	// A measured validity lacks a round trip, and half of --ttl must still fit.
	neededValidity := 2 * holder.stopTimeout * 9 / 10
	if validity, err := validityprobe.MeasureValidity(ctx, session, namespace, neededValidity); err == nil && validity < neededValidity {
		return newUsageError("--stop-timeout (%s) must be at most half of the %s for which a grant in namespace %s is valid",
			holder.stopTimeout, validity.Round(100*time.Millisecond), namespace)
	}
	return nil // The campaign reports any error of the measurement, or waits for the end of an outage.
}

func leadElection(call *invocation, holder *lockHolder, grant *client.Grant) error {
	// No part of it may follow the deadline: the time to the next term is an allowance for clock drift, and may be near 0.
	reserve := holder.stopTimeout
	errReserve := fmt.Errorf("%s: %w: the grant has too little time left for --stop-timeout (%s)", holder.formatPaths(), client.ErrLockLost, holder.stopTimeout)
	if len(holder.commandLine) > 0 {
		if err := printTerm(grant); err != nil {
			return err
		}
		return holder.runCommand(call, grant)
	}
	if reserve > client.DefaultStopTimeout && grant.Remaining() <= reserve {
		return errReserve
	}
	// The first renewal takes a round trip, which may not fit before the reserve. Later ones overlap.
	previousRemaining := grant.Remaining()
	needsRenewal := reserve > 0 && previousRemaining < 2*client.DefaultStopTimeout
	// A reader that has not got the term does no work under it.
	for isPrinted := false; ; {
		var reserveReached, printRetry <-chan time.Time
		if !isPrinted {
			remaining := grant.Remaining()
			needsRenewal, previousRemaining = needsRenewal && remaining <= previousRemaining, remaining
			if isPrinted = !needsRenewal && remaining > reserve && !isStdoutFull(); !isPrinted {
				printRetry = time.After(printRetryInterval)
			} else if err := printTerm(grant); err != nil {
				return err
			}
		}
		if isPrinted && reserve > 0 {
			reserveReached = time.After(grant.Remaining() - reserve)
		}
		select {
		case <-printRetry:
		case <-holder.signals:
			if holder.stopTimeout > 0 && isPrinted {
				stopReader(call, grant, holder.stopTimeout)
			}
			return nil
		case <-grant.Context().Done():
			return fmt.Errorf("%s: %w", holder.formatPaths(), context.Cause(grant.Context()))
		case <-reserveReached:
			if remaining := grant.Remaining(); remaining > 0 && remaining <= reserve {
				stopReader(call, grant, holder.stopTimeout)
				return errReserve
			}
		}
	}
}

func printTerm(grant *client.Grant) error {
	if _, err := fmt.Fprintln(timeoutWriter{os.Stdout}, grant.Token()); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// stopReader ends the input of stdout's reader, and waits for stopTimeout or the end of grant.
// If only the exit of this process can end that input, it abandons the session instead.
func stopReader(call *invocation, grant *client.Grant, stopTimeout time.Duration) {
	if !closeStdout() {
		call.abandonsSessions = true
		printDiagnostic(call.stderr, "the election stays held until the session expires, because another process may keep stdout open for its reader; "+
			"start meridian elect with exec, or pass --stop-timeout 0 if no process works under the election")
		return
	}
	select {
	case <-time.After(stopTimeout):
	case <-grant.Context().Done():
	}
}

func resignLeadership(ctx context.Context, call *invocation, leadership *client.Leadership, successor string) error {
	if successor != "" && leadership.Valid() {
		err := leadership.ResignTo(ctx, successor)
		if err == nil {
			return nil
		}
		defer printDiagnostic(call.stderr, "resigning to the next candidate instead of --successor: %v", err)
	}
	return leadership.Resign(ctx)
}
