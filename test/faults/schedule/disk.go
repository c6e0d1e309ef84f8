package schedule

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/poll"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// drawMinority returns a minority of members. It first waits until all of them
// vote, because a member that is still recovering counts as a lost disk too.
func (i *injection) drawMinority(ctx context.Context, members []string) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	role := meridianv1.Role_ROLE_REPLICA
	if slices.Contains(i.Cluster.Config().ListVoters(), members[0]) {
		role = meridianv1.Role_ROLE_VOTER
	}
	for _, member := range members {
		if err := i.waitUntilVoting(ctx, member, role); err != nil {
			return nil, wrapSkipped(err)
		}
	}
	return i.drawSubset(members, 1+i.random.IntN(len(members)/2)), nil
}

func (i *injection) waitUntilVoting(ctx context.Context, member string, role meridianv1.Role) error {
	return workload.RetryUntilSuccess(ctx, func() error {
		status, err := i.Cluster.GetNodeStatus(ctx, member, role)
		if state := status.GetConsensus().GetState(); err == nil && state != "leader" && state != "follower" {
			return fmt.Errorf("node %s has state %q", member, state)
		}
		return err
	})
}

func (i *injection) wipeDisks(ctx context.Context, members []string) error {
	targets, err := i.drawMinority(ctx, members)
	if err != nil {
		return err
	}
	i.logFault("wipe the disks of %v", targets)
	return i.crashNodes(ctx, targets, func() error { return i.Cluster.WipeDisk(targets...) })
}

// restoreOldDisks makes a minority forget entries and votes that it acknowledged.
// In half of the cases all members restart, so that no leader remembers them.
func (i *injection) restoreOldDisks(ctx context.Context, members []string) error {
	targets, err := i.drawMinority(ctx, members)
	if err != nil {
		return err
	}
	backupDirectory, err := os.MkdirTemp("", "meridian-old-disks-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(backupDirectory)
	copyDisks := func(copyDisk func(target, backupDirectory string) error) (err error) {
		for _, target := range targets {
			err = errors.Join(err, copyDisk(target, backupDirectory))
		}
		return err
	}
	age, restarted := i.drawOutage(), workload.DrawElement(i.random, [][]string{targets, members})
	i.logFault("save the disks of %v, and restore them after %s while %v are down", targets, age, restarted)
	if err := i.crashNodes(ctx, targets, func() error { return copyDisks(i.Cluster.SaveDisk) }); err != nil {
		return err
	}
	poll.Sleep(ctx, age)
	return i.crashNodes(ctx, restarted, func() error { return copyDisks(i.Cluster.RestoreDisk) })
}
