package knownissues

import (
	"fmt"
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/test/conformance/drivertest"
)

// startProgram runs a client of usEast until the test ends, and returns its output.
func (c *testCluster) startProgram(program string, arguments ...string) io.Reader {
	command := exec.CommandContext(c.ctx, program, arguments...)
	command.Env, command.Stderr = c.newCommand().Env, c.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	return output
}

// This test is not parallel, so that its threads starve no other cluster.
func TestJavaReportsAMassLossOnTime(t *testing.T) {
	const maxDelayMilliseconds = 100
	drivertest.BuildDriver(t, "java")
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	output := c.startProgram("java", "-cp", "../../clients/java/target/*:../../clients/java/target/dependency/*", "testdata/MassLoss.java")
	_, err := fmt.Fscanf(output, "held\n")
	require.NoError(t, err)

	require.NoError(t, c.Kill(usEast))
	var delayMilliseconds int
	_, err = fmt.Fscanln(output, &delayMilliseconds)
	require.NoError(t, err)
	expectFailure(t, delayMilliseconds <= maxDelayMilliseconds, "the delay of the last notice (%d ms) is at most %d ms", delayMilliseconds, maxDelayMilliseconds)
}
