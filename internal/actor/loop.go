package actor

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// maxMailboxLength bounds the messages that wait for an actor. Further ones are
// dropped, as the network might have dropped them.
const maxMailboxLength = 1 << 16

// LoopOptions connects a Loop to its node.
type LoopOptions struct {
	Role   meridianv1.Role
	Node   string
	Config func() *config.Config
	Logger *slog.Logger
	// Send must not block.
	Send func(*peerpb.Envelope)
	Fail func(error)
}

// input is a message or a callback.
type input struct {
	envelope *peerpb.Envelope
	callback func()
}

// Loop is the Environment of a real server. It runs one Actor on one goroutine.
type Loop struct {
	options    LoopOptions
	node       *config.Node
	random     *rand.Rand
	background sync.WaitGroup
	failed     bool

	mutex   sync.Mutex
	mailbox []input
	wakeup  chan struct{}
}

// NewLoop returns a loop that queues its input until Run is called.
func NewLoop(options LoopOptions) *Loop {
	return &Loop{
		options: options,
		node:    options.Config().FindNode(options.Node),
		random:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		wakeup:  make(chan struct{}, 1),
	}
}

// Run calls actor until ctx ends or the actor fails, then waits for its
// background work.
func (l *Loop) Run(ctx context.Context, actor Actor) {
	defer l.background.Wait()
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()

	var inputs []input
	for !l.failed {
		isTickDue := false
		select {
		case <-ctx.Done():
			return
		case <-l.wakeup:
		case <-ticker.C:
			isTickDue = true
		}
		l.mutex.Lock()
		inputs, l.mailbox = l.mailbox, inputs[:0]
		l.mutex.Unlock()

		// Messages precede the tick, so that a late loop does not take its own
		// delay for a peer's silence.
		for _, next := range inputs {
			if l.failed {
				return
			}
			if next.envelope != nil {
				actor.Receive(next.envelope)
			} else {
				next.callback()
			}
		}
		clear(inputs)
		if isTickDue && !l.failed {
			actor.Tick()
		}
		if !l.failed {
			actor.Flush()
		}
	}
}

// Deliver queues envelope for the actor. It never blocks.
func (l *Loop) Deliver(envelope *peerpb.Envelope) { l.enqueue(input{envelope: envelope}) }

// Post runs callback on the actor's thread, followed by Flush. It never blocks
// or drops callback; the caller bounds how many it has outstanding.
func (l *Loop) Post(callback func()) { l.enqueue(input{callback: callback}) }

func (l *Loop) enqueue(next input) {
	l.mutex.Lock()
	length := len(l.mailbox)
	if next.callback != nil || length < maxMailboxLength {
		l.mailbox = append(l.mailbox, next)
	}
	l.mutex.Unlock()
	if length == 0 {
		select {
		case l.wakeup <- struct{}{}:
		default:
		}
	}
}

// Node implements Environment. A node's own entry changes only with a restart.
func (l *Loop) Node() *config.Node { return l.node }

// Config implements Environment.
func (l *Loop) Config() *config.Config { return l.options.Config() }

// Logger implements Environment.
func (l *Loop) Logger() *slog.Logger { return l.options.Logger }

// Random implements Environment.
func (l *Loop) Random() *rand.Rand { return l.random }

// Now implements Environment.
func (l *Loop) Now() clock.Instant { return clock.Now() }

// Send implements Environment.
func (l *Loop) Send(envelope *peerpb.Envelope) {
	if l.failed {
		return
	}
	envelope.From, envelope.FromRole = l.options.Node, l.options.Role
	l.options.Send(envelope)
}

// RunInBackground implements Environment.
func (l *Loop) RunInBackground(work func() error, done func(error)) {
	l.background.Go(func() {
		err := work()
		l.Post(func() { done(err) })
	})
}

// Fail implements Environment.
func (l *Loop) Fail(err error) {
	l.failed = true
	l.options.Fail(err)
}
