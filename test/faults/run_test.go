package main

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/skiptest"
	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

// cpusPerCluster suffices for five regions and their load.
const cpusPerCluster = 4

// TestMain lets the workload start the test binary as its holder process.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == holderCommandName {
		main()
		return
	}
	_ = flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/cpusPerCluster, 1))) // The command line still overrides this.
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runFaults(t, "--duration=35s", "--workers=2", "--groups=2", "--reboots=false")
}

func TestPromisesHoldUnderRebootsAndRestores(t *testing.T) {
	runFaults(t, "--duration=60s", "--workers=2", "--groups=2", "--reboots-first")
}

func TestToleratedFaultsLoseNoLock(t *testing.T) {
	if cpuCount := runtime.GOMAXPROCS(0); cpuCount < cpusPerCluster {
		skiptest.SkipUnlessCI(t, "the servers, links and holders need %d CPUs, and would overload these %d, which can end a lock", cpusPerCluster, cpuCount)
	}
	runFaults(t, "--tolerated-faults", "--duration=0", "--workers=1")
}

func runFaults(t *testing.T, flags ...string) {
	if testing.Short() {
		t.Skip("runs a five-region cluster for one to two minutes")
	}
	arguments := append([]string{"run", "--seed=1"}, flags...)
	for _, language := range drivertest.ListLanguages(t) {
		arguments = append(arguments, "--driver="+language+"="+drivertest.BuildDriver(t, language))
	}
	t.Parallel() // The builds above must not overlap those of another test.
	command := newRootCommand()
	command.SetArgs(arguments)
	require.NoError(t, command.ExecuteContext(t.Context()))
}
