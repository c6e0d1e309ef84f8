package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func newDelegationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-duration DURATION",
		Short: "Set the duration of delegation leases",
		Long: `Set how long a partitioned region keeps serving, and so how long a takeover
waits. The duration is also the longest session TTL. It ranges from 1s to 1m.`,
		Args: cobra.ExactArgs(1),
	}
	return newParentCommand("delegation", "Configure delegation leases", bindClient(command, requestTimeout, setDelegationDuration))
}

func setDelegationDuration(ctx context.Context, call *invocation) error {
	duration, err := time.ParseDuration(call.args[0])
	if err != nil || duration <= 0 {
		return newUsageError("duration (%q) must be positive and have a unit, such as 15s", call.args[0])
	}
	action := &meridianv1.AdminRequest_SetDuration{SetDuration: &meridianv1.SetDuration{DurationMs: clock.ToMilliseconds(duration)}}
	return call.applyChange(ctx, &meridianv1.AdminRequest{Action: action}, "the delegation duration is "+duration.String(), nil)
}
