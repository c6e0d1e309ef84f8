package knownissues

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestStatusReportsAFailingAuditLogBeforeAnAction(t *testing.T) {
	t.Parallel()
	const warningTimeout = 10 * time.Second
	isReported := passesEveryAttempt(func() bool { // A disk that stalls causes the same warning.
		c := startCluster(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 1})
		gateway, err := c.GetNode("us-east-gateway-1")
		require.NoError(t, err)
		require.NoError(t, unix.Prlimit(gateway.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		hasOutput := func(expected string, arguments ...string) func() bool {
			return func() bool {
				output, _ := c.newCommand(arguments...).CombinedOutput()
				return bytes.Contains(output, []byte(expected))
			}
		}
		hasWarning := hasOutput("audit_log_failing", "status", "--json")
		isReported := isMetWithin(warningTimeout, hasWarning)
		require.True(t, isMetWithin(stepTimeout, hasOutput("audit log", "namespace", "create", "orders")))
		require.True(t, isMetWithin(stepTimeout, hasWarning))
		return isReported
	})
	expectFailure(t, isReported, "status warns within %s", warningTimeout)
}
