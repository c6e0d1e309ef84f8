package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestAuditWarningLastsUntilAWriteSucceeds(t *testing.T) {
	const gateway, maxFileSize, unavailableExitCode = "us-east-gateway-1", 512 << 10, 69
	c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 1})
	cli, pid := c.newCLI(gateway), c.getNode(gateway).PID
	require.NoError(t, os.WriteFile(filepath.Join(c.Config().FindNode(gateway).DataDirectory, "audit.log"), append(make([]byte, maxFileSize), '\n'), 0o600))
	var original unix.Rlimit
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &original))
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: original.Max}, nil))
	cli.runFailingCommand(unavailableExitCode, "namespace", "create", "orders")
	time.Sleep(3 * time.Second) // The gateway checks its file each second.
	cli.waitForWarning("audit_log_failing")

	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &original, nil))
	cli.waitUntilHealthy()
}
