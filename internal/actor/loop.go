package actor

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxMailboxLength bounds the messages that wait for an actor. Further ones are
// dropped, as the network might have dropped them.
const maxMailboxLength = 1 << 16

// saturationTime is much longer than a pass of a loop that keeps up with its input.
const saturationTime = 2 * time.Millisecond

const longPassTickCount = 2

// LoopOptions connects a Loop to its node.
type LoopOptions struct {
	Role meridianv1.Role
	// Group is empty unless the actor is a replica.
	Group  string
	Node   string
	Config func() *config.Config
	Logger *slog.Logger
	Ticker *Ticker
	// Send may hold an envelope until FlushOutput, which ends each pass. Neither may block.
	Send        func(*peerpb.Envelope)
	FlushOutput func()
	Fail        func(error)
	// OnLongPass may be nil. It is called on another goroutine, at each tick of a pass that has spanned longPassTickCount,
	// provided that the actor has taken an input or read the clock since the previous tick.
	OnLongPass func()
}

// input is a message or a callback.
type input struct {
	envelope *peerpb.Envelope
	callback func()
}

// Loop is the Environment of a real server. It runs one Actor, on one goroutine
// at a time.
//
// Waking a thread costs more than handling a small batch. So the goroutine that
// brings input to an idle actor runs it, for one pass. Input that arrives
// meanwhile goes to the goroutine of Run, and the caller returns to its socket.
// A pass never contains that of another actor: see Forward.
type Loop struct {
	options    LoopOptions
	node       *config.Node
	random     *rand.Rand
	background workerPool

	// These belong to the goroutine that has set isBusy.
	actor  Actor
	inputs []input
	failed bool
	// recipients are the loops that have input from Forward in the current pass.
	recipients []*Loop
	// tickCount is Ticker.countTicks at the last tick.
	tickCount int64
	// flushTimer expires at flushAt.
	flushTimer *time.Timer
	flushAt    time.Time
	// busySince is zero, or the start of the first pass since the actor was idle.
	busySince time.Time

	// hasProgressed is cleared at each tick.
	hasProgressed atomic.Bool

	mutex           sync.Mutex
	mailbox         []input
	isPassRequested bool
	// passTickCount is Ticker.countTicks at the start of the last pass.
	passTickCount int64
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
		options:    options,
		node:       options.Config().FindNode(options.Node),
		random:     rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		isBusy:     true,
		background: workerPool{jobs: make(chan func())},
		handoff:    make(chan struct{}, 1),
	}
}

// Run lets actor run until ctx ends, then waits for its background work.
func (l *Loop) Run(ctx context.Context, actor Actor) {
	defer l.background.stop()
	l.options.Ticker.addLoop(l)
	defer l.options.Ticker.removeLoop(l)

	l.actor, l.tickCount = actor, l.options.Ticker.countTicks()
	l.handoff <- struct{}{}
	for {
		select {
		case <-ctx.Done():
			if !l.claimActor(func() { l.isStopping = true }) {
				<-l.handoff
			}
			return
		case <-l.handoff:
			l.runPass()
		}
	}
}

func (l *Loop) requestPass() {
	if l.claimActor(func() { l.isPassRequested = true }) {
		l.runPass()
	}
}

// reportLongPass precedes the ticker's requestPass.
func (l *Loop) reportLongPass() {
	l.mutex.Lock()
	isLong := l.isBusy && l.options.Ticker.countTicks()-l.passTickCount >= longPassTickCount
	l.mutex.Unlock()
	if hasProgressed := l.hasProgressed.Swap(false); isLong && hasProgressed && l.options.OnLongPass != nil {
		l.options.OnLongPass()
	}
}

func (l *Loop) recordProgress() {
	if !l.hasProgressed.Load() { // A load costs less than a store.
		l.hasProgressed.Store(true)
	}
}

// Deliver passes envelope to the actor, which may run before Deliver returns.
func (l *Loop) Deliver(envelope *peerpb.Envelope) { l.submitInput(input{envelope: envelope}) }

// Enqueue is Deliver for an envelope whose pass would keep the caller from its socket for too long.
func (l *Loop) Enqueue(envelope *peerpb.Envelope) {
	if l.claimActor(func() { l.addInputLocked(input{envelope: envelope}) }) {
		handOff(l)
	}
}

// Post runs callback on the actor's thread, followed by Flush, possibly before it
// returns. It never drops callback; the caller bounds how many are outstanding.
func (l *Loop) Post(callback func()) { l.submitInput(input{callback: callback}) }

// Forward passes envelope from this loop's actor, which must be the caller, to that of recipient.
// An idle recipient runs after this pass, so it delays neither this actor's other messages nor its next input.
func (l *Loop) Forward(recipient *Loop, envelope *peerpb.Envelope) {
	recipient.mutex.Lock()
	recipient.addInputLocked(input{envelope: envelope})
	recipient.mutex.Unlock()
	if !slices.Contains(l.recipients, recipient) {
		l.recipients = append(l.recipients, recipient)
	}
}

func (l *Loop) submitInput(next input) {
	if l.claimActor(func() { l.addInputLocked(next) }) {
		l.runPass()
	}
}

