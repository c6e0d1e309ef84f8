package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func newDelegationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set-duration DURATION",
		Short: "Set the duration of delegation leases",
		Long: `Set how long a partitioned region keeps serving, and so how long a takeover
waits. The duration is also the longest session TTL. It ranges from 1s to 1m.

Namespaces with the policy fast have a duration of their own, 3.5s by default,
which --policy fast sets. It never exceeds the delegation duration.`,
		Args: cobra.ExactArgs(1),
	}
	policy := command.Flags().String("policy", "", "fast, to set the duration of that policy alone")
	return newParentCommand("delegation", "Configure delegation leases", bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		return setDelegationDuration(ctx, call, *policy)
	}))
}

func setDelegationDuration(ctx context.Context, call *invocation, policyName string) error {
	policy, err := protocol.ParsePolicy(policyName)
	if err != nil || policy != meridianv1.Policy_POLICY_UNSPECIFIED && policy != meridianv1.Policy_POLICY_FAST {
		return newUsageError("--policy (%q) must be fast: the other policies share the delegation duration, which is set without --policy", policyName)
	}
	duration, err := time.ParseDuration(call.args[0])
	if err != nil || duration <= 0 {
		return newUsageError("duration (%q) must be positive and have a unit, such as 15s", call.args[0])
	}
	action := &meridianv1.AdminRequest_SetDuration{SetDuration: &meridianv1.SetDuration{DurationMs: clock.ToMilliseconds(duration), Policy: policy}}
	subject := "the delegation duration"
	if policy == meridianv1.Policy_POLICY_FAST {
		subject = "the duration of the fast policy"
	}
	return call.applyChange(ctx, &meridianv1.AdminRequest{Action: action}, subject+" is "+duration.String(), nil)
}
