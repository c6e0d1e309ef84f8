package knownissues

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

func TestPreviousGatewayReportsAnAbortedDeletion(t *testing.T) {
	binary := buildPreviousRelease(t)
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return isDeletionReportedCorrectly(t, binary) }), "a deleted namespace has no valid grant")
}

// isDeletionReportedCorrectly acquires a lock later and later during a deletion, until the command succeeds.
// The command line and its gateway run binary.
func isDeletionReportedCorrectly(t *testing.T, binary string) bool {
	const linkDelay = 300 * time.Millisecond
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	installBinary(t, meridianBinary, installedBinary)
	c := startCluster(t, devcluster.Options{Regions: twoRegions, SeparateGateways: 1, Binary: installedBinary})
	installBinary(t, binary, installedBinary)
	require.NoError(t, c.Restart(c.ctx, "us-east-gateway-1"))
	session, err := c.newClientOf(euCentral).NewSession()
	require.NoError(t, err)
	require.NoError(t, c.Slow(euCentral, "", wanproxy.Conditions{Delay: linkDelay}))
	for delay := linkDelay; ; delay += linkDelay {
		deletion := c.newCommand("namespace", "delete", euCentral)
		deletion.Path = binary
		require.NoError(t, deletion.Start())
		time.Sleep(delay)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		grant, err := session.Acquire(ctx, "eu-central/book")
		cancel()
		if deletion.Wait() == nil {
			return err != nil || !grant.Valid()
		} else if err == nil {
			require.NoError(t, grant.Release(c.ctx))
		}
	}
}
