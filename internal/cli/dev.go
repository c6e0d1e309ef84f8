package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/internal/devcluster"
)

const (
	devDataDirectoryFlag    = "data-dir"
	defaultDevDataDirectory = ".meridian-dev"
	// devProgressInterval is how often a slow start reports what it waits for.
	devProgressInterval = 15 * time.Second
	devExitPollInterval = time.Second
)

// devReadyMessage takes the program's name, the --data-dir argument and the page's URL.
const devReadyMessage = `ready

Status page: %[3]s

Try this in another terminal:
  eval "$(%[1]s dev env%[2]s --region us-east)"
  %[1]s lock us-east/demo -- sh -c 'echo "token $MERIDIAN_TOKEN"'
  %[1]s status
  %[1]s dev partition%[2]s us-east
  %[1]s dev heal%[2]s

Press Ctrl-C to stop the cluster.
`

func newDevCommand() *cobra.Command {
	options := devcluster.Options{SkipReadyWait: true, EditConfig: devcluster.DeclareIDsForSoleMembers}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a five-region cluster on this machine, and inject faults",
		Long: `Run five regions and two witnesses as separate processes, 80 to 250 ms apart.
Prints the line "ready" once every region serves. SIGINT or SIGTERM stops all
processes. Starting again on the same data directory continues the cluster.

The subcommands act on the cluster that is running in the data directory.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer cancel()
			// A script may close the output pipe once it has read "ready".
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			program := quoteShellWord(os.Args[0])
			if devcluster.WatchGoRunParent(ctx, cancel) {
				program = "go run ./cmd/meridian"
			}
			if err := runDevCluster(ctx, command, options, program); ctx.Err() == nil {
				return err
			}
			return nil
		},
	}
	command.PersistentFlags().StringVar(&options.DataDirectory, devDataDirectoryFlag, defaultDevDataDirectory, "directory of the cluster's certificates, configuration, logs and disks")
	command.Flags().IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, "first of 170 consecutive ports (250 with 5 replicas); 0 selects free ports")
	command.Flags().IntVar(&options.ReplicaCount, "replicas", 0, "replicas in each region, 3 or 5 (default: 3, or as the cluster was created)")
	command.Flags().IntVar(&options.GroupsPerNode, "groups", 0, "groups in each region, which share its servers (default: 1, or as the cluster was created)")
	command.Flags().IntVar(&options.VotersPerRegion, "voters", 0, "voters in each region: 1 separate one, or 3 in its replicas (default: 1, or as the cluster was created)")
	command.AddCommand(newDevEnvCommand(), newDevNodesCommand())
	command.AddCommand(newDevFaultCommands()...)
	return command
}

// runDevCluster runs the cluster until ctx ends.
func runDevCluster(ctx context.Context, command *cobra.Command, options devcluster.Options, program string) (err error) {
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	stopServing, err := cluster.ServeControl()
	if err != nil {
		return err
	}
	defer stopServing()
	pageURL, stopPage, err := cluster.ServePage(ctx)
	if err != nil {
		return err
	}
	defer stopPage()
	fmt.Fprintf(command.ErrOrStderr(), "started %d nodes in %s; waiting for every region to serve\n", len(cluster.ListNodes()), options.DataDirectory)
	if err := waitForDevCluster(ctx, cluster, command.ErrOrStderr()); err != nil {
		return err
	}
	var directoryArgument string
	if options.DataDirectory != defaultDevDataDirectory {
		directoryArgument = " --data-dir " + quoteShellWord(options.DataDirectory)
	}
	fmt.Fprintf(command.OutOrStdout(), devReadyMessage, program, directoryArgument, pageURL)
	reportNodeExits(ctx, cluster, command.ErrOrStderr())
	return nil
}

// waitForDevCluster has no timeout, because a cluster that has lost disks may
// need an operator's commands before it is ready.
func waitForDevCluster(ctx context.Context, cluster *devcluster.Cluster, output io.Writer) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, devProgressInterval)
		err := cluster.WaitUntilReady(attemptCtx)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		if err := cluster.CheckProcesses(); err != nil {
			return err
		}
		fmt.Fprintln(output, "still waiting:", err)
	}
}

// reportNodeExits reports each unrequested exit of a node until ctx ends.
func reportNodeExits(ctx context.Context, cluster *devcluster.Cluster, output io.Writer) {
	previousStates := map[string]devcluster.State{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(devExitPollInterval):
		}
		for _, node := range cluster.ListNodes() {
			if node.State == devcluster.StateExited && previousStates[node.Name] != node.State {
				fmt.Fprintf(output, "node %s exited; its log is %s\n", node.Name, node.LogPath)
			}
			previousStates[node.Name] = node.State
		}
	}
}

func sendDevCommand(command *cobra.Command, request devcluster.Command) (devcluster.Result, error) {
	return devcluster.SendCommand(command.Context(), command.Flag(devDataDirectoryFlag).Value.String(), request)
}
