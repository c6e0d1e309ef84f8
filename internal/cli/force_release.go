package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newForceReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-release NAMESPACE/NAME",
		Short: "Revoke the session that holds a lock, and wait until the grant has ended",
		Long: `Stop the renewals of the holder's session. The lock is released once the holder's
deadline has passed, so there are never two holders. The session loses all of its
locks in the namespace.

If the grant has already ended and only its minimum hold remains, end that hold.`,
		Args: requirePathArguments(1),
	}
	tokenText := command.Flags().String("token", "", "act only if the lock is held under this token")
	return bindClient(command, operationTimeout, func(ctx context.Context, call *invocation) (err error) {
		var token int64
		if command.Flags().Changed("token") {
			if token, err = parseToken(*tokenText); err != nil {
				return err
			}
		}
		path := call.args[0]
		revoked, err := call.ForceRelease(ctx, path, token)
		if err != nil {
			return fmt.Errorf("force the release of %s: %w", path, err)
		}
		if !revoked.GetHeld() {
			return call.printResult("the minimum hold of %s under token %d has ended", path, revoked.GetRetainedToken())
		}
		grant := fmt.Sprintf("the grant of %s to %q under token %d", path, revoked.GetLabel(), revoked.GetToken())
		err = call.waitUntilDone(ctx, func() (string, error) {
			if state, err := call.Get(ctx, path); !state.GetHeld() || state.Token != revoked.GetToken() {
				return "", err
			}
			return grant + " to expire", nil
		})
		if err != nil {
			return err
		}
		return call.printResult("%s has ended", grant)
	})
}
