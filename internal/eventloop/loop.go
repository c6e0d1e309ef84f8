// Package eventloop serves many sockets, and tasks, on one thread.
//
// On the request path, waking a thread or moving state to another core's cache
// costs more than the work itself (journal/event-loops.md). A loop therefore waits
// in the kernel instead of the Go scheduler, and does not sleep while events are
// frequent.
package eventloop

import (
	"errors"
	"fmt"
	"github.com/cinderholt/meridian/internal/knob"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxEventCount bounds the sockets of one round, and so the delay of its tasks.
	maxEventCount               = 256
	noTimeout     time.Duration = -1
)

// Handler reads a socket.
type Handler interface {
	// HandleInput runs on the loop while the socket has input or is shut down.
	HandleInput()
}

// Loop works in rounds: it calls the handlers of the readable sockets, and then
// runs the posted tasks. Its methods are safe for concurrent use, except as noted.
type Loop struct {
	// These fields belong to the loop's goroutine.
	poller        poller
	spin          spinPolicy
	partition     Partition
	tid           int
	afterInput    func()
	roundTime     time.Time
	ready         []int
	readyHandlers []Handler
	runningTasks  []func()
	isStopping    bool

	waker   waker
	stopped chan struct{}
	// hasTasks and isAsleep change only under the mutex. isAsleep is true from the
	// decision to sleep until the first wake-up.
	hasTasks, isAsleep atomic.Bool

	mutex sync.Mutex
	// handlers is indexed by descriptor.
	handlers  []Handler
	tasks     []func()
	isStopped bool
}

// Partition is one of Count equal parts of the process's CPUs. The zero value is all of them.
type Partition struct{ Index, Count int }

var owners sync.Map

// Options configures a Loop.
type Options struct {
	// SpinLimit is how long the loop polls before it sleeps, while events arrive at
	// less than half of that apart.
	SpinLimit time.Duration
	Partition Partition
	// AfterInput, if set, runs between a round's handlers and its tasks.
	AfterInput func()
}

// Start runs a loop until Stop.
func Start(options Options) (*Loop, error) {
	l := &Loop{spin: spinPolicy{limit: options.SpinLimit}, partition: options.Partition, afterInput: options.AfterInput, stopped: make(chan struct{})}
	if err := l.poller.open(); err != nil {
		return nil, fmt.Errorf("create a socket poller: %w", err)
	}
	err := l.waker.open()
	if err == nil {
		err = l.Add(l.waker.readDescriptor, &l.waker)
	}
	if err != nil {
		l.closeDescriptors()
		return nil, fmt.Errorf("create an event loop's pipe: %w", err)
	}
	addProcessors(1)
	go l.run()
	return l, nil
}

// Stop runs the tasks that were posted before it, and ends the loop. The caller
// must have removed all sockets.
func (l *Loop) Stop() {
	l.Post(func() { l.isStopping = true })
	<-l.stopped
	addProcessors(-1)
}

// Add makes the loop serve descriptor.
func (l *Loop) Add(descriptor int, handler Handler) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.poller.add(descriptor); err != nil {
		return os.NewSyscallError("add a socket to the poller", err)
	}
	if missingCount := descriptor + 1 - len(l.handlers); missingCount > 0 {
		l.handlers = append(l.handlers, make([]Handler, missingCount)...)
	}
	l.handlers[descriptor] = handler
	return nil
}

// Remove reverses Add. Only the handler of descriptor may call it, so that a
// descriptor is never reused within a round.
func (l *Loop) Remove(descriptor int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handlers[descriptor] = nil
	_ = l.poller.remove(descriptor) // It fails only for a descriptor that was not added.
}

// GetRoundTime returns when the current round began. Only handlers and tasks may call it.
func (l *Loop) GetRoundTime() time.Time { return l.roundTime }

// IsAsleep reports whether Post would have to wake the loop.
func (l *Loop) IsAsleep() bool { return l.isAsleep.Load() }

// Post runs task on the loop, unless that has stopped. The caller bounds how many
// tasks are outstanding.
func (l *Loop) Post(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isAsleep.Swap(false) {
		l.waker.wake()
	}
	l.addTaskLocked(task)
}

// TryPost is Post, but reports false instead of waking the loop.
func (l *Loop) TryPost(task func()) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !l.isAsleep.Load() && l.addTaskLocked(task)
}

func (l *Loop) addTaskLocked(task func()) bool {
	if !l.isStopped {
		l.tasks = append(l.tasks, task)
		l.hasTasks.Store(true)
	}
	return !l.isStopped
}

func (l *Loop) run() {
	if s := knob.Int("SLICE", 0); s > 0 {
		runtime.LockOSThread()
		knob.Slice(0, s)
	}
	if pin == 1 {
		l.partition.bindThread()
	}
	for !l.isStopping {
		l.rebind()
		l.waitForEvents()
		l.callHandlers()
		l.runTasks()
	}
	l.mutex.Lock()
	l.isStopped = true
	l.mutex.Unlock()
	l.runTasks()
	l.closeDescriptors()
	close(l.stopped)
}

func (l *Loop) waitForEvents() {
	idleSince := time.Now()
	l.roundTime = idleSince
	if l.pollEvents(0) {
		return
	}
	if !l.spinUntil(l.spin.getDeadline(idleSince)) {
		l.sleep()
	}
	l.spin.recordIdleTime(l.roundTime.Sub(idleSince))
}

func (l *Loop) spinUntil(deadline time.Time) (hasEvents bool) {
	for !hasEvents && l.roundTime.Before(deadline) {
		if yields > 0 {
			yieldThread()
		}
		hasEvents = l.pollEvents(0)
		now := time.Now()
		l.spin.recordPoll(l.roundTime, now)
		l.roundTime = now
	}
	return hasEvents
}

func (l *Loop) sleep() {
	if l.setAsleep(true) {
		if !l.pollEvents(maxRawWait) {
			l.pollEvents(noTimeout)
		}
		l.setAsleep(false)
		l.roundTime = time.Now()
	}
}

// setAsleep returns the new state. A loop that has tasks stays awake.
func (l *Loop) setAsleep(isAsleep bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isAsleep.Store(isAsleep && len(l.tasks) == 0)
	return l.isAsleep.Load()
}

func (l *Loop) pollEvents(timeout time.Duration) (hasEvents bool) {
	var err error
	if l.ready, err = l.poller.wait(l.ready[:0], timeout); err != nil && !errors.Is(err, unix.EINTR) {
		panic(fmt.Sprintf("poll sockets: %v", err))
	}
	return len(l.ready) > 0 || l.hasTasks.Load()
}

func (l *Loop) callHandlers() {
	if len(l.ready) == 0 {
		return
	}
	l.mutex.Lock()
	for _, descriptor := range l.ready {
		l.readyHandlers = append(l.readyHandlers, l.handlers[descriptor])
	}
	l.mutex.Unlock()
	for _, handler := range l.readyHandlers {
		handler.HandleInput()
	}
	clear(l.readyHandlers)
	l.readyHandlers = l.readyHandlers[:0]
	if l.afterInput != nil {
		l.afterInput()
	}
}

func (l *Loop) runTasks() {
	if !l.hasTasks.Load() {
		return
	}
	l.mutex.Lock()
	l.runningTasks, l.tasks = l.tasks, l.runningTasks[:0]
	l.hasTasks.Store(false)
	l.mutex.Unlock()
	for _, task := range l.runningTasks {
		task()
	}
	clear(l.runningTasks)
}

func (l *Loop) closeDescriptors() {
	l.waker.close()
	_ = unix.Close(l.poller.descriptor)
}
