package schedule

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/faults/workload"
)

// drawMinority returns some of members, which are a minority of each group that they
// belong to: a replica may also be a voter. It waits until all members of those groups
// vote, because a member that is still recovering counts as a lost disk too.
func (i *injection) drawMinority(ctx context.Context, members []string) (targets []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	cfg, targetCounts := i.Cluster.Config(), map[string]int{}
	affectedMembers := map[meridianv1.Role][]string{}
	for _, name := range i.drawSubset(members, 1+i.random.IntN(len(members)/2)) {
		node := cfg.FindNode(name)
		if node.Group != "" {
			replicas := cfg.ListReplicas(node.Group)
			if targetCounts[node.Group]++; targetCounts[node.Group] > len(replicas)/2 {
				continue
			}
			affectedMembers[meridianv1.Role_ROLE_REPLICA] = append(affectedMembers[meridianv1.Role_ROLE_REPLICA], replicas...)
		}
		if node.Voter {
			affectedMembers[meridianv1.Role_ROLE_VOTER] = cfg.ListVoters()
		}
		targets = append(targets, name)
	}
	for role, names := range affectedMembers {
		for _, name := range names {
			if err := i.waitUntilVoting(ctx, name, role); err != nil {
				return nil, wrapSkipped(err)
			}
		}
	}
	return targets, nil
}

func (i *injection) waitUntilVoting(ctx context.Context, member string, role meridianv1.Role) error {
	return workload.RetryUntilSuccess(ctx, func() error {
		statuses, err := i.Cluster.ListNodeStatuses(ctx, member, role)
		for _, status := range statuses {
			if state := status.GetConsensus().GetState(); state != "leader" && state != "follower" {
				return fmt.Errorf("node %s has state %q in group %s", member, state, status.GetGroup())
			}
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
	age, restarted := i.drawOutage(), workload.DrawElement(i.random, [][]string{targets, members})
	i.logFault("save the disks of %v, and restore them after %s while %v are down", targets, age, restarted)
	return i.rollBackDisks(ctx, rollback{targets: targets, restarted: restarted, age: age})
}

// restoreAllDisks makes all of targets forget what they acknowledged. In half of
// the cases they also reboot, so that no marker shows it.
func (i *injection) restoreAllDisks(ctx context.Context, targets []string) error {
	// The targets restart when their disks are saved, and must serve again before the rollback.
	age, rebooted := i.getDelegationDuration()+i.drawOutage(), workload.DrawElement(i.random, [][]string{nil, targets})
	i.logFault("save all disks of %v, restore them after %s, and reboot %v", targets, age, rebooted)
	return i.rollBackDisks(ctx, rollback{targets: targets, restarted: targets, rebooted: rebooted, age: age})
}

// restoreEveryDisk stops all namespaces for about 80 s.
func (i *injection) restoreEveryDisk(ctx context.Context) error {
	return i.restoreAllDisks(ctx, i.Cluster.ListSites())
}

// rollback returns the disks of targets to copies of the given age, while the nodes
// in restarted are down. The nodes in rebooted also lose their markers.
type rollback struct {
	targets, restarted, rebooted []string
	age                          time.Duration
}

func (i *injection) rollBackDisks(ctx context.Context, r rollback) error {
	backupDirectory, err := os.MkdirTemp("", "meridian-old-disks-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(backupDirectory)
	copyDisks := func(copyDisk func(target, backupDirectory string) error) (err error) {
		for _, target := range r.targets {
			err = errors.Join(err, copyDisk(target, backupDirectory))
		}
		return err
	}
	if err := i.crashNodes(ctx, r.targets, func() error { return copyDisks(i.Cluster.SaveDisk) }); err != nil {
		return err
	}
	retry.Sleep(ctx, r.age)
	return i.crashNodes(ctx, r.restarted, func() error {
		return errors.Join(copyDisks(i.Cluster.RestoreDisk), i.Cluster.EmulateReboot(r.rebooted...))
	})
}
