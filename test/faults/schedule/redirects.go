package schedule

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

const (
	// gatewayOutage exceeds the default TTL, so a client that stays at the gateway loses its locks.
	gatewayOutage = 12 * time.Second
	// gatewayRecoveryTime exceeds the 10 s after which a recovered gateway takes clients again.
	gatewayRecoveryTime = 12 * time.Second
)

// RunRedirects cuts off each gateway from its region in turn, in all regions at once. It records
// a violation if a client loses a lock or a queue position. It ignores Duration and the Has fields.
func RunRedirects(ctx context.Context, config Config) error {
	return config.Workload.HoldLocksDuring(ctx, func() error {
		return config.Workload.KeepQueuesDuring(ctx, func() error { return config.cutOffEachGateway(ctx) })
	})
}

func (c Config) cutOffEachGateway(ctx context.Context) error {
	random, regions, cfg := rand.New(rand.NewPCG(c.Seed, 0)), c.Cluster.ListRegions(), c.Cluster.Config()
	for _, index := range random.Perm(len(cfg.ListReplicas(regions[0]))) {
		var gateways []string
		for _, region := range regions {
			gateways = append(gateways, cfg.ListReplicas(region)[index])
		}
		cutOff := func(i *injection, ctx context.Context) error { return i.cutLocalLinksFor(ctx, gateways, gatewayOutage) }
		if err := c.injectFault(ctx, cutOff, random); err != nil {
			return err
		}
		retry.Sleep(ctx, gatewayRecoveryTime)
	}
	return ctx.Err()
}
