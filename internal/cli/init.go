package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/server"
)

func newInitCommand() *cobra.Command {
	var flags nodeFlags
	var backupPath string
	var isReplicaOnly bool
	command := &cobra.Command{
		Use:   "init --config FILE --node NAME [--from-backup FILE | --replica-only]",
		Short: "Format the data directory of a founding member",
		Long: `Format a node's data directory. Run it once, on every member of a new group.
A node that joins or returns to an existing group needs no init: start it with an empty data directory.

To restore a cluster, run this command with --from-backup on every voter. With or without a backup, voters that
were initialized grant nothing until every group has reported to them and all earlier grants have expired.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			cfg, err := config.Load(flags.configPath)
			if err != nil {
				return err
			}
			if isReplicaOnly {
				return server.InitializeReplica(cfg, flags.node)
			}
			previous, err := describePreviousCluster(cfg, backupPath)
			if err != nil {
				return err
			}
			return server.Initialize(cfg, flags.node, previous)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&backupPath, "from-backup", "", `a file written by "meridian backup"`)
	command.Flags().BoolVar(&isReplicaOnly, "replica-only", false, "format only the node's replica, for a new or emptied group in a running cluster")
	command.MarkFlagsMutuallyExclusive("from-backup", "replica-only")
	return command
}

// describePreviousCluster returns the argument of server.Initialize. A tool that has just
// created a cluster's authority knows that it has no predecessor. An operator cannot
// carry that claim over to production, because it is accepted only under one cluster name.
func describePreviousCluster(cfg *config.Config, backupPath string) (previous *meridianv1.Directory, err error) {
	isFirstStart := os.Getenv(devcluster.FirstStartVariable) != ""
	switch {
	case isFirstStart && (cfg.Cluster != devcluster.ClusterName || backupPath != ""):
		err = fmt.Errorf("%s is only for a new cluster called %q, without --from-backup: unset it", devcluster.FirstStartVariable, devcluster.ClusterName)
	case backupPath != "":
		previous, err = backup.Read(backupPath)
	case !isFirstStart:
		previous = &meridianv1.Directory{}
	}
	return previous, err
}
