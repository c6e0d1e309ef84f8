package client

import (
	"context"
	"iter"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// Watch yields the current state of the lock at path, and then each change of
// holder or value, vacancy included. A slow consumer skips to the latest state.
// Once it has yielded a state, the watch resumes by itself after reconnects, outages and
// recoveries of the cluster. If it is more than a few seconds behind, it yields the last
// state again with Stale set, and later a state without it. An error ends the sequence.
func (c *Client) Watch(ctx context.Context, path string, options ...CallOption) iter.Seq2[*LockState, error] {
	return func(yield func(*LockState, error) bool) {
		if err := c.runWatch(ctx, path, options, yield); err != nil {
			yield(nil, err)
		}
	}
}

// Observe is Watch for an election: Held says whether there is a leader, Token is
// its term, and Value is what it proclaimed.
func (c *Client) Observe(ctx context.Context, path string, options ...CallOption) iter.Seq2[*LockState, error] {
	return c.Watch(ctx, path, options...)
}

// runWatch returns nil only if yield returned false.
func (c *Client) runWatch(ctx context.Context, path string, options []CallOption, yield func(*LockState, error) bool) error {
	namespace, name, err := splitPath(path)
	if err != nil {
		return err
	}
	// The core signals at most once between two calls of TakeState.
	changed, ended := make(chan struct{}, 1), make(resultChannel, 1)
	watch := &clientcore.Watch{Namespace: namespace, Name: name, WaitForAvailability: mergeCallOptions(options).waitForAvailability}
	watch.OnChange = clientcore.HandlerFunc(func(error) { changed <- struct{}{} })
	c.beginUpdate()
	c.core.StartWatch(watch, ended)
	c.endUpdate()
	defer c.cancelCall(watch.Cancel, context.Canceled)

	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-ended:
			return err
		case <-changed:
		}
		c.mutex.Lock()
		state := watch.TakeState()
		c.mutex.Unlock()
		if state != nil && !yield(state, nil) {
			return nil
		}
	}
}
