package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/typescripttest"
)

// TestMain lets the workload start the test binary as its holder process.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == holderCommandName {
		main()
		return
	}
	m.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a five-region cluster for about a minute")
	}
	var driverPath string
	t.Run("build the TypeScript client", func(t *testing.T) { driverPath = typescripttest.BuildDriver(t) })
	command := newRootCommand()
	// Reboots in both tiers can stop a namespace for 80 s.
	command.SetArgs([]string{"run", "--seed=1", "--duration=35s", "--workers=2", "--groups=2", "--reboots=false", "--typescript-driver=" + driverPath})
	require.NoError(t, command.ExecuteContext(t.Context()))
}
