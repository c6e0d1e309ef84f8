package knownissues

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

func TestRemoteLocksSurviveASlowLinkWithoutUDP(t *testing.T) {
	const holderCount = 50
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: threeRegions, VotersPerRegion: 3, BlockDatagrams: true})
	var grants []*client.Grant
	for index := range holderCount {
		session, err := c.newClient().NewSession()
		require.NoError(t, err)
		grant, err := session.Acquire(c.ctx, "eu-central/"+strconv.Itoa(index), client.WithWaitForAvailability())
		require.NoError(t, err)
		grants = append(grants, grant)
	}
	isAnyLost := func() bool {
		return slices.ContainsFunc(grants, func(grant *client.Grant) bool { return !grant.Valid() })
	}
	require.False(t, isAnyLost())
	require.NoError(t, c.Slow(euCentral, "", wanproxy.Conditions{Delay: time.Second, LossRate: 0.03}))
	startedAt := time.Now()
	isLost := isMetWithin(3*time.Minute, isAnyLost)
	expectFailure(t, !isLost, "every lock is held after %s", time.Since(startedAt))
}
