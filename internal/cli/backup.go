package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/client/adminpages"
	"github.com/cinderholt/meridian/internal/directory"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the namespaces, their owners and their token ranges",
		Long: `Replace FILE atomically with a current copy of the directory, for
"meridian init --from-backup". Locks and sessions are not saved. The identity
needs the read right on "*".`,
		Args: cobra.ExactArgs(1),
	}
	return bindClient(command, requestTimeout, func(ctx context.Context, call *invocation) error {
		response, err := adminpages.ReadDirectory(ctx, call.Client.Admin, &meridianv1.GetDirectory{Complete: true, ReaderVersion: directory.LatestVersion})
		if errors.Is(err, client.ErrInvalidArgument) { // A gateway of an earlier release rejects that field.
			response, err = adminpages.ReadDirectory(ctx, call.Client.Admin, &meridianv1.GetDirectory{Complete: true})
		}
		if err != nil {
			return err
		}
		current := response.GetDirectory()
		if err := backup.Write(call.args[0], response.GetCluster(), current, response.GetPeerAddresses()...); err != nil {
			return err
		}
		return call.printResult("saved the directory at index %d to %s", current.GetIndex(), call.args[0])
	})
}
