package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/mysqltest"
	"github.com/cinderholt/meridian/internal/testutil/valkeytest"
)

func TestFencesRejectAHolderThatIsCutOff(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	example := filepath.Join(t.TempDir(), "fences")
	output, err := exec.CommandContext(c.ctx, "go", "build", "-o", example, "../../examples/fences").CombinedOutput()
	require.NoError(t, err, "%s", output)

	c.runParallelTest("HTTP", func(t *testing.T, c *testCluster) {
		checkServiceFence(t, c, "http", startHTTPEntryServer)
		c.checkFenceExample(example, "http")
	})
	c.runParallelTest("gRPC", func(t *testing.T, c *testCluster) {
		checkServiceFence(t, c, "grpc", startGRPCEntryServer)
		c.checkFenceExample(example, "grpc")
	})
	c.runParallelTest("ServiceModes", checkServiceFenceValidatesModes)
	c.runParallelTest("ServiceRestart", checkServiceFenceAcrossProcesses)
	c.runParallelTest("MySQL", func(t *testing.T, c *testCluster) {
		dataSourceName := mysqltest.StartForTest(t)
		checkMySQLFence(t, c, dataSourceName)
		c.checkFenceExample(example, "mysql", dataSourceName)
	})
	c.runParallelTest("Log", func(t *testing.T, c *testCluster) {
		store := valkeytest.StartForTest(t)
		checkLogFence(t, c, store)
		c.checkFenceExample(example, "log", "unix://"+store.Options().Addr)
	})
}

func (c *testCluster) getClientConfig() client.Config {
	config, err := c.GetClientConfig(usEast)
	require.NoError(c.t, err)
	return config
}

func (c *testCluster) checkFenceExample(binary string, arguments ...string) {
	example := c.newCLI(usEast).startBinary(binary, arguments...)
	example.requireExit(0)
	require.Regexp(c.t, `^first holder: accepted\nsuccessor: accepted\nfirst holder, late: stale fencing token`, example.stdout.String())
}
