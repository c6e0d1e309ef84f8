package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// RunToleratedFaults injects only faults that cannot explain the loss of a lock outside one failing region,
// and records a violation for each such loss. Each round combines one fault of listSiteFaults with the fault
// of one replica in every other region. It ignores Duration and the Has fields.
func RunToleratedFaults(ctx context.Context, config Config) error {
	random, regions := rand.New(rand.NewPCG(config.Seed, 0)), slices.Clone(config.Cluster.ListRegions())
	random.Shuffle(len(regions), func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	failingRegion, healthyRegions := regions[0], regions[1:]
	config.fixedOutage = config.getDelegationDuration() + time.Second
	siteFaults := listSiteFaults(failingRegion, healthyRegions[0], healthyRegions[1])
	return config.Workload.HoldLocksDuring(ctx, func() error {
		for roundIndex, faultIndex := range random.Perm(len(siteFaults)) {
			faults := []fault{siteFaults[faultIndex]}
			for regionIndex, region := range healthyRegions {
				faults = append(faults, newReplicaFault(region, replicaActions[(roundIndex+regionIndex)%len(replicaActions)]))
			}
			var round errgroup.Group
			for _, inject := range faults {
				faultRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
				round.Go(func() error { return config.injectFault(ctx, inject, faultRandom) })
			}
			if err := round.Wait(); err != nil {
				return err
			}
		}
		return nil
	}, failingRegion)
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

// newReplicaFault applies action to the leader of region. The fault ends once that replica votes again.
func newReplicaFault(region string, action nodeAction) fault {
	return func(i *injection, ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, restartTimeout)
		defer cancel()
		targets, err := i.findLeader(ctx, region)
		if err == nil {
			err = action(i, ctx, targets)
		}
		if err != nil {
			return fmt.Errorf("inject a fault into the leader of %s: %w", region, err)
		}
		return i.waitUntilVoting(ctx, targets[0], meridianv1.Role_ROLE_REPLICA)
	}
}
