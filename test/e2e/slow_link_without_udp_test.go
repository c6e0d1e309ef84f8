package e2e

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// The losses are random, and enough of them end a lock under any design. So the test does not run by default.
var slowLinkDuration = flag.Duration("slow-link-duration", 0, "the duration of TestRemoteLocksSurviveASlowLinkWithoutUDP, such as 3m")

func TestRemoteLocksSurviveASlowLinkWithoutUDP(t *testing.T) {
	const holderCount = 50
	if *slowLinkDuration == 0 {
		t.Skip("-slow-link-duration is 0")
	}
	c := startReservedCluster(t, devcluster.Options{Regions: threeRegions, VotersPerRegion: 3, BlockDatagrams: true})
	grants := make([]*client.Grant, holderCount)
	for index := range grants {
		session, err := c.newClient(usEast).NewSession()
		require.NoError(t, err)
		grants[index], err = session.Acquire(c.ctx, fmt.Sprint(euCentral, "/", index), client.WithWaitForAvailability())
		require.NoError(t, err)
	}
	require.NoError(t, c.Slow(euCentral, "", wanproxy.Conditions{Delay: time.Second, LossRate: 0.03}))
	require.Never(t, func() bool {
		return slices.ContainsFunc(grants, func(grant *client.Grant) bool { return !grant.Valid() })
	}, *slowLinkDuration, 100*time.Millisecond, "a lock was lost")
	require.NoError(t, c.Slow(euCentral, "", wanproxy.Conditions{}))
}
