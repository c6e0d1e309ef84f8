package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestStatusReportsAFailingAuditLogBeforeAnAction(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 1})
	gateway, err := c.GetNode("us-east-gateway-1")
	require.NoError(t, err)
	cli := c.newCLI(usEast)
	require.NotContains(t, cli.listWarningCodes(), "audit_log_failing")
	require.NoError(t, unix.Prlimit(gateway.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	cli.waitForWarning("audit_log_failing")
}
