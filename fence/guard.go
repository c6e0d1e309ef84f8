package fence

import "sync"

// Guard fences a resource that lives in this process's memory. It keeps the marks
// of each lock until the process exits, so it cannot fence state that survives a restart.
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
	if err := claim.Validate(lock); err != nil {
		return err
	}
	value, exists := g.locks.Load(lock)
	if !exists {
		created := &guardedLock{}
		created.finished.L = &created.mutex
		value, _ = g.locks.LoadOrStore(lock, created)
	}
	state := value.(*guardedLock)
	if err := state.startOperation(lock, claim); err != nil {
		return err
	}
	defer state.finishOperation(claim)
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
	// newest has the highest token, and floor is the highest token of another mode.
	newest Claim
	floor  int64
	// slotMarks has the highest token of each slot since the mode last changed.
	slotMarks map[int]int64

	// All running operations have the mode of lastStarted.
	lastStarted  Claim
	runningCount int
	runningSlots map[int]bool
}

// startOperation raises the marks before it waits, so that stale holders cannot starve their successor.
func (l *guardedLock) startOperation(lock string, claim Claim) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		if err := l.raiseMarks(lock, claim); err != nil {
			return err
		}
		if l.runningCount == 0 || claim.sharesModeWith(l.lastStarted) && !l.runningSlots[claim.Slot] {
			break
		}
		l.finished.Wait()
	}
	l.lastStarted = claim
	l.runningCount++
	if claim.Permits > 0 {
		l.runningSlots[claim.Slot] = true
	}
	return nil
}

func (l *guardedLock) finishOperation(claim Claim) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runningCount--
	delete(l.runningSlots, claim.Slot)
	l.finished.Broadcast()
}

func (l *guardedLock) raiseMarks(lock string, claim Claim) error {
	floor, slotMarks := l.floor, l.slotMarks
	if !claim.sharesModeWith(l.newest) {
		floor, slotMarks = l.newest.Token, nil
	}
	if err := CompareToken(lock, claim.Token, max(floor, slotMarks[claim.Slot])); err != nil {
		return err
	}
	if claim.Permits > 0 {
		if slotMarks == nil {
			slotMarks = map[int]int64{}
		}
		if l.runningSlots == nil {
			l.runningSlots = map[int]bool{}
		}
		slotMarks[claim.Slot] = claim.Token
	}
	l.floor, l.slotMarks = floor, slotMarks
	if claim.Token >= l.newest.Token {
		l.newest = claim
	}
	return nil
}
