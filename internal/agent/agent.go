// Package agent is the host agent's I/O: it connects a multiplexer.Multiplexer to a Unix
// socket, a gateway, and the kernel's reports of process exits. See docs/operating/agent.md.
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/agent/multiplexer"
	"github.com/cinderholt/meridian/internal/client/gatewaylink"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	acceptWarning    = "cannot accept a connection"
	acceptRetryDelay = 50 * time.Millisecond
	// warningInterval is the shortest time between two warnings with one message.
	warningInterval = 10 * time.Second
)

// Agent serves the processes of one host.
type Agent struct {
	logger          *slog.Logger
	poller          *netio.Poller
	connectionLimit int
	goroutines      sync.WaitGroup
	// rejections belongs to the goroutine of Serve.
	rejections rejectionCache

	// mutex guards the fields below, and all streams.
	mutex       sync.Mutex
	multiplexer *multiplexer.Multiplexer
	link        *gatewaylink.Link
	// nextConnection is closed, and replaced, when a gateway connects.
	nextConnection  chan struct{}
	timer           *time.Timer
	timerDeadline   clock.Instant
	nextIdleCheckAt clock.Instant
	processes       map[processKey]*process
	coalescing      coalescing
	// connections is keyed by descriptor.
	connections map[int]*connection
	// paused has the connections that are not read. None can continue before resumeAt.
	paused   []*connection
	resumeAt clock.Instant
	// unflushed has the connections whose streams have new output.
	unflushed []*connection
	warnedAt  map[string]time.Time
}

// New returns an agent that will use the gateways of config. It fails only if config is invalid.
func New(config gatewaylink.Config, logger *slog.Logger) (*Agent, error) {
	for _, endpoint := range config.Endpoints {
		if _, isLocal := gatewaylink.CutSocketPath(endpoint); isLocal {
			return nil, fmt.Errorf("an agent's endpoint (%q) must be a gateway's host:port", endpoint)
		}
	}
	a := &Agent{
		logger: logger, multiplexer: multiplexer.New(clock.Now()), nextConnection: make(chan struct{}),
		timerDeadline: clock.Never, warnedAt: map[string]time.Time{},
		connectionLimit: getConnectionLimit(), processes: map[processKey]*process{}, connections: map[int]*connection{},
	}
	var err error
	a.link, err = gatewaylink.New(config, &a.mutex, a.multiplexer, gatewaylink.Hooks{
		PrepareConnection: a.announceConnection, FinishUpdate: a.flushOutput, FinishReceive: a.finishReceive,
		ReportDialFailure: a.handleDialFailure,
	})
	return a, err
}

// Serve accepts clients until ctx ends, and then closes listener. Stopping releases no lock.
func (a *Agent) Serve(ctx context.Context, listener *Listener) error {
	defer listener.Close()
	sleeper, err := netio.NewSleeper()
	if err != nil {
		return fmt.Errorf("create a timer: %w", err)
	}
	defer sleeper.Close()
	a.coalescing.sleeper = sleeper
	if a.poller, err = netio.NewPoller(); err != nil {
		return fmt.Errorf("create a socket poller: %w", err)
	}
	a.beginUpdate()
	a.timer = time.AfterFunc(math.MaxInt64, a.handleTimer)
	a.link.ConnectInBackground(protocol.StreamsCapability)
	a.endUpdate()
	a.goroutines.Go(a.readRequests)
	defer a.stop()

	context.AfterFunc(ctx, func() { _ = listener.socket.SetDeadline(time.Now()) })
	for ctx.Err() == nil {
		if socket, err := listener.socket.AcceptUnix(); err == nil {
			a.acceptConnection(socket)
		} else if ctx.Err() == nil {
			a.beginUpdate()
			a.logWarning(acceptWarning, err.Error())
			a.endUpdate()
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (a *Agent) stop() {
	a.beginUpdate()
	a.link.Close(errors.New("it is stopping"))
	a.timer.Stop()
	for _, p := range a.processes {
		for c := range p.connections {
			c.close()
			a.removeConnection(c)
		}
	}
	a.endUpdate()
	a.poller.Interrupt()
	a.goroutines.Wait()
	a.poller.Close()
}

func (a *Agent) beginUpdate() {
	a.mutex.Lock()
	a.multiplexer.Advance(clock.Now())
}

func (a *Agent) endUpdate() {
	a.flushOutput()
	a.mutex.Unlock()
}

// flushOutput starts the writes in both directions, and schedules the timer. It never blocks.
func (a *Agent) flushOutput() {
	for a.resumeAt <= a.multiplexer.Now() || len(a.unflushed) > 0 {
		if a.resumeAt <= a.multiplexer.Now() {
			a.resumeConnections()
		}
		for len(a.unflushed) > 0 {
			last := len(a.unflushed) - 1
			c := a.unflushed[last]
			a.unflushed = slices.Delete(a.unflushed, last, last+1)
			c.startWrite()
		}
	}
	deadline := min(a.link.Flush(), a.multiplexer.NextDeadline(), a.resumeAt, a.nextIdleCheckAt)
	if deadline < a.timerDeadline && !a.link.IsClosed() {
		a.timerDeadline = deadline
		a.timer.Reset(deadline.Sub(clock.Now()))
	}
}

func (a *Agent) handleTimer() {
	a.beginUpdate()
	defer a.endUpdate()
	a.timerDeadline = clock.Never
	a.link.CheckLiveness()
	if now := a.multiplexer.Now(); now >= a.nextIdleCheckAt {
		a.nextIdleCheckAt = now.Add(idleCheckInterval)
		a.closeIdleConnections()
	}
}

func (a *Agent) announceConnection(bool, protocol.DirectoryPosition) {
	close(a.nextConnection)
	a.nextConnection = make(chan struct{})
	go a.logger.Info("connected to a gateway", "region", a.link.Region())
}

func (a *Agent) handleDialFailure(err error) {
	if errors.Is(err, gatewaylink.ErrCertificateRejected) {
		a.multiplexer.SetCertificateRejected()
	}
	a.logWarning("no gateway is reachable", err.Error())
}

// logWarning requires the mutex, so another goroutine does the write, which may block.
func (a *Agent) logWarning(message, cause string) {
	if time.Since(a.warnedAt[message]) >= warningInterval {
		a.warnedAt[message] = time.Now()
		go a.logger.Warn(message, "error", cause)
	}
}
