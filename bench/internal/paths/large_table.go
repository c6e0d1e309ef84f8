package paths

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

const (
	standingLockCount    = 2_000_000
	standingSessionCount = 20_000
	standingPrefix       = "standing-"
	// replayedNameCount is how many single-use names follow the snapshot in a restarted replica's log.
	replayedNameCount = 1_000_000
)

// largeTable is the local namespace with its standing locks. Their holders and the
// foreground session use the leader's gateway, so the follower's restarts do not
// disconnect them.
type largeTable struct {
	*suite
	leader, follower string
	holders          *cohort.Pool
	grants           []*client.Grant
	foreground       *client.Session
}

func (s *suite) measureLargeTable(ctx context.Context) (err error) {
	t := &largeTable{suite: s}
	if t.leader, t.follower, err = s.findLeaderAndFollower(ctx); err != nil {
		return err
	}
	if t.holders, err = s.openPool(ctx, t.leader, maxConnectionCount, s.scaleCount(standingSessionCount)); err != nil {
		return err
	}
	defer t.holders.Close()
	foreground, err := s.openPool(ctx, t.leader, 1, 1)
	if err != nil {
		return err
	}
	defer foreground.Close()
	t.foreground = foreground.Sessions[0]
	if t.grants, err = t.holders.AcquireLocks(ctx, cohort.NewLocks(localRegion+"/"+standingPrefix, s.scaleCount(standingLockCount), 0)); err != nil {
		return err
	}
	runtime.GC() // Otherwise the generator may scan the grants during a measurement.
	for _, measure := range []func(context.Context) error{t.measureListings, t.measureSnapshot, t.measureRestarts, t.checkRestoredTable} {
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *largeTable) measureBaseline(ctx context.Context, name string) error {
	return t.measureForeground(ctx, name, t.foreground, func() error {
		load.SleepUntil(ctx, time.Now().Add(2*t.Duration))
		return ctx.Err()
	})
}

func (t *largeTable) measureListings(ctx context.Context) error {
	connection := t.holders.Clients[0]
	return errors.Join(
		t.measureBaseline(ctx, "idle"),
		t.measureForeground(ctx, "list every lock", t.foreground, func() error { return checkListing(ctx, connection, standingPrefix, t.grants) }),
		t.measureForeground(ctx, "list an unused prefix", t.foreground, func() error { return checkListing(ctx, connection, "unused-", nil) }))
}

func (t *largeTable) measureRestarts(ctx context.Context) error {
	if err := t.cycleSingleUseNames(ctx, "replayed-", t.scaleCount(replayedNameCount)); err != nil {
		return err
	}
	if err := t.measureRestart(ctx, "restart, own disk", false); err != nil {
		return err
	}
	return t.measureRestart(ctx, "restart, empty disk", true)
}

func (t *largeTable) measureRestart(ctx context.Context, name string, wipesDisk bool) error {
	err := t.cluster.Kill(t.follower)
	if err == nil && wipesDisk {
		err = t.cluster.WipeDisk(t.follower)
	}
	if err == nil {
		err = t.measureForeground(ctx, name, t.foreground, func() error { return t.startFollower(ctx, name) })
	}
	if err != nil {
		return err
	}
	followerRSS, followerErr := t.readPeakRSS(t.follower)
	leaderRSS, leaderErr := t.readPeakRSS(t.leader)
	t.report.RecordValue(name+": follower's peak RSS, MiB", followerRSS)
	t.report.RecordValue(name+": leader's peak RSS, MiB", leaderRSS)
	status, err := t.cluster.GetNodeStatus(ctx, t.follower, meridianv1.Role_ROLE_REPLICA)
	if !wipesDisk {
		t.report.ExpectAtMost(name+": rejoins", float64(status.GetCounters()["rejoins"]), 0)
	}
	return errors.Join(followerErr, leaderErr, err)
}

// startFollower also measures a client of the follower's own gateway during the catch-up.
func (t *largeTable) startFollower(ctx context.Context, name string) error {
	if err := t.cluster.StartNodes(ctx, t.follower); err != nil {
		return err
	}
	pool, err := t.openPool(ctx, t.follower, 1, 1)
	if err != nil {
		return err
	}
	defer pool.Close()
	return t.measureForeground(ctx, name+": its gateway", pool.Sessions[0], func() error { return t.waitForCatchUp(ctx) })
}

// waitForCatchUp returns once the follower votes, and has applied what the leader
// had applied at the previous poll.
func (t *largeTable) waitForCatchUp(ctx context.Context) error {
	var leader *meridianv1.ConsensusStatus
	return harness.WaitUntil(ctx, t.follower+" has caught up", func(ctx context.Context) (bool, error) {
		follower, err := t.getConsensusStatus(ctx, t.follower)
		if err != nil || leader != nil && follower.State == "follower" && len(follower.Learners) == 0 && follower.AppliedIndex >= leader.AppliedIndex {
			return true, err
		}
		leader, err = t.getConsensusStatus(ctx, t.leader)
		return false, err
	})
}

// checkRestoredTable makes the restarted follower lead, and lists its locks.
func (t *largeTable) checkRestoredTable(ctx context.Context) error {
	if err := harness.WaitUntil(ctx, t.follower+" leads", func(ctx context.Context) (bool, error) {
		if leader, err := t.cluster.FindLeader(ctx, localRegion); err != nil || leader == t.follower {
			return true, err
		}
		_, err := t.holders.Clients[0].Admin(ctx, &meridianv1.AdminRequest{Group: localRegion, Action: &meridianv1.AdminRequest_TransferLeadership{
			TransferLeadership: &meridianv1.TransferLeadership{Node: t.follower},
		}})
		return false, err
	}); err != nil {
		return err
	}
	for index, grant := range t.grants {
		if !grant.Valid() {
			return fmt.Errorf("lock %s%d was lost", standingPrefix, index)
		}
	}
	return checkListing(ctx, t.holders.Clients[0], standingPrefix, t.grants)
}
