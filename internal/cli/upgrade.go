package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
)

func newUpgradeCommand() *cobra.Command {
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Raise the stored formats, after which no node can return to the previous release",
		Long: `Raise the stored formats, which turns on the new release's features. No node can return
to the previous release after that. It is rejected until every node runs the new one.

Only servers that run with MERIDIAN_UPGRADE=manual wait for this command. It can be repeated.`,
		Args: cobra.NoArgs,
	}
	return newParentCommand("upgrade", "Control a rolling upgrade", bindClient(finish, operationTimeout, finishUpgrade))
}

func finishUpgrade(ctx context.Context, call *invocation) error {
	var finisher clusterstatus.UpgradeFinisher
	if err := call.waitUntilDone(ctx, func() (string, error) { return finisher.AdvanceUpgrade(ctx, call) }); err != nil {
		return err
	}
	return call.printResult("the upgrade is finished")
}
