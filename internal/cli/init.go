package cli

import (
	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/server"
)

func newInitCommand() *cobra.Command {
	var flags nodeFlags
	var backupPath string
	command := &cobra.Command{
		Use:   "init --config FILE --node NAME [--from-backup FILE]",
		Short: "Format the data directory of a founding member",
		Long: `Format a node's data directory. Run it once, on every member of a new group.
Never run it on a node that joins or returns to an existing group: start that node with an empty data directory.

To restore a cluster, stop all of its old nodes, raise "generation" in the configuration file above every value
that it has had, and run this command with --from-backup on every node.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cfg, err := config.Load(flags.configPath)
			if err != nil {
				return err
			}
			var restored *meridianv1.Directory
			if backupPath != "" {
				if restored, err = backup.Read(backupPath); err != nil {
					return err
				}
			}
			return server.Initialize(cfg, flags.node, restored)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&backupPath, "from-backup", "", `a file written by "meridian backup"`)
	return command
}
