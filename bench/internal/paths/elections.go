package paths

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/client"
)

const (
	// sequenceSize is the size of the counter at the start of a proclaimed value.
	sequenceSize = 8
	// notificationTimeout bounds the wait for a grant or a watch event.
	notificationTimeout = 30 * time.Second
)

func prepareElection(ctx context.Context, c *caller) (cycle, error) {
	path := c.formatPath(0)
	return func() error {
		startTime := time.Now()
		leadership, err := c.session.Campaign(ctx, path, c.value)
		if err != nil {
			return err
		}
		c.recordStep("campaign", startTime)
		startTime = time.Now()
		err = leadership.Proclaim(ctx, c.value)
		c.recordStep("proclaim", startTime)
		defer c.recordStep("resign", time.Now())
		return errors.Join(err, checkToken(leadership.Grant, &c.lastToken), leadership.Resign(ctx))
	}, nil
}

// prepareHandoff times a resignation until the queued candidate has its grant.
func prepareHandoff(ctx context.Context, c *caller) (cycle, error) {
	election := []cohort.Lock{{Path: c.formatPath(0), Value: c.value}}
	candidate, successors := cohort.Pool{Sessions: []*client.Session{c.session}}, make(chan *client.Grant, 1)
	leader, err := c.session.Acquire(ctx, election[0].Path)
	return func() error {
		err := candidate.QueueWaiters(ctx, election, func(_ int, grant *client.Grant) { successors <- grant })
		if err != nil {
			return err
		}
		defer c.recordStep("resign to grant", time.Now())
		leader.ReleaseAsync(nil)
		if leader, err = awaitNotification(ctx, successors); err != nil {
			return err
		}
		return checkToken(leader, &c.lastToken)
	}, err
}

// prepareWatch times a proclamation until the last watcher has it. Each watcher has
// its own connection, and must see every value in order.
func (s *suite) prepareWatch(ctx context.Context, c *caller) (cycle, error) {
	path := c.formatPath(0)
	leadership, err := c.session.Campaign(ctx, path, c.value)
	if err != nil {
		return nil, err
	}
	gateway := c.gateway
	if c.count > 1 {
		gateway = localRegion
	}
	watchers, err := s.openPool(ctx, gateway, c.count, 0)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	c.cleanUp = func() {
		cancel(nil)
		watchers.Close()
	}
	var eventCount atomic.Int64
	delivered := make(chan time.Time, 1)
	for _, watcher := range watchers.Clients {
		go func() {
			if err := watchSequence(ctx, watcher, path, leadership.Token(), func() {
				if eventCount.Add(1)%int64(c.count) == 0 {
					delivered <- time.Now()
				}
			}); err != nil {
				cancel(err)
			}
		}()
	}
	_, err = awaitNotification(ctx, delivered)
	return func() error {
		binary.BigEndian.PutUint64(c.value, binary.BigEndian.Uint64(c.value)+1)
		startTime := time.Now()
		if err := leadership.Proclaim(ctx, c.value); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		deliveryTime, err := awaitNotification(ctx, delivered)
		c.samples = append(c.samples, sample{"last event", deliveryTime.Sub(startTime)})
		return err
	}, err
}

// watchSequence calls onValue for the values 0, 1, 2 and so on, and fails on any other state.
func watchSequence(ctx context.Context, watcher *client.Client, path string, token int64, onValue func()) error {
	// Thousands of goroutines that select on one context's channel contend for its mutex.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var expected uint64
	for state, err := range watcher.Observe(ctx, path) {
		if err != nil {
			return err
		}
		if state.Token != token || len(state.Value) < sequenceSize || binary.BigEndian.Uint64(state.Value) != expected {
			return fmt.Errorf("a watcher of %s saw %v, expected token %d and value %d", path, state, token, expected)
		}
		expected++
		onValue()
	}
	return nil
}

func awaitNotification[T any](ctx context.Context, notifications <-chan T) (notification T, err error) {
	select {
	case notification = <-notifications:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-time.After(notificationTimeout):
		err = fmt.Errorf("no notification within %s", notificationTimeout)
	}
	return notification, err
}
