// Package actortest provides the actor.Environment of unit tests.
package actortest

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Environment implements actor.Environment. Nothing happens by itself: the test advances the
// clock, delivers the messages and runs the background work.
type Environment struct {
	// Sent collects the messages while OnSend is nil.
	Sent   []*peerpb.Envelope
	OnSend func(*peerpb.Envelope)
	// OnFail must be set if the actor may fail. Otherwise Fail panics.
	OnFail func(error)
	// FlushAt is the time that the last ScheduleFlush asked for.
	FlushAt clock.Instant

	node       string
	config     *config.Config
	now        *clock.Instant
	random     *rand.Rand
	background []func()
}

// NewRandom returns a source with a fixed seed.
func NewRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

// NewEnvironment returns the environment of the node called node. The nodes of a test share cfg, now and random.
func NewEnvironment(node string, cfg *config.Config, now *clock.Instant, random *rand.Rand) *Environment {
	return &Environment{node: node, config: cfg, now: now, random: random}
}

// Node implements actor.Environment.
func (e *Environment) Node() *config.Node { return e.config.FindNode(e.node) }

// Config implements actor.Environment.
func (e *Environment) Config() *config.Config { return e.config }

// SetConfig replaces the configuration, as a reload does.
func (e *Environment) SetConfig(cfg *config.Config) { e.config = cfg }

// Logger implements actor.Environment.
func (*Environment) Logger() *slog.Logger { return slog.New(slog.DiscardHandler) }

// Random implements actor.Environment.
func (e *Environment) Random() *rand.Rand { return e.random }

// Now implements actor.Environment.
func (e *Environment) Now() clock.Instant { return *e.now }

// Send implements actor.Environment. It sets only From.
func (e *Environment) Send(envelope *peerpb.Envelope) {
	if envelope.From = e.node; e.OnSend != nil {
		e.OnSend(envelope)
	} else {
		e.Sent = append(e.Sent, envelope)
	}
}

// GetLastSent returns the last element of Sent, or nil.
func (e *Environment) GetLastSent() *peerpb.Envelope {
	if len(e.Sent) == 0 {
		return nil
	}
	return e.Sent[len(e.Sent)-1]
}

// Fail implements actor.Environment.
func (e *Environment) Fail(err error) {
	if e.OnFail == nil {
		panic(err)
	}
	e.OnFail(err)
}

// Yield implements actor.Environment.
func (*Environment) Yield() {}

// ScheduleFlush implements actor.Environment. It only sets FlushAt.
func (e *Environment) ScheduleFlush(delay time.Duration) { e.FlushAt = e.now.Add(delay) }

// RunInBackground implements actor.Environment. It queues work for RunBackgroundWork.
func (e *Environment) RunInBackground(work func() error, done func(error)) {
	e.background = append(e.background, func() { done(work()) })
}

// CountBackgroundWork returns the number of queued calls of RunInBackground.
func (e *Environment) CountBackgroundWork() int { return len(e.background) }

// RunBackgroundWork runs the queued work, but not the work that it queues in turn.
func (e *Environment) RunBackgroundWork() {
	queued := e.background
	e.background = nil
	for _, run := range queued {
		run()
	}
}

// DrainBackgroundWork runs background work until none is queued.
func (e *Environment) DrainBackgroundWork() {
	for len(e.background) > 0 {
		e.RunBackgroundWork()
	}
}

// DiscardBackgroundWork drops the queued work, as a crash does.
func (e *Environment) DiscardBackgroundWork() { e.background = nil }
