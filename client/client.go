// Package client is the Go client of Meridian, a lock and leader election service.
//
// A [Client] keeps one connection to a gateway. A [Session] acquires locks,
// which are named "namespace/name", and is renewed in the background. A [Grant]
// is a held lock: it has a fencing token, and a context that ends when the lock
// is lost. All methods are safe for concurrent use.
//
// # Callbacks
//
// A method whose name ends in Async calls its callback exactly once, never on
// the caller's stack. A Client runs its callbacks one at a time and may read no
// responses meanwhile, so a callback must not block or call a blocking method.
// It may call Async methods; their requests are written together.
package client

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/client/gatewaylink"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// closeTimeout bounds how long Client.Close waits for acknowledgements.
const closeTimeout = 2 * time.Second

// Client is a connection to a Meridian cluster. It reconnects and fails over
// between its endpoints by itself, without losing locks.
type Client struct {
	closeOnce func() error
	// hasListener saves an acquisition the mutex that guards eventQueues.
	hasListener atomic.Bool

	// callerMutex is held by the one call that waits for mutex. The reader, the writer and the timer,
	// which renew the sessions, thus never queue behind thousands of goroutines.
	callerMutex     sync.Mutex
	queuedCallCount atomic.Int32
	// mutex guards the fields below, and the state of all sessions and grants.
	mutex sync.Mutex
	core  *clientcore.Core
	link  *gatewaylink.Link

	isDispatching    bool
	spareCompletions []clientcore.Completion

	timer         *time.Timer
	timerDeadline clock.Instant
	// grantContextCount counts the grant contexts that have not ended.
	grantContextCount int
	eventQueues       eventQueues
}

// Connect returns a client once one of config.Endpoints has answered. If none
// does, it fails with ErrUnavailable and the cause for each, or keeps trying if
// options has [WithWaitForAvailability]. ctx bounds only this call.
func Connect(ctx context.Context, config Config, options ...CallOption) (*Client, error) {
	var seed [32]byte
	cryptorand.Read(seed[:])
	c := &Client{core: clientcore.New(clock.Now(), rand.New(rand.NewChaCha8(seed)))}
	c.core.SetWallTime(time.Now())
	c.closeOnce = sync.OnceValue(c.shutDown)
	c.timer, c.timerDeadline = time.AfterFunc(math.MaxInt64, c.handleTimer), clock.Never
	c.timer.Stop() // flushOutput starts it.

	var err error
	c.link, err = gatewaylink.New(gatewaylink.Config(config), &c.mutex, c.core, gatewaylink.Hooks{
		PrepareConnection: c.prepareConnection, FinishUpdate: c.finishUpdate, FinishReceive: c.finishReceive, ReportDialFailure: c.handleDialFailure,
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	if err := c.link.Connect(ctx, mergeCallOptions(options).waitForAvailability); err != nil {
		return nil, fmt.Errorf("%w: no gateway is reachable: %w", ErrUnavailable, err)
	}
	return c, nil
}

// Region returns the region of the connected gateway, or "" between connections.
func (c *Client) Region() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.link.Region()
}

// Close closes every session as [Session.Close] does, and then the
// connection. It waits at most 2 s, and as much longer as the stop timeout of an
// unreleased grant exceeds the default. After an error, the locks that were not freed
// expire with their sessions. Calls in progress fail with ErrClosed. An election of
// [Client.RunElector] is freed only after its call of Lead has returned.
func (c *Client) Close() error { return c.closeOnce() }

func (c *Client) shutDown() error {
	result := make(resultChannel, 1)
	c.beginUpdate()
	c.core.Close(result)
	// The connection must renew the sessions until their stop timeouts have passed.
	timeout := time.After(closeTimeout + max(c.core.GetCloseDelay()-DefaultStopTimeout, 0))
	c.endUpdate()
	var err error
	select {
	case err = <-result:
	case <-timeout:
		err = context.DeadlineExceeded
	}

	c.beginUpdate()
	defer c.eventQueues.waitUntilDrained()
	defer c.endUpdate()
	c.timer.Stop()
	c.link.Close(ErrClosed)
	c.core.Abort()
	if err != nil {
		return fmt.Errorf("close sessions: %w", err)
	}
	return nil
}
