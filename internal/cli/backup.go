package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/backup"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the namespaces, their owners and their epochs",
		Long: `Replace FILE atomically with a linearizable copy of the directory, for
"meridian init --from-backup". Locks and sessions are not saved. The identity
needs the read right on "*".`,
		Args: cobra.ExactArgs(1),
	}
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		// A gateway omits the namespaces that an identity may not read. In practice
		// only a rule for "*" covers the namespace ".", which need not exist.
		if _, err := call.Get(ctx, "./probe"); errors.Is(err, client.ErrPermissionDenied) {
			return fmt.Errorf(`%w: a complete backup needs the read right on "*"`, client.ErrPermissionDenied)
		}
		current, err := readDirectory(ctx, call)
		if err != nil {
			return err
		}
		if err := backup.Write(call.args[0], current); err != nil {
			return err
		}
		return call.printResult("saved the directory at index %d to %s", current.GetIndex(), call.args[0])
	})
}
