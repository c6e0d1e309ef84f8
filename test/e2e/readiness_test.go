package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestReadinessProbeSucceedsUnderARateLimit(t *testing.T) {
	const rateLimit = 4
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: func(cfg *config.Config) {
		cfg.Limits = []config.IdentityLimits{{Identity: devcluster.ClientIdentity, MaxRequestsPerSecond: rateLimit}}
	}})
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	for range rateLimit { // Each probe sends two requests, so these empty the identity's token bucket.
		require.NoError(t, c.WaitUntilReady(ctx))
	}
}
