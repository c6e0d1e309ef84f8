package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// RunToleratedFaults injects only faults that cannot explain the loss of a lock outside one failing region,
// and records a violation for each such loss. Each round combines one fault of listSiteFaults with the fault
// of one replica in every other region. Random rounds follow until Duration has passed. It ignores the Has fields.
func RunToleratedFaults(ctx context.Context, config Config) error {
	random, regions := rand.New(rand.NewPCG(config.Seed, 0)), slices.Clone(config.Cluster.ListRegions())
	random.Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	failingRegion, healthyRegions := regions[0], regions[1:]
	deadline := time.Now().Add(config.Duration)
	config.fixedOutage = config.getDelegationDuration() + time.Second
	siteFaults := listSiteFaults(failingRegion, healthyRegions[0], healthyRegions[1])
	return config.Workload.HoldLocksDuring(ctx, func() error {
		for roundIndex, faultIndex := range random.Perm(len(siteFaults)) {
			faults := []fault{siteFaults[faultIndex]}
			for regionIndex, region := range healthyRegions {
				faults = append(faults, newReplicaFault(region, true, replicaActions[(roundIndex+regionIndex)%len(replicaActions)]))
			}
			if err := config.injectConcurrently(ctx, faults, random, 0); err != nil {
				return err
			}
		}
		for config.fixedOutage = 0; time.Now().Before(deadline); {
			faults := []fault{workload.DrawElement(random, siteFaults)}
			for _, region := range healthyRegions {
				faults = append(faults, newReplicaFault(region, random.IntN(2) == 0, workload.DrawElement(random, replicaActions)))
			}
			if err := config.injectConcurrently(ctx, faults, random, config.getDelegationDuration()/2); err != nil {
				return err
			}
		}
		return nil
	}, failingRegion)
}

// injectConcurrently starts each of faults after a random delay of at most maxDelay, and waits for all of them.
func (c Config) injectConcurrently(ctx context.Context, faults []fault, random *rand.Rand, maxDelay time.Duration) error {
	var round errgroup.Group
	for _, inject := range faults {
		seed := random.Uint64()
		round.Go(func() error {
			retry.Sleep(ctx, workload.DrawDuration(rand.New(rand.NewPCG(seed, 1)), 0, maxDelay))
			return c.injectFault(ctx, inject, rand.New(rand.NewPCG(seed, 0)))
		})
	}
	return round.Wait()
}

// listSiteFaults returns faults of failingRegion, of the link between the regions first and second, and of the global leader.
func listSiteFaults(failingRegion, first, second string) []fault {
	return []fault{
		func(i *injection, ctx context.Context) error {
			return i.healAfterOutage(ctx, i.Cluster.Partition(failingRegion), "isolate %s", failingRegion)
		},
		func(i *injection, ctx context.Context) error { return i.rebootNodes(ctx, []string{failingRegion}) },
		func(i *injection, ctx context.Context) error {
			return i.healAfterOutage(ctx, i.Cluster.Cut(first, second), "cut the link between %s and %s", first, second)
		},
		func(i *injection, ctx context.Context) error {
			return i.healAfterOutage(ctx, i.Cluster.Slow(first, second, slowConditions), "slow the link between %s and %s", first, second)
		},
		combineFault((*injection).pauseNodes, (*injection).findGlobalLeader),
	}
}

var replicaActions = []nodeAction{
	(*injection).killNodes,
	(*injection).pauseNodes,
	(*injection).rebootNodes,
	(*injection).cutLocalLinks,
	func(i *injection, ctx context.Context, targets []string) error {
		i.logFault("wipe the disks of %v", targets)
		return i.crashNodes(ctx, targets, func() error { return i.Cluster.WipeDisk(targets...) })
	},
	func(i *injection, ctx context.Context, targets []string) error {
		age := i.drawOutage() / 2
		i.logFault("save the disks of %v, and restore them after %s", targets, age)
		return i.rollBackDisks(ctx, rollback{targets: targets, restarted: targets, age: age})
	},
}

// newReplicaFault applies action to the leader of region if isLeader, or else to any replica. The fault ends once that replica votes again.
func newReplicaFault(region string, isLeader bool, action nodeAction) fault {
	return func(i *injection, ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, restartTimeout)
		defer cancel()
		targets, err := i.findLeader(ctx, region)
		if !isLeader {
			targets = i.drawSubset(i.Cluster.Config().ListReplicas(region), 1)
		}
		if err == nil {
			err = action(i, ctx, targets)
		}
		if err != nil {
			return fmt.Errorf("inject a fault into a replica of %s: %w", region, err)
		}
		return i.waitUntilVoting(ctx, targets[0], meridianv1.Role_ROLE_REPLICA)
	}
}
