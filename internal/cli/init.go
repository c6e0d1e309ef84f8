package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/server"
)

// restoreFlags describe the cluster that init replaces.
type restoreFlags struct {
	backupPath     string
	destroyedNodes []string
	tokenFloor     int64
	isFirstCluster bool
}

func newInitCommand() *cobra.Command {
	var flags nodeFlags
	var restore restoreFlags
	var isReplicaOnly bool
	command := &cobra.Command{
		Use:   "init --config FILE --node NAME [--first-cluster | --from-backup FILE | --replica-only]",
		Short: "Format the data directory of a founding member",
		Long: `Format a node's data directory. Run it once, on every member of a new group.
A node that joins or returns to an existing group needs no init: start it with an empty data directory.

Pass --first-cluster on every node if no cluster of this name has ever run. It then grants locks as soon as
every member has started. The command fails if this node has an earlier cluster, or a running node reports one.

To restore a cluster, run this command with --from-backup on every voter. Without --first-cluster, voters that
were initialized grant nothing until every group has reported to them and all earlier grants have expired.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, err := config.Load(flags.configPath)
			if err != nil {
				return err
			}
			if isReplicaOnly {
				return server.InitializeReplica(cfg, flags.node)
			}
			previous, err := restore.describePreviousCluster(command.Context(), cfg, command.Flags().Changed, command.ErrOrStderr())
			if err != nil {
				return err
			}
			if restore.backupPath == "" {
				if err := cfg.ValidateNamespaceReferences(); err != nil {
					return fmt.Errorf("invalid configuration: %w", err)
				}
			}
			if restore.isFirstCluster && cfg.FindNode(flags.node) != nil { // Initialize rejects an unknown node.
				if err := checkGroupSizes(cfg); err != nil {
					return fmt.Errorf("invalid configuration: %w", err)
				}
				if err := server.CheckFirstCluster(command.Context(), cfg, flags.node); err != nil {
					return fmt.Errorf(`nothing was initialized: %w
To join a running cluster, start this node without init. To replace a cluster, omit --first-cluster on every node`, err)
				}
			}
			return server.Initialize(cfg, flags.node, previous, command.Flags().Changed("token-floor"))
		},
	}
	flags.register(command)
	command.Flags().StringVar(&restore.backupPath, "from-backup", "", `a file written by "meridian backup", or a directory of its parts in name order`)
	command.Flags().StringSliceVar(&restore.destroyedNodes, "destroyed", nil,
		"members in the backup that the configuration omits, and that can never run again with their data, as NODE or NODE=HOST:PORT")
	command.Flags().BoolVar(&restore.isFirstCluster, "first-cluster", false,
		"state that no cluster of this name has ever run, so that no earlier grant is awaited; pass it on every node")
	command.Flags().Int64Var(&restore.tokenFloor, "token-floor", 0, "issue only tokens above this value; it must be equal on every voter")
	command.Flags().BoolVar(&isReplicaOnly, "replica-only", false, "format only the node's replica, for a new or emptied group in a running cluster")
	command.MarkFlagsMutuallyExclusive("from-backup", "replica-only")
	command.MarkFlagsMutuallyExclusive("token-floor", "replica-only")
	for _, name := range []string{"from-backup", "token-floor", "replica-only"} {
		command.MarkFlagsMutuallyExclusive("first-cluster", name)
	}
	return command
}

// describePreviousCluster returns the argument of server.Initialize. devcluster.FirstStartVariable stands for
// --first-cluster without its checks, so it is accepted only under one cluster name.
func (f *restoreFlags) describePreviousCluster(
	ctx context.Context, cfg *config.Config, isFlagSet func(name string) bool, diagnostics io.Writer,
) (*meridianv1.Directory, error) {
	isFirstStart, hasTokenFloor := os.Getenv(devcluster.FirstStartVariable) != "", isFlagSet("token-floor")
	switch {
	case isFlagSet("from-backup") && f.backupPath == "":
		return nil, newUsageError("--from-backup must name a file; omit the flag to initialize without a backup")
	case len(f.destroyedNodes) > 0 && f.backupPath == "":
		return nil, newUsageError("--destroyed requires --from-backup")
	case f.tokenFloor < 0 || f.tokenFloor > delegation.MaxTokenFloor:
		return nil, newUsageError("--token-floor (%d) must be from 0 to %d", f.tokenFloor, int64(delegation.MaxTokenFloor))
	case isFirstStart && (cfg.Cluster != devcluster.ClusterName || f.backupPath != "" || hasTokenFloor):
		return nil, fmt.Errorf("%s is only for a new cluster called %q, without --from-backup or --token-floor: unset it", devcluster.FirstStartVariable, devcluster.ClusterName)
	case isFirstStart, f.isFirstCluster:
		return nil, nil //nolint:nilnil // A nil directory means that there is no predecessor.
	}
	previous, err := f.readBackup(ctx, cfg, hasTokenFloor, diagnostics)
	if err != nil {
		return nil, err
	}
	if generation := max(cfg.Generation, previous.Generation); generation > delegation.MaxWallClockGeneration && !hasTokenFloor {
		return nil, fmt.Errorf(`generation (%d) exceeds %d, so the wall clock cannot raise the tokens above those of an earlier cluster
Add --token-floor with a value that no earlier token exceeds, or with 0 if there was no earlier cluster`, generation, delegation.MaxWallClockGeneration)
	}
	previous.TokenLimit = max(previous.TokenLimit, f.tokenFloor)
	return previous, nil
}

// readBackup returns an empty directory if there is no backup.
func (f *restoreFlags) readBackup(ctx context.Context, cfg *config.Config, hasTokenFloor bool, diagnostics io.Writer) (*meridianv1.Directory, error) {
	if f.backupPath == "" {
		return &meridianv1.Directory{}, nil
	}
	content, err := backup.ReadContent(f.backupPath, cfg.Cluster)
	if err != nil {
		return nil, err
	}
	if content.LacksSettings() {
		printDiagnostic(diagnostics, "the command line of release 0.6.0 wrote this backup, and omitted the maximum TTLs, the history settings and the fast lease's duration; set them again after the restore")
	}
	saved, createdAt := content.Directory, content.CreatedAt
	// During a recovery, the next ranges start at its floor.
	bound := &meridianv1.Directory{Generation: saved.Generation, TokenLimit: max(saved.TokenLimit, saved.Recovery.GetTokenFloor())}
	if !hasTokenFloor && (&delegation.State{Directory: bound}).AreTokensAheadOfClock(createdAt.UnixNano()) {
		return nil, fmt.Errorf(`the backup's token limit (%d) was ahead of the wall clock at created_at (%s), so tokens that were issued later may exceed both
Add --token-floor with a value that no earlier token exceeds`, bound.TokenLimit, createdAt.Format(time.RFC3339))
	}
	destroyedNodes := parseDestroyedNodes(f.destroyedNodes, content.PeerAddresses)
	if err := checkOmittedMembers(cfg, saved, destroyedNodes); err != nil {
		return nil, err
	}
	return saved, checkNodesAreSilent(ctx, cfg, destroyedNodes)
}
