package schedule

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

const (
	// restartTimeout bounds one node's recovery, which network faults can delay.
	restartTimeout = 2 * time.Minute
	// upgradeTimeout bounds the format upgrades and the changes that follow them.
	upgradeTimeout = 2 * time.Minute
	// maxPlannedInterval is short, like that of a script that waits only for readiness.
	maxPlannedInterval = time.Second
)

// RunPlannedRestart runs a rolling restart and no fault. It records a violation if a
// lock is lost from before the first restart until the leases of the upgraded cluster
// have replaced all earlier ones. It ignores Duration and the Has fields.
func RunPlannedRestart(ctx context.Context, config Config) error {
	return config.Workload.HoldLocksDuring(ctx, func() error {
		if err := config.runRollingRestart(ctx, rand.New(rand.NewPCG(config.Seed, 0)), maxPlannedInterval); err != nil {
			return err
		}
		if err := WaitUntilUpgraded(ctx, config.Cluster); err != nil {
			return err
		}
		(&injection{Config: config}).logFault("the cluster has the latest format")
		retry.Sleep(ctx, 2*config.getDelegationDuration())
		return WaitUntilUpgraded(ctx, config.Cluster) // A change of terms may have started meanwhile.
	})
}

// WaitUntilUpgraded waits until the global log has the latest format, which it applies
// after every group, and has no verification or change of terms in progress.
func WaitUntilUpgraded(ctx context.Context, cluster *devcluster.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	return workload.RetryUntilSuccess(ctx, func() error {
		current, err := getDirectory(ctx, cluster, cluster.ListRegions()[0], &meridianv1.GetDirectory{})
		if err != nil {
			return err
		}
		if current.GetVersion() != directory.LatestVersion || current.GetRecovery() != nil {
			return fmt.Errorf("the directory has version %d and recovery %v, expected version %d and none", current.GetVersion(), current.GetRecovery(), directory.LatestVersion)
		}
		if !hasEveryMachine(current.VoterMembers) {
			return fmt.Errorf("the voters' machines are not recorded: %v", current.VoterMembers)
		}
		for _, group := range current.GetGroups() {
			if !hasEveryMachine(group.Members) {
				return fmt.Errorf("the machines of group %s are not recorded: %v", group.Name, group.Members)
			}
			if slices.ContainsFunc(group.Leases, func(lease *meridianv1.Lease) bool { return lease.PreviousTerms != nil }) {
				return fmt.Errorf("a lease of group %s has not completed its change of terms", group.Name)
			}
		}
		return nil
	})
}

// runRollingRestart restarts every node once, one at a time and in random order.
func (c Config) runRollingRestart(ctx context.Context, random *rand.Rand, maxInterval time.Duration) error {
	nodes := c.Cluster.ListNodes()
	for _, index := range random.Perm(len(nodes)) {
		restart := func(i *injection, ctx context.Context) error { return i.restartUntilVoting(ctx, nodes[index]) }
		if err := c.injectFault(ctx, restart, random); err != nil {
			return fmt.Errorf("rolling restart of node %s: %w", nodes[index].Name, err)
		}
		retry.Sleep(ctx, workload.DrawDuration(random, 0, maxInterval))
	}
	return nil
}

func (i *injection) restartUntilVoting(ctx context.Context, node devcluster.NodeInfo) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	err := i.restartNodes(ctx, []string{node.Name})
	if err == nil && node.Group != "" {
		err = i.waitUntilVoting(ctx, node.Name, meridianv1.Role_ROLE_REPLICA)
	}
	if err == nil && node.Voter {
		err = i.waitUntilVoting(ctx, node.Name, meridianv1.Role_ROLE_VOTER)
	}
	return err
}

func hasEveryMachine(record *meridianv1.GroupMembers) bool {
	return record != nil && len(record.Machines) == len(record.Nodes) &&
		!slices.ContainsFunc(record.Machines, (*meridianv1.RecordedMachine).GetIsPending)
}
