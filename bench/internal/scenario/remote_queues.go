package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/client"
)

const (
	remoteQueueCount  = 100
	remoteQueueLength = 3
	// handoverTimeout bounds the handovers through all queues.
	handoverTimeout = 10 * time.Second
)

// remoteQueues are locks of the hot region's namespace whose holders and waiters are in other regions.
type remoteQueues struct {
	clients []*client.Client
	// grants has, by lock and position, the channel on which that acquisition ends. A failure sends nil.
	grants [remoteQueueCount][1 + remoteQueueLength]chan *client.Grant
}

// startRemoteQueues rotates the order of the regions from lock to lock.
func (t *trial) startRemoteQueues(ctx context.Context, excludedRegions []string) (q *remoteQueues, err error) {
	q = &remoteQueues{}
	defer func() {
		if err != nil {
			q.closeClients()
		}
	}()
	for _, region := range slices.DeleteFunc(t.cluster.ListRegions(), func(region string) bool { return slices.Contains(excludedRegions, region) }) {
		connected, err := t.cluster.Connect(ctx, region)
		if err != nil {
			return q, err
		}
		q.clients = append(q.clients, connected)
	}
	for position := range 1 + remoteQueueLength {
		for lock := range q.grants {
			session, err := q.clients[(lock+position)%len(q.clients)].NewSession()
			if err != nil {
				return q, err
			}
			granted := make(chan *client.Grant, 1)
			q.grants[lock][position] = granted
			session.AcquireAsync(ctx, fmt.Sprint(hotRegion, "/queue/", lock), func(grant *client.Grant, _ error) { granted <- grant })
		}
		if err := q.waitForQueueLength(ctx, position); err != nil {
			return q, err
		}
	}
	return q, nil
}

func (q *remoteQueues) waitForQueueLength(ctx context.Context, length int) error {
	return harness.WaitUntil(ctx, fmt.Sprintf("each lock has a holder and %d waiters", length), func(ctx context.Context) (bool, error) {
		count := 0
		for lock, err := range q.clients[0].ListLocks(ctx, hotRegion, "queue/") {
			if err != nil {
				return false, err
			} else if int(lock.WaiterCount) == length {
				count++
			}
		}
		return count == remoteQueueCount, nil
	})
}

// checkTokensAndOrder hands each lock through its queue. A waiter that is granted out of order blocks the one before it.
func (q *remoteQueues) checkTokensAndOrder(ctx context.Context, outcome *harness.Outcome) error {
	var lostCount, reorderedCount int64
	tokens := map[string]int64{}
	for lock, err := range q.clients[0].ListLocks(ctx, hotRegion, "queue/") {
		if err != nil {
			return err
		}
		tokens[lock.Name] = lock.Token
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	for position := range 1 + remoteQueueLength {
		for lock := range q.grants {
			select {
			case grant := <-q.grants[lock][position]:
				if grant == nil || !grant.Valid() || position == 0 && grant.Token() != tokens[fmt.Sprint("queue/", lock)] {
					lostCount++
				} else {
					grant.ReleaseAsync(nil)
				}
			case <-ctx.Done():
				reorderedCount++
			}
		}
	}
	outcome.ExpectZero("remote holders and waiters that failed, or whose token changed", lostCount)
	outcome.ExpectZero("remote waiters out of order", reorderedCount)
	return nil
}

func (q *remoteQueues) closeClients() {
	for _, connected := range q.clients {
		_ = connected.Close() // The cluster stops next.
	}
}
