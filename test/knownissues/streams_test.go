package knownissues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestSlowStreamReaderGetsNoFormerHolderAsCurrent(t *testing.T) {
	t.Parallel()
	const path = "us-east/matcher"
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	service, _ := c.openHTTPSession()
	states, err := service.Watch(c.ctx, &meridianv1.WatchRequest{Lock: path})
	require.NoError(t, err)
	defer states.Close()
	require.True(t, states.Receive(), states.Err())
	grant := c.acquireLock(path)
	time.Sleep(5 * time.Second) // The gateway sends the state even on a busy machine.
	require.NoError(t, grant.Release(c.ctx))

	time.Sleep(10 * time.Second)
	next := c.acquireLock(path)
	hasFormerHolder := false
	for states.Msg().Token != next.Token() {
		require.True(t, states.Receive(), states.Err())
		hasFormerHolder = hasFormerHolder || states.Msg().Token == grant.Token() && !states.Msg().Stale
	}
	expectFailure(t, !hasFormerHolder, "a state that is 10 s old is skipped or stale")
}
