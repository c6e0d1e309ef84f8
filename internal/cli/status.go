package cli

import (
	"cmp"
	"context"
	"iter"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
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
		report, diagnosis, err := clusterstatus.BuildReportWithLock(ctx, lockSource{call}, cmp.Or(call.args...))
		if err != nil {
			return err
		}
		status := statusOutput{Report: report, Lock: diagnosis}
		if *asJSON {
			return printJSON(call.stdout, status)
		}
		return printStatus(call.stdout, status)
	})
}

// lockSource adapts an invocation to clusterstatus.LockSource.
type lockSource struct{ *invocation }

func (s lockSource) GetLock(ctx context.Context, path string) (*client.LockState, error) {
	return s.Get(ctx, path)
}

func (s lockSource) ListLocks(ctx context.Context, namespace, prefix string) iter.Seq2[*client.LockState, error] {
	return s.invocation.ListLocks(ctx, namespace, prefix)
}

func (s lockSource) ListWaiters(ctx context.Context, namespace, prefix string) iter.Seq2[*client.WaiterState, error] {
	return s.invocation.ListWaiters(ctx, namespace, prefix)
}

func (s lockSource) ListSessions(ctx context.Context, namespace, prefix string) iter.Seq2[*client.SessionState, error] {
	return s.invocation.ListSessions(ctx, namespace, prefix)
}
