package knownissues

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
	"github.com/cinderholt/meridian/internal/directory"
)

func TestPreviousGatewayRenewsNoClosedSessionAfterAMove(t *testing.T) {
	binary := buildPreviousRelease(t)
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool { return !isClosedSessionRenewed(t, binary) }), "a closed session gets no validity")
}

// isClosedSessionRenewed cuts a move's source off before it learns of the transfer, and closes a session at the next owner.
func isClosedSessionRenewed(t *testing.T, gatewayBinary string) bool {
	installedBinary := filepath.Join(t.TempDir(), "meridian")
	installBinary(t, meridianBinary, installedBinary)
	c := startCluster(t, devcluster.Options{Regions: twoRegions, SeparateGateways: 1, Binary: installedBinary})
	installBinary(t, gatewayBinary, installedBinary)
	require.NoError(t, c.Restart(c.ctx, "us-east-gateway-1"))
	require.NoError(t, c.Terminate("us-east-voter")) // The global leader is then in euCentral.
	require.NoError(t, c.Slow(usEast, "", wanproxy.Conditions{Delay: 500 * time.Millisecond}))
	c.acquireLock("us-east/book")
	operator, err := c.Connect(c.ctx, euCentral)
	require.NoError(t, err)
	defer operator.Close()
	source, session := c.openHTTPSession()

	move := &meridianv1.AdminRequest_MoveNamespace{MoveNamespace: &meridianv1.MoveNamespace{Name: usEast, Region: euCentral}}
	require.True(t, isMetWithin(stepTimeout, func() bool {
		_, err := operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: move})
		return err == nil
	}))
	isMoved := isMetWithin(10*time.Second, func() bool {
		response, err := operator.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_GetDirectory{GetDirectory: &meridianv1.GetDirectory{}}})
		return err == nil && directory.FindNamespace(response.Directory, usEast).Group == euCentral
	})
	if !isMoved {
		return false
	}
	require.NoError(t, c.Partition(usEast))
	_, closeErr := c.newHTTPService(euCentral).CloseSession(c.ctx, &meridianv1.CloseSessionRequest{Session: session})
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	response, err := source.RenewSessions(ctx, &meridianv1.RenewSessionsRequest{Sessions: []string{session}})
	return closeErr == nil && err == nil && response.Renewals[0].ValidityMs > 0
}
