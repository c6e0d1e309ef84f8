package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestStatusReportsAFailingAuditLog(t *testing.T) {
	const gateway = "us-east-gateway-1"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 1})
	cli, path := c.newCLI(gateway), filepath.Join(c.Config().FindNode(gateway).DataDirectory, "audit.log")
	var volume syscall.Statfs_t
	require.NoError(t, syscall.Statfs(path, &volume))
	require.NoError(t, os.Truncate(path, int64(volume.Blocks*uint64(volume.Bsize)))) // A sparse file takes no space.
	cli.waitForWarning("audit_log_failing")
	metrics := recordBody(t, c.newAPIClient(gateway), c.getSettings(gateway).HTTPURL+"/metrics")
	waitUntil(t, func(t *assert.CollectT) { require.Contains(t, metrics.String(), "meridian_audit_log_failing 1") })

	require.NoError(t, os.Remove(path))
	cli.waitUntilHealthy()
	cli.runCommand("namespace", "create", "orders")
}
