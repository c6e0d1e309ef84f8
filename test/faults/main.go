// Command faults records what real clients send and receive while a cluster
// fails, and checks that history. See docs/contributing/fault-testing.md.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if newRootCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "faults", Short: "Check Meridian's promises under faults", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newWorkloadCommand(), newClockCommand(), newCheckCommand(), newHolderCommand())
	return root
}
