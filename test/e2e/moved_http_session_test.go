package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/api/meridian/v1/meridianv1connect"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

func (c *testCluster) newHTTPService(target string) meridianv1connect.LockServiceClient {
	return meridianv1connect.NewLockServiceClient(c.newAPIClient(target), c.getSettings(target).HTTPURL, connect.WithProtoJSON())
}

// The move's source is cut off before it learns of the transfer.
func TestPreviousGatewayRenewsNoClosedSessionAfterAMove(t *testing.T) {
	previousBinary := clustertest.BuildRelease(t, clustertest.PreviousRelease) // Before t.Parallel, so that the build starves no cluster.
	regions, installedBinary := []string{usEast, euCentral}, filepath.Join(t.TempDir(), "meridian")
	reserveNodes(t, len(regions))
	require.NoError(t, os.Symlink(meridianBinary, installedBinary))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: installedBinary, DataDirectory: createDataDirectory(t), Regions: regions, SeparateGateways: 1})
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	c := bindCluster(t, cluster)
	require.NoError(t, os.Remove(installedBinary))
	require.NoError(t, os.Symlink(previousBinary, installedBinary))
	require.NoError(t, c.Restart(c.ctx, "us-east-gateway-1"))
	require.NoError(t, c.Terminate("us-east-voter")) // The global leader is then in euCentral.
	require.NoError(t, c.Slow(usEast, "", wanproxy.Conditions{Delay: 500 * time.Millisecond}))
	operator, source, destination := c.newClient(euCentral), c.newHTTPService(usEast), c.newHTTPService(euCentral)

	var opened *meridianv1.OpenSessionResponse
	waitUntil(t, func(t *assert.CollectT) {
		opened, err = source.OpenSession(c.ctx, &meridianv1.OpenSessionRequest{Namespace: usEast, TtlMs: uint32(c.Config().Timing.DelegationDuration.Milliseconds())})
		require.NoError(t, err)
	})
	move := &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: usEast, Region: euCentral}}
	waitUntil(t, func(t *assert.CollectT) {
		response, err := operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		require.NoError(t, err)
		namespace := directory.FindNamespace(response.Directory, usEast)
		if namespace.Group != euCentral && namespace.Move == nil {
			_, err = operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: move})
			require.NoError(t, err)
		}
		require.Equal(t, euCentral, namespace.Group)
	})
	require.NoError(t, c.Partition(usEast))
	waitUntil(t, func(t *assert.CollectT) {
		_, err := destination.CloseSession(c.ctx, &meridianv1.CloseSessionRequest{Session: opened.Session})
		require.NoError(t, err)
	})

	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	if response, err := source.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{opened.Session}}); err == nil {
		require.Zero(t, response.Renewals[0].ValidityMs)
	} else {
		require.Contains(t, []connect.Code{connect.CodeDeadlineExceeded, connect.CodeUnavailable}, connect.CodeOf(err), err)
	}
}
