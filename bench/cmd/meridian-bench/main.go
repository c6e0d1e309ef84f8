// Command meridian-bench generates checked load, and compares Meridian with etcd
// and ZooKeeper.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/bench/internal/gcpacing"
)

// paceCollections makes the generator's collections rare. Each stalls thousands of
// clients that would be separate processes in production, and counts as latency.
// GOGC is not used, because the servers would inherit it.
func paceCollections() {
	var machine syscall.Sysinfo_t
	_ = syscall.Sysinfo(&machine) // After a failure, MinPercent applies.
	gcpacing.Policy{MinPercent: 400, Interval: 2 * time.Minute, MaxGarbageSize: machine.Totalram * uint64(machine.Unit) / 16}.Start()
}

func main() {
	paceCollections()
	root := &cobra.Command{Use: "meridian-bench", Short: "Load generator and benchmarks for Meridian", SilenceUsage: true}
	root.AddCommand(newLoadCommand(), newReportCommand(), newFloorCommand(), newCompareCommand(), newScenarioCommand(), newPathsCommand(), newHoldCommand(), newElectCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
