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
	grants := make([]*client.Grant, holderCount)
	isInvalid := func(grant *client.Grant) bool { return grant == nil || !grant.Valid() }
	isAnyLost := func() bool { return slices.ContainsFunc(grants, isInvalid) }
	for isAnyLost() { // On a busy machine, a lock can be lost before the fault.
		index := slices.IndexFunc(grants, isInvalid)
		session, err := c.newClient().NewSession()
		require.NoError(t, err)
		grants[index], err = session.Acquire(c.ctx, "eu-central/"+strconv.Itoa(index), client.WithWaitForAvailability())
		require.NoError(t, err)
	}
	require.NoError(t, c.Slow(euCentral, "", wanproxy.Conditions{Delay: time.Second, LossRate: 0.03}))
	startedAt := time.Now()
	isLost := isMetWithin(3*time.Minute, isAnyLost)
	expectFailure(t, !isLost, "every lock is held after %s", time.Since(startedAt))
}
