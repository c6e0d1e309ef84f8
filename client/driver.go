package client

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/client/gatewaylink"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/hostprocess"
	"github.com/cinderholt/meridian/internal/protocol"
)

// This file drives the core: it supplies the time, runs completions, and starts
// the connection's writes.

const (
	// suspendPollInterval bounds how late a grant's context ends after the
	// machine resumes. Go timers do not count the time spent suspended.
	suspendPollInterval = 250 * time.Millisecond
	// timerSlack is how early the timer may fire before postponing it is cheaper.
	timerSlack = 100 * time.Millisecond
	// longCallQueueLength is the number of goroutines that wait in beginUpdate from which the reader runs no callback.
	longCallQueueLength = 64
)

// beginUpdate locks the client for a call into the core. Only the first request
// of a write reads the clock: an earlier send time can only shorten a deadline.
func (c *Client) beginUpdate() {
	if !c.mutex.TryLock() {
		c.queuedCallCount.Add(1)
		c.callerMutex.Lock()
		c.mutex.Lock()
		c.callerMutex.Unlock()
		c.queuedCallCount.Add(-1)
	}
	if !c.isDispatching { // Otherwise the state is cached.
		c.link.PrefetchState()
	}
	if !c.core.HasOutput() {
		c.core.Advance(clock.Now())
	}
}

// endUpdate acts on what the core has produced, and unlocks the client.
func (c *Client) endUpdate() {
	c.finishUpdate()
	c.mutex.Unlock()
}

// endAsyncUpdate is endUpdate for a caller that has other work to do while its request is written.
func (c *Client) endAsyncUpdate() {
	if !c.isDispatching {
		c.link.HandOffOutput()
	}
	c.endUpdate()
}

func (c *Client) finishUpdate() {
	if !c.isDispatching { // Otherwise the dispatcher flushes after its batch.
		c.flushOutput()
		if c.core.HasCompletions() {
			c.isDispatching = true
			go func() {
				c.mutex.Lock()
				c.dispatchCompletions()
				c.mutex.Unlock()
			}()
		}
	}
}

// finishReceive runs the callbacks on the reader, which saves a goroutine switch per batch.
// Behind many queued calls, a callback's own call would keep the reader from the responses to renewals.
func (c *Client) finishReceive() {
	if c.queuedCallCount.Load() >= longCallQueueLength {
		c.finishUpdate()
	} else if !c.isDispatching {
		c.isDispatching = true
		c.dispatchCompletions()
	}
}

// prepareConnection makes sessions name this process to a host agent, and to no gateway.
func (c *Client) prepareConnection(isLocal bool, position protocol.DirectoryPosition) {
	c.eventQueues.postEvent(Event{Kind: EventReconnection}) // The first connection precedes any listener.
	c.core.SetDirectoryPosition(position)
	c.core.SetProcess(nil)
	if isLocal {
		c.core.SetProcess(hostprocess.GetOwnName())
	}
}

func (c *Client) handleDialFailure(err error) {
	if errors.Is(err, gatewaylink.ErrCertificateRejected) {
		c.core.CancelCalls()
	}
}

// dispatchCompletions runs completions until none is left. The caller holds the
// mutex, which is released meanwhile, and has set isDispatching.
func (c *Client) dispatchCompletions() {
	for c.flushOutput(); c.core.HasCompletions(); c.flushOutput() {
		completions := c.core.TakeCompletions(c.spareCompletions)
		c.mutex.Unlock()
		for _, completion := range completions {
			completion.Run()
		}
		clear(completions)
		c.mutex.Lock()
		c.spareCompletions = completions
	}
	c.isDispatching = false
}

// flushOutput starts a write if there are requests, and schedules the timer.
func (c *Client) flushOutput() {
	if c.link.IsClosed() {
		return
	}
	now, deadline := c.core.Now(), min(c.core.NextDeadline(), c.link.Flush())
	if c.grantContextCount > 0 {
		deadline = min(deadline, now.Add(suspendPollInterval))
	}
	if deadline < c.timerDeadline || deadline.Sub(c.timerDeadline) > timerSlack {
		c.timerDeadline = deadline
		c.timer.Reset(deadline.Sub(clock.Now()))
	}
}

func (c *Client) handleTimer() {
	c.mutex.Lock()
	defer c.endUpdate()
	c.timerDeadline = clock.Never
	c.core.Advance(clock.Now())
	c.link.CheckLiveness()
	c.flushOutput() // Deadlines must not wait for a slow callback.
}

// resultChannel passes the result of one call to a blocked goroutine.
type resultChannel chan error

func (r resultChannel) Complete(err error) { r <- err }

// awaitCall starts a call and waits for its result. If ctx ends first, cancel
// must complete the call; with a nil cancel the call continues in the background.
func (c *Client) awaitCall(ctx context.Context, start func(clientcore.Handler), cancel func(cause error)) error {
	if cancel != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	result := make(resultChannel, 1)
	c.beginUpdate()
	start(result)
	c.endUpdate()

	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	if cancel == nil {
		return ctx.Err()
	}
	c.cancelCall(cancel, ctx.Err())
	return <-result
}

func (c *Client) cancelCall(cancel func(cause error), cause error) {
	c.beginUpdate()
	defer c.endUpdate()
	cancel(cause)
}
