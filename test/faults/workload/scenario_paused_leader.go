package workload

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/platform/retry"
)

// PausedLeaderScenario is the name under which ReadFromPausedLeader is recorded.
const PausedLeaderScenario = "paused-leader"

// Leader describes the server that leads the group that owns Namespace.
type Leader struct {
	Namespace, Region string
	// Endpoint is the gateway in the leader's own process.
	Endpoint      string
	Pause, Resume func() error
}

// ReadFromPausedLeader pauses leader until its successor has regranted a lock.
// Reads of that lock are waiting in its socket when it resumes, so it sees them
// while it may still believe that it leads.
func (w *Workload) ReadFromPausedLeader(ctx context.Context, leader Leader) error {
	ctx, cancel := context.WithTimeout(ctx, scenarioTimeout)
	defer cancel()
	holder := w.newReader(w.clients[leader.Region], PausedLeaderScenario, leader.Namespace).newSession(w.config.MaxTTL)
	path := holder.formatPath(holder.label)
	return holder.recordScenario(PausedLeaderScenario, func() error {
		connection, err := w.connectClient(ctx, []string{leader.Endpoint})
		if err != nil {
			return err
		}
		defer connection.Close()
		first, err := holder.tryLocks(ctx, path)
		if err != nil {
			return err
		}
		pauseErr := leader.Pause()
		first.finish(ctx)
		second, err := holder.waitForLocks(ctx, path)
		defer second.finish(ctx)

		staleReader := w.newReader(connection, "stale-reader", leader.Namespace)
		var reads errgroup.Group
		reads.Go(func() error {
			_, err := staleReader.getToken(ctx, path)
			return err
		})
		reads.Go(func() error {
			_, err := staleReader.listLocks(ctx, path)
			return err
		})
		reads.Go(func() error {
			_ = staleReader.validateToken(ctx, path, first.grant.Token()) // ErrNotHeld is the correct answer.
			return nil
		})
		retry.Sleep(ctx, retryInterval) // Lets the client write the requests.
		return errors.Join(pauseErr, err, leader.Resume(), reads.Wait())
	})
}
