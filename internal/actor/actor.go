// Package actor separates protocol logic from I/O.
//
// Each role of a node (gateway router, regional replica, global voter) is an
// Actor: single-threaded and deterministic, with no goroutines, timers, sockets
// or dependence on map iteration order. It reaches the outside only through its
// Environment. A server runs it on a Loop; the simulator runs the same code on a
// simulated clock, network and disk.
package actor

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// TickInterval is the nominal time between calls of Actor.Tick.
const TickInterval = 20 * time.Millisecond

// Actor is one role of a node. Its methods never block or run concurrently.
type Actor interface {
	// Receive handles a message. The actor may retain it but not modify it.
	Receive(envelope *peerpb.Envelope)
	// Tick checks timeouts. Ticks may be late or skipped.
	Tick()
	// Flush follows each run of Receive, Tick and callback calls. It sends
	// what they accumulated, so batches form without a timer.
	Flush()
}

// Environment is an actor's access to the outside. Only the actor's own thread
// may call it.
type Environment interface {
	// Node returns this node's entry in the configuration.
	Node() *config.Node
	// Config returns the current configuration. A reload replaces the pointer.
	Config() *config.Config
	Logger() *slog.Logger
	Random() *rand.Rand
	// Now reads the clock. The result is never cached.
	Now() clock.Instant
	// Send sets From, FromRole and FromGroup, and delivers envelope at best effort. It
	// takes ownership of envelope; the body may be shared but not modified.
	Send(envelope *peerpb.Envelope)
	// RunInBackground calls work, which may block on the disk, on another
	// thread, and then calls done with its result on the actor's thread.
	RunInBackground(work func() error, done func(error))
	// Yield lets the messages and background work so far proceed before the actor's Flush ends.
	// It may cost a thread's wake-up, so it is for the parts of a long computation.
	Yield()
	// ScheduleFlush makes a Flush follow within about delay. One that was scheduled
	// for an earlier time replaces it, so each Flush that defers work calls it again.
	ScheduleFlush(delay time.Duration)
	// Fail stops the node. The actor gets no further calls after the current one,
	// in which Send and RunInBackground then do nothing.
	Fail(err error)
}
