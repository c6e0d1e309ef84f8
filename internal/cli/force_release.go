package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
)

func newForceReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-release NAMESPACE/NAME",
		Short: "Revoke the session that holds a lock, and wait until the grant has ended",
		Long: `Stop the renewals of the holder's session. The lock is released once the holder's
deadline has passed, so there are never two holders. The session loses all of its
locks in the namespace. Of several holders, --token names one.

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
		if !revoked.GetHeld() && revoked.GetRetainedToken() == 0 {
			return call.printResult("the grant of %s under token %d has ended", path, revoked.GetToken())
		}
		if !revoked.GetHeld() {
			return call.printResult("the minimum hold of %s under token %d has ended", path, revoked.GetRetainedToken())
		}
		grant := fmt.Sprintf("the grant of %s to %q under token %d", path, revoked.GetLabel(), revoked.GetToken())
		err = call.waitUntilDone(ctx, func() (string, error) {
			if isHeld, err := checkStillHeld(ctx, call, path, revoked); !isHeld {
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

// checkStillHeld reports whether the holder that revoked describes still has its grant of path.
func checkStillHeld(ctx context.Context, call *invocation, path string, revoked *client.LockState) (bool, error) {
	if revoked.HolderCount == 0 {
		state, err := call.Get(ctx, path)
		return state.GetHeld() && state.Token == revoked.Token, err
	}
	// A read describes only the oldest of many holders.
	mode := modeFlags{revoked.Shared, int(revoked.Permits)}
	_, err := call.ValidateToken(ctx, path, revoked.Token, mode.listOptions()...)
	if errors.Is(err, client.ErrNotHeld) {
		return false, nil
	}
	return err == nil, err
}
