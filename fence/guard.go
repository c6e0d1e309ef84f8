package fence

import (
	"context"
	"fmt"
	"sync"
)

// Guard fences a resource that lives in this process's memory. It keeps the marks
// of each lock until the process exits, so state that survives a restart needs package servicefence.
//
// The zero value is ready for concurrent use. It must not be copied after first use.
type Guard struct {
	locks sync.Map // lock name -> *guardedLock
}

// Do raises the mark of lock to token, runs operation and returns its error. If
// token is below the mark, it returns ErrStaleToken instead. The mark stays raised
// if operation fails.
//
// Operations on one lock run one at a time, so operation must not call the Guard
// with the same lock. Operations on different locks run concurrently.
func (g *Guard) Do(lock string, token int64, operation func() error) error {
	return g.DoWithClaim(lock, Claim{Token: token}, operation)
}

// DoWithClaim is Do for a grant of any mode. Operations run concurrently unless their claims conflict.
func (g *Guard) DoWithClaim(lock string, claim Claim, operation func() error) error {
	return g.runOperation(context.Background(), lock, claim, nil, operation)
}

// DoContext is DoWithClaim for an operation that can block, for example on a paused holder's connection.
// When a later conflicting claim arrives, it cancels the operation's context with a cause that wraps
// ErrStaleToken. The later operation still waits for this one to return. The end of ctx ends such a wait.
func (g *Guard) DoContext(ctx context.Context, lock string, claim Claim, operation func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	return g.runOperation(ctx, lock, claim, &cancel, func() error { return operation(ctx) })
}

// runOperation takes a nil cancel if operation cannot be canceled.
func (g *Guard) runOperation(ctx context.Context, lock string, claim Claim, cancel *context.CancelCauseFunc, operation func() error) error {
	if err := claim.Validate(lock); err != nil {
		return err
	}
	value, exists := g.locks.Load(lock)
	if !exists {
		created := &guardedLock{runningSlots: map[int]bool{}, cancelable: map[*context.CancelCauseFunc]Claim{}}
		created.finished.L = &created.mutex
		value, _ = g.locks.LoadOrStore(lock, created)
	}
	state := value.(*guardedLock)
	if err := state.startOperation(ctx, lock, claim, cancel); err != nil {
		return err
	}
	defer state.finishOperation(claim, cancel)
	return operation()
}

// Advance raises the mark of lock to token, or returns ErrStaleToken. Once it has
// returned nil, no operation with a lower token is running or will run.
func (g *Guard) Advance(lock string, token int64) error {
	return g.AdvanceClaim(lock, Claim{Token: token})
}

// AdvanceClaim is Advance for a grant of any mode. It excludes the operations of earlier conflicting grants.
func (g *Guard) AdvanceClaim(lock string, claim Claim) error {
	return g.DoWithClaim(lock, claim, func() error { return nil })
}

type guardedLock struct {
	mutex    sync.Mutex
	finished sync.Cond
	marks    Marks

	// All running operations have the mode of lastStarted.
	lastStarted  Claim
	runningCount int
	runningSlots map[int]bool
	cancelable   map[*context.CancelCauseFunc]Claim
}

// startOperation raises the marks before it waits, so that stale holders cannot starve their successor.
func (l *guardedLock) startOperation(ctx context.Context, lock string, claim Claim, cancel *context.CancelCauseFunc) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		if err := l.marks.Raise(lock, claim); err != nil {
			return err
		}
		if l.runningCount == 0 || claim.sharesModeWith(l.lastStarted) && !l.runningSlots[claim.Slot] {
			break
		}
		l.cancelStaleOperations(lock, claim)
		if err := l.waitForFinish(ctx); err != nil {
			return err
		}
	}
	l.lastStarted = claim
	l.runningCount++
	if claim.Permits > 0 {
		l.runningSlots[claim.Slot] = true
	}
	if cancel != nil {
		l.cancelable[cancel] = claim
	}
	return nil
}

func (l *guardedLock) cancelStaleOperations(lock string, successor Claim) {
	for cancel, running := range l.cancelable {
		if running.Token < successor.Token && running.conflictsWith(successor) {
			(*cancel)(fmt.Errorf("%w: token %d for lock %q has the successor %d", ErrStaleToken, running.Token, lock, successor.Token))
			delete(l.cancelable, cancel)
		}
	}
}

// waitForFinish returns once an operation has finished or ctx has ended. The caller holds the mutex.
func (l *guardedLock) waitForFinish(ctx context.Context) error {
	stop := context.AfterFunc(ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.finished.Broadcast()
	})
	defer stop()
	l.finished.Wait()
	return ctx.Err()
}

func (l *guardedLock) finishOperation(claim Claim, cancel *context.CancelCauseFunc) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	delete(l.runningSlots, claim.Slot)
	delete(l.cancelable, cancel)
	l.finished.Broadcast()
}
