package scenario

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

// concurrentResignations is low, so that handoffs do not queue behind each other.
const concurrentResignations = 8

func runHandoff(ctx context.Context, t *trial) error {
	_, err := t.runLoad(ctx, 15*time.Second, nil, func() error {
		return errors.Join(t.measureResignations(ctx, concurrentResignations), t.measureCleanClose(ctx))
	})
	return err
}

func runIdleHandoff(ctx context.Context, t *trial) error { return t.measureResignations(ctx, 1) }

// measureResignations has each leader resign to its second candidate by name, and
// that candidate to the next in the queue, which is the first.
func (t *trial) measureResignations(ctx context.Context, concurrency int) error {
	electionCount := t.scaleCount(1000)
	elections := cohort.NewLocks(hotRegion+"/handoff-", electionCount, electionCount)
	leaders, err := t.openPool(ctx, electionCount/10, electionCount, "leader")
	if err != nil {
		return err
	}
	leaderships, grants := make([]*client.Leadership, electionCount), make([]*client.Grant, electionCount)
	if err := load.RunConcurrently(ctx, electionCount, electionCount, func(ctx context.Context, index int) (err error) {
		if leaderships[index], err = leaders.Sessions[index].Campaign(ctx, elections[index].Path, elections[index].Value); err == nil {
			grants[index] = leaderships[index].Grant
		}
		return err
	}); err != nil {
		return err
	}
	countVacancies := observeVacancies(ctx, leaders.Clients[0], elections)
	defer func() { t.outcome.ExpectZero("vacancies that observers saw", countVacancies()) }()
	queues, err := t.queueWaiters(ctx, elections, grants, 2, electionCount)
	if err != nil {
		return err
	}
	load.SleepUntil(ctx, time.Now().Add(time.Second)) // A candidate that has just queued needs no probe.
	for round, step := range []struct {
		name     string
		position int
		resign   func(index int, grant *client.Grant) error
	}{
		{"resign to a named candidate", 2, func(index int, _ *client.Grant) error { return leaderships[index].ResignTo(ctx, getWaiterLabel(2)) }},
		{"resign to the next candidate", 1, func(_ int, grant *client.Grant) error { return grant.Release(ctx) }},
	} {
		if err := load.RunConcurrently(ctx, electionCount, concurrency, func(_ context.Context, index int) error {
			return step.resign(index, queues.endGrant(index, round))
		}); err != nil {
			return err
		}
		delays, misorderedCount, err := queues.awaitHandoffs(ctx, round, step.position)
		if err != nil {
			return err
		}
		t.outcome.RecordValue(step.name+": p50, ms", delays.P50)
		t.outcome.ExpectAtMost(step.name+": p99, ms", delays.P99, toMilliseconds(handoverTargets.maxGap))
		t.outcome.ExpectZero(step.name+": wrong successors", misorderedCount)
	}
	return nil
}

// observeVacancies observes elections until the returned function is called, which
// returns how often one had no leader.
func observeVacancies(ctx context.Context, observer *client.Client, elections []cohort.Lock) func() int64 {
	ctx, cancel := context.WithCancel(ctx)
	var vacancyCount atomic.Int64
	var tasks sync.WaitGroup
	for _, election := range elections {
		tasks.Go(func() {
			for state, err := range observer.Observe(ctx, election.Path, client.WithWaitForAvailability()) {
				if err == nil && !state.Held {
					vacancyCount.Add(1)
				}
			}
		})
	}
	return func() int64 {
		cancel()
		tasks.Wait()
		return vacancyCount.Load()
	}
}

// measureCleanClose closes one client whose locks each have a waiter.
func (t *trial) measureCleanClose(ctx context.Context) error {
	locks := cohort.NewLocks(hotRegion+"/close-", t.scaleCount(10_000), 0)
	holder, err := t.openPool(ctx, 1, 5, "holder")
	if err != nil {
		return err
	}
	grants, err := holder.AcquireLocks(ctx, locks)
	if err != nil {
		return err
	}
	queues, err := t.queueWaiters(ctx, locks, grants, 1, t.scaleCount(1000))
	if err != nil {
		return err
	}
	for index := range locks {
		queues.endGrant(index, 0)
	}
	if err := holder.Clients[0].Close(); err != nil {
		return err
	}
	delays, _, err := queues.awaitHandoffs(ctx, 0, 1)
	if err == nil {
		t.outcome.ExpectAtMost("clean close: last regrant, ms", delays.Max, toMilliseconds(maxRegrantDelay))
	}
	return err
}
