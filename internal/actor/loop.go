package actor

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/eventloop"
	"github.com/cinderholt/meridian/internal/knob"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// maxMailboxLength bounds the messages that wait for an actor. Further ones are
// dropped, as the network might have dropped them.
const maxMailboxLength = 1 << 16

// After a pass of maxHomePassTime, or for a bulk message, the actor has enough work
// for its own thread, and would delay the other users of its home loop.
var maxHomePassTime = knob.Micro("HEAVY", 500)

// LoopOptions connects a Loop to its node.
type LoopOptions struct {
	Role   meridianv1.Role
	Node   string
	Config func() *config.Config
	Logger *slog.Logger
	// Send must not block.
	Send func(*peerpb.Envelope)
	Fail func(error)
	// Home is the event loop on which the actor prefers to run. Worker, if set, runs
	// its background work, one call at a time. Both must outlast Run.
	Home, Worker *eventloop.Loop
}

// input is a message or a callback.
type input struct {
	envelope *peerpb.Envelope
	callback func()
}

// Loop is the Environment of a real server. It runs one Actor, on one goroutine
// at a time.
//
// Waking a thread costs more than handling a small batch. So an idle actor that gets
// input runs on its home loop if that is awake, and otherwise on the goroutine that
// brings the input, for one pass. The goroutine of Run takes the remaining passes.
type Loop struct {
	options    LoopOptions
	node       *config.Node
	random     *rand.Rand
	background sync.WaitGroup

	// These belong to the goroutine that has set isBusy.
	actor        Actor
	inputs       []input
	failed       bool
	isWorkerBusy bool
	// passTask is a pass on the home loop, allocated once.
	passTask func()

	mutex     sync.Mutex
	mailbox   []input
	isTickDue bool
	// isHeavy reserves the next pass for the goroutine of Run.
	isHeavy bool
	// isStopping makes a pass on another goroutine end with a handoff.
	isStopping bool
	// isBusy is also true before Run starts and after it ends.
	isBusy bool
	// handoff passes isBusy to the goroutine of Run.
	handoff chan struct{}
}

// NewLoop returns a loop that queues its input until Run is called.
func NewLoop(options LoopOptions) *Loop {
	return &Loop{
		options: options,
		node:    options.Config().FindNode(options.Node),
		random:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		isBusy:  true,
		handoff: make(chan struct{}, 1),
	}
}

// Run lets actor run until ctx ends, then waits for its background work.
func (l *Loop) Run(ctx context.Context, actor Actor) {
	defer l.background.Wait()
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()

	l.actor, l.passTask = actor, func() { l.runPass(false) }
	l.handoff <- struct{}{}
	for {
		select {
		case <-ctx.Done():
			if !l.claimActor(func() { l.isStopping = true }) {
				<-l.handoff
			}
			return
		case <-l.handoff:
			l.runPass(true)
		case <-ticker.C:
			if l.claimActor(func() { l.isTickDue = true }) && !l.options.Home.TryPost(l.passTask) {
				l.runPass(true)
			}
		}
	}
}

// Deliver passes envelope to the actor, which may run before Deliver returns.
func (l *Loop) Deliver(envelope *peerpb.Envelope) { l.submitInput(input{envelope: envelope}) }

// Post runs callback on the actor's thread, followed by Flush, possibly before it
// returns. It never drops callback; the caller bounds how many are outstanding.
func (l *Loop) Post(callback func()) { l.submitInput(input{callback: callback}) }

func (l *Loop) submitInput(next input) {
	isClaimed := l.claimActor(func() {
		if next.callback != nil || len(l.mailbox) < maxMailboxLength {
			l.mailbox = append(l.mailbox, next)
		}
		l.isHeavy = l.isHeavy || next.envelope.GetLane() == peerpb.Lane_LANE_BULK
	})
	if isClaimed && !l.options.Home.TryPost(l.passTask) {
		l.runPass(false)
	}
}

// claimActor calls addWork under the mutex. If it reports true, the actor was
// idle and the caller must run it.
func (l *Loop) claimActor(addWork func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	addWork()
	wasBusy := l.isBusy
	l.isBusy = true
	return !wasBusy
}

// exitOnPanic moves a panic to a goroutine on which nothing recovers it. A pass
// may run inside an HTTP handler, and would otherwise leave the actor busy forever.
func exitOnPanic() {
	if cause := recover(); cause != nil {
		message := fmt.Sprintf("%v\n\n%s", cause, debug.Stack())
		go func() { panic(message) }()
		select {}
	}
}

func (l *Loop) runPass(mayBeHeavy bool) {
	defer exitOnPanic()
	startedAt := time.Now()
	l.mutex.Lock()
	if l.isHeavy && !mayBeHeavy {
		l.mutex.Unlock()
		l.handoff <- struct{}{}
		return
	}
	isTickDue := l.isTickDue
	l.isHeavy = false
	l.inputs, l.mailbox, l.isTickDue = l.mailbox, l.inputs[:0], false
	l.mutex.Unlock()

	// Messages precede the tick, so that a late loop does not take its own delay
	// for a peer's silence.
	for _, next := range l.inputs {
		switch {
		case l.failed:
		case next.envelope != nil:
			l.actor.Receive(next.envelope)
		default:
			next.callback()
		}
	}
	clear(l.inputs)
	if isTickDue && !l.failed {
		l.actor.Tick()
	}
	if !l.failed {
		l.actor.Flush()
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isHeavy = l.isHeavy || time.Since(startedAt) >= maxHomePassTime
	l.isBusy = len(l.mailbox) > 0 || l.isTickDue || l.isStopping
	if l.isBusy && (l.isHeavy || l.isStopping || !l.options.Home.TryPost(l.passTask)) {
		l.handoff <- struct{}{}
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
	usesWorker := l.options.Worker != nil && !l.isWorkerBusy
	l.background.Add(1)
	task := func() {
		defer l.background.Done()
		err := work()
		l.Post(func() {
			l.isWorkerBusy = l.isWorkerBusy && !usesWorker
			done(err)
		})
	}
	if usesWorker {
		l.isWorkerBusy = true
		l.options.Worker.Post(task)
	} else {
		go task()
	}
}

// Fail implements Environment.
func (l *Loop) Fail(err error) {
	l.failed = true
	l.options.Fail(err)
}
