// Command meridian-bench generates checked load, and compares Meridian with etcd
// and ZooKeeper.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// defaultGCPercent makes the generator's collections, which count as latency, rare.
// It is not set through GOGC, which the servers would inherit.
const defaultGCPercent = 400

func main() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(defaultGCPercent)
	}
	root := &cobra.Command{Use: "meridian-bench", Short: "Load generator and benchmarks for Meridian", SilenceUsage: true}
	root.AddCommand(newLoadCommand(), newReportCommand(), newFloorCommand(), newCompareCommand(), newScenarioCommand(), newPathsCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
