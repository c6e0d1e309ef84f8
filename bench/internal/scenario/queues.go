package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/harness"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/exclusion"
)

// lockQueues is a set of held locks that each have the same number of waiters. A
// lock's waiter at position p, from 1, has the label getWaiterLabel(p).
type lockQueues struct {
	locks  []cohort.Lock
	origin time.Time

	mutex sync.Mutex
	// grants has each lock's grants in the order of their arrival.
	grants [][]queueGrant
}

type queueGrant struct {
	*client.Grant
	// position is 0 for the first holder.
	position int
	// interval.End equals interval.Start until endGrant is called.
	interval exclusion.Interval
}

func getWaiterLabel(position int) string { return fmt.Sprint("waiter-", position) }

// queueWaiters adds waiterCount waiters, from sessionCount sessions per position, to
// each of locks, which are held under grants.
func (t *trial) queueWaiters(ctx context.Context, locks []cohort.Lock, grants []*client.Grant, waiterCount, sessionCount int) (*lockQueues, error) {
	q := &lockQueues{locks: locks, origin: time.Now(), grants: make([][]queueGrant, len(locks))}
	for index := range locks {
		q.addGrant(index, 0, grants[index])
	}
	for position := 1; position <= waiterCount; position++ {
		waiters, err := t.openPool(ctx, sessionCount/10, sessionCount, getWaiterLabel(position))
		if err != nil {
			return nil, err
		}
		if err := waiters.QueueWaiters(ctx, locks, func(index int, grant *client.Grant) { q.addGrant(index, position, grant) }); err != nil {
			return nil, err
		}
	}
	return q, nil
}

func (q *lockQueues) addGrant(lockIndex, position int, grant *client.Grant) {
	now := time.Since(q.origin)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.grants[lockIndex] = append(q.grants[lockIndex], queueGrant{grant, position, exclusion.Interval{Token: grant.Token(), Start: now, End: now}})
}

// endGrant ends the interval of a lock's grant number round. The caller releases it afterwards.
func (q *lockQueues) endGrant(lockIndex, round int) *client.Grant {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	grant := &q.grants[lockIndex][round]
	if now := time.Since(q.origin); grant.Valid() {
		grant.interval.End = now
	}
	return grant.Grant
}

// awaitHandoffs waits until each lock has the successor of its grant number round,
// and checks the history. It returns the delays of the handoffs, and how many went
// to a waiter other than the one at expectedPosition.
func (q *lockQueues) awaitHandoffs(ctx context.Context, round, expectedPosition int) (delays result.Percentiles, misorderedCount int64, err error) {
	err = harness.WaitUntil(ctx, fmt.Sprintf("each of %d locks is handed off", len(q.locks)), func(context.Context) (bool, error) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		return !slices.ContainsFunc(q.grants, func(grants []queueGrant) bool { return len(grants) <= round+1 }), nil
	})
	if err != nil {
		return delays, 0, err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var histogram result.Histogram
	history := exclusion.History{}
	for index, grants := range q.grants {
		previous, next := grants[round], grants[round+1]
		history[q.locks[index].Path] = exclusion.Intervals{previous.interval, next.interval}
		histogram.Record(next.interval.Start - previous.interval.End)
		if next.position != expectedPosition {
			misorderedCount++
		}
	}
	if violations := exclusion.CheckHistory(history, 0); violations.Count > 0 {
		err = fmt.Errorf("%d safety violations, such as %s", violations.Count, violations.Examples[0])
	}
	return histogram.ComputePercentiles(), misorderedCount, err
}