func (l *Loop) addInputLocked(next input) {
	if next.callback != nil || len(l.mailbox) < maxMailboxLength {
		l.mailbox = append(l.mailbox, next)
	}
}

// claimForMailbox reports true if the actor was idle and has input. The caller must then run it.
func (l *Loop) claimForMailbox() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isClaimed := !l.isBusy && len(l.mailbox) > 0
	l.isBusy = l.isBusy || isClaimed
	return isClaimed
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

// runPass runs the claimed actor, and then one idle recipient of its envelopes. Any others run
// on their own goroutines, so two actors that answer each other cannot keep the caller from its socket.
func (l *Loop) runPass() {
	defer exitOnPanic()
	l.handleInputs()
	if next := l.releaseActor(); next != nil {
		next.handleInputs()
		handOff(next.releaseActor())
	}
}

func (l *Loop) handleInputs() {
	if l.busySince.IsZero() {
		l.busySince = time.Now()
	}
	l.mutex.Lock()
	l.inputs, l.mailbox, l.isPassRequested = l.mailbox, l.inputs[:0], false
	tickCount := l.options.Ticker.countTicks()
	l.passTickCount = tickCount
	l.mutex.Unlock()

	// Messages precede the tick, so that a late loop does not take its own delay
	// for an unresponsive peer.
	for _, next := range l.inputs {
		l.recordProgress()
		switch {
		case l.failed:
		case next.envelope != nil:
			l.actor.Receive(next.envelope)
		default:
			next.callback()
		}
	}
	clear(l.inputs)
	if tickCount != l.tickCount && !l.failed {
		l.tickCount = tickCount
		l.actor.Tick()
	}
	if !l.failed {
		l.actor.Flush()
		l.options.FlushOutput()
	}
}

// releaseActor ends a pass. It returns nil, or a recipient that the caller has thereby claimed.
func (l *Loop) releaseActor() (next *Loop) {
	next = l.claimRecipient()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isBusy = len(l.mailbox) > 0 || l.isPassRequested || l.isStopping; l.isBusy {
		l.handoff <- struct{}{}
	} else {
		l.busySince = time.Time{}
	}
	return next
}

// claimRecipient returns nil, or one idle recipient that the caller must run. It starts the others.
func (l *Loop) claimRecipient() (claimed *Loop) {
	for _, recipient := range l.recipients {
		if recipient.claimForMailbox() {
			handOff(claimed)
			claimed = recipient
		}
	}
	clear(l.recipients)
	l.recipients = l.recipients[:0]
	return claimed
}

// handOff makes the goroutine of Run take the next pass of claimed, unless that is nil.
func handOff(claimed *Loop) {
	if claimed != nil {
		claimed.handoff <- struct{}{}
	}
}

// Node implements Environment. Only Config has the current AdditionalGroups.
func (l *Loop) Node() *config.Node { return l.node }

// Config implements Environment.
func (l *Loop) Config() *config.Config { return l.options.Config() }

// Logger implements Environment.
func (l *Loop) Logger() *slog.Logger { return l.options.Logger }

// Random implements Environment.
func (l *Loop) Random() *rand.Rand { return l.random }

// Now implements Environment.
func (l *Loop) Now() clock.Instant {
	l.recordProgress()
	return clock.Now()
}

// WallTime reads the wall clock.
func (l *Loop) WallTime() time.Time { return time.Now() }

// Send implements Environment.
func (l *Loop) Send(envelope *peerpb.Envelope) {
	if l.failed {
		return
	}
	SetSender(envelope, l.options.Node, l.options.Role, l.options.Group)
	l.options.Send(envelope)
}

// RunInBackground implements Environment.
func (l *Loop) RunInBackground(work func() error, done func(error)) {
	if l.failed {
		return
	}
	l.background.startJob(func() {
		err := work()
		l.Post(func() { done(err) })
	})
}

// IsSaturated reports whether the actor has not been idle for saturationTime. Its thread then limits its rate, so
// socket writes belong on another one, although that takes a wake-up. Only the actor's own thread may call it.
func (l *Loop) IsSaturated() bool {
	return !l.busySince.IsZero() && time.Since(l.busySince) >= saturationTime
}

// Yield implements Environment.
func (l *Loop) Yield() {
	l.options.FlushOutput()
	handOff(l.claimRecipient())
	// Go queues a woken goroutine behind its waker, and another thread takes about 0.1 ms to steal it.
	// But the actor then continues on that thread, with cold caches, which a saturated one cannot afford.
	if l.background.hasUnstartedJob() && !l.IsSaturated() {
		runtime.Gosched()
	}
}

// ScheduleFlush implements Environment.
func (l *Loop) ScheduleFlush(delay time.Duration) {
	if delay <= 0 {
		l.requestPass() // The caller's pass is in progress, so this one follows it.
		return
	}
	if remainder := time.Until(l.flushAt); remainder > 0 && remainder <= delay {
		return
	}
	if l.flushAt = time.Now().Add(delay); l.flushTimer == nil {
		l.flushTimer = time.AfterFunc(delay, l.requestPass)
	} else {
		l.flushTimer.Reset(delay)
	}
}

// Fail implements Environment.
func (l *Loop) Fail(err error) {
	l.failed = true
	l.options.Fail(err)
}
