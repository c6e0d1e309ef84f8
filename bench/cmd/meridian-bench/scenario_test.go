package main

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// TestMain lets a scenario start the test executable as its workers.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "load" {
		main()
		return
	}
	m.Run()
}

func runScenarioCommand(t *testing.T, arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	command := newScenarioCommand()
	command.SilenceUsage = true
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(t.Output())
	err := command.ExecuteContext(t.Context())
	return output.Bytes(), err
}

func TestScenarioRejectsBadArguments(t *testing.T) {
	_, err := runScenarioCommand(t, "peek", "--scale=0")
	require.ErrorContains(t, err, `unknown scenario "peek"`)
	require.ErrorContains(t, err, "scale (0) must be")
}

func TestMassExpiryScenarioRegrantsLocks(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Chdir("../../..") // Only the root module requires the dependencies of the server.
	binary, err := devcluster.BuildBinary(t.Context(), t.TempDir())
	require.NoError(t, err)
	output, err := runScenarioCommand(t, "mass-expiry-large-holder", "--scale=0.001", "--json", "--verbose", "--meridian-binary", binary, "--data-dir", t.TempDir())
	require.NoError(t, err, "%s", output)

	var outcome harness.Outcome
	require.NoError(t, json.Unmarshal(output, &outcome))
	require.Contains(t, outcome.Measurements, harness.Measurement{Name: "safety violations", Target: "0"})
	// On a slow machine, an election can postpone the regrants beyond the run.
	latencies := outcome.Load.CohortLatencies
	require.EqualValues(t, 100, latencies[cohort.LockRegrantDelay].Count+latencies[cohort.ElectionRegrantDelay].Count+outcome.Load.CohortCounts[cohort.MissingRegrants])
}
