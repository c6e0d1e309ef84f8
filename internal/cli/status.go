package cli

import (
	"context"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/clusterstatus"
)

// statusOutput is a report with the diagnosis of the requested lock, if any.
type statusOutput struct {
	*clusterstatus.Report
	Lock *clusterstatus.LockDiagnosis `json:"lock,omitempty"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [NAMESPACE/NAME]",
		Short: "Show ownership and health, and why a lock is not being granted",
		Long: `Show the cluster as the connected gateway sees it. This needs no quorum, so it
works in a partition. The exit code is 0 whenever a report is printed; scripts
should test "healthy" in the JSON form.`,
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, args []string) error { return validatePaths(args...) }),
	}
	asJSON := addJSONFlag(command)
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		// In a partition both the report and the lock's reads wait for timeouts.
		var observed clusterstatus.LockObservation
		var reads sync.WaitGroup
		if len(call.args) > 0 {
			reads.Go(func() { observed.Err = observeLock(ctx, call, call.args[0], &observed) })
		}
		report, err := clusterstatus.BuildReport(ctx, call)
		reads.Wait()
		if err != nil {
			return err
		}
		status := statusOutput{Report: report}
		if len(call.args) > 0 {
			status.Lock = report.DiagnoseLock(observed)
		}
		if *asJSON {
			return printJSON(call.stdout, status)
		}
		return printStatus(call.stdout, status)
	})
}

// observeLock fills observed up to the first read that fails.
func observeLock(ctx context.Context, call *invocation, path string, observed *clusterstatus.LockObservation) (err error) {
	namespace, name, _ := strings.Cut(path, "/")
	observed.Namespace = namespace
	if observed.State, err = call.Get(ctx, path); err != nil {
		return err
	}
	if observed.State.GetWaiterCount() > 0 {
		for waiter, err := range call.ListWaiters(ctx, namespace, name) {
			if err != nil {
				return err
			}
			if waiter.Name == name {
				observed.Waiters = append(observed.Waiters, waiter)
			}
		}
	}
	if observed.State.GetHeld() {
		for session, err := range call.ListSessions(ctx, namespace, observed.State.Label) {
			if err != nil || session.SessionId == observed.State.SessionId {
				observed.Holder = session
				return err
			}
		}
	}
	return nil
}
