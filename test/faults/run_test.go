package main

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

// cpusPerCluster suffices for five regions and their load.
const cpusPerCluster = 4

// usesFiveRegions is false where they would overload the CPUs, which can end a lock. It is always true in CI.
func usesFiveRegions() bool {
	return runtime.GOMAXPROCS(0) >= cpusPerCluster || os.Getenv("CI") == "true"
}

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
	flags := []string{"--tolerated-faults", "--duration=0", "--workers=1"}
	if !usesFiveRegions() {
		flags = append(flags, "--regions=3")
	}
	runFaults(t, flags...)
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
