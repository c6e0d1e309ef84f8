package schedule

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// RunConversion runs a takeover, a move, a rolling restart, a change of every namespace to the fast policy, and another move.
// It records a violation if a lock outside the region that is taken over is lost, or if any lock is lost after the takeover.
// It ignores Duration and the Has fields.
func RunConversion(ctx context.Context, config Config) error {
	i := &injection{Config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
	regions := config.Cluster.ListRegions()
	// The first region answers the queries, and the loss of a pinned namespace's region causes no takeover.
	lostRegion := regions[slices.Index(LongPolicies, meridianv1.Policy_POLICY_MAJORITY)]
	config.Workload.SetHasOldServers(true)
	moveRegions := i.drawSubset(regions, 3)
	upgradeAndConvert := func() error {
		// The previous release's command line must be replaced before the conversion, as the upgrade steps say.
		if err := config.Workload.HoldLocksDuring(ctx, func() error { return i.moveAndUpgrade(ctx, moveRegions[0], moveRegions[1]) }); err != nil {
			return err
		}
		return i.convertAndMove(ctx, moveRegions[0], moveRegions[2])
	}
	return config.Workload.HoldLocksWithBinaryDuring(ctx, config.Binary, func() error {
		if err := i.causeTakeover(ctx, lostRegion); err != nil {
			return err
		}
		return config.Workload.HoldLocksWithBinaryDuring(ctx, config.Binary, upgradeAndConvert)
	}, lostRegion)
}

// causeTakeover isolates region until the namespace with its name has another owner, and waits for the failback.
func (i *injection) causeTakeover(ctx context.Context, region string) error {
	i.logFault("isolate %s until its takeover", region)
	if err := i.Cluster.Partition(region); err != nil {
		return err
	}
	_, err := i.waitForNamespace(ctx, region, func(namespace *meridianv1.Namespace) bool {
		return namespace.Group != namespace.HomeGroup && namespace.Group != ""
	})
	i.Cluster.Heal()
	if err != nil {
		return err
	}
	_, err = i.waitForNamespace(ctx, region, func(namespace *meridianv1.Namespace) bool {
		return namespace.Group == namespace.HomeGroup && namespace.Move == nil
	})
	i.Workload.RequireGrantsBefore(ctx, time.Now().Add(coverageTimeout))
	return err
}

func (i *injection) moveAndUpgrade(ctx context.Context, name, group string) error {
	if err := i.completeMove(ctx, &meridianv1.MoveNamespace{Name: name, Group: group}); err != nil {
		return err
	}
	if err := i.runRollingRestart(ctx, i.random, maxPlannedInterval); err != nil {
		return err
	}
	i.Workload.SetHasOldServers(false)
	return WaitUntilUpgraded(ctx, i.Cluster)
}

func (i *injection) convertAndMove(ctx context.Context, name, group string) error {
	for _, namespace := range i.Cluster.Config().Namespaces {
		if err := i.completeMove(ctx, &meridianv1.MoveNamespace{Name: namespace.Name, Policy: meridianv1.Policy_POLICY_FAST}); err != nil {
			return err
		}
	}
	for _, namespace := range i.Cluster.Config().Namespaces {
		if _, err := i.waitForNamespace(ctx, namespace.Name, hasCopyIfFast); err != nil {
			return err
		}
	}
	err := i.completeMove(ctx, &meridianv1.MoveNamespace{Name: name, Group: group})
	retry.Sleep(ctx, 2*i.getDelegationDuration())
	return err
}

// completeMove repeats move until the directory has its group, policy and maximum TTL.
func (i *injection) completeMove(ctx context.Context, move *meridianv1.MoveNamespace) error {
	i.logFault("complete the move %v", move)
	ctx, cancel := context.WithTimeout(ctx, 2*coverageTimeout)
	defer cancel()
	return workload.RetryUntilSuccess(ctx, func() error {
		startErr := i.startMove(ctx, move)
		namespace, err := i.waitForNamespace(ctx, move.Name, func(namespace *meridianv1.Namespace) bool { return namespace.Move == nil })
		if err == nil && (move.Group != "" && namespace.Group != move.Group || move.Policy != 0 && namespace.Policy != move.Policy ||
			move.MaxTtlMs != nil && namespace.MaxTtlMs != *move.MaxTtlMs) {
			return errors.Join(fmt.Errorf("the move %v has left the record %v", move, namespace), startErr)
		}
		return err
	})
}
