package clientcore

import meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"

// Watch follows the state of one lock. It stores only the latest state.
type Watch struct {
	Namespace string
	Name      string
	// WaitForAvailability retries instead of reporting ErrUnavailable or
	// ErrResourceExhausted. After its first state, a watch always does.
	WaitForAvailability bool
	// OnChange receives nil when TakeState should be called, and not again until
	// it has been.
	OnChange Handler

	call
	isEstablished bool
	revision      int64
	// latest is the state that has not been taken, if there is one.
	latest    *meridianv1.LockState
	lastTaken stateKey
}

// stateKey is the part of a state whose change is worth reporting. The zero
// value matches no state.
type stateKey struct {
	isSet, isHeld bool
	token         int64
	value         string
}

// StartWatch starts watch. done receives the error that ends it.
func (c *Core) StartWatch(watch *Watch, done Handler) {
	watch.call = call{core: c, operation: watch, done: done}
	if c.admitCall(&watch.call) {
		c.transmit(&watch.call)
	}
}

// TakeState returns the latest state, or nil if its holder and value are those
// of the previous one taken. Revisions never decrease.
func (w *Watch) TakeState() *meridianv1.LockState {
	state := w.latest
	if state == nil {
		return nil
	}
	previous := w.lastTaken
	w.latest, w.lastTaken = nil, stateKey{isSet: true, isHeld: state.Held, token: state.Token, value: string(state.Value)}
	if w.lastTaken == previous {
		return nil
	}
	return state
}

// Cancel ends the watch with cause, unless it has ended.
func (w *Watch) Cancel(cause error) {
	w.sendUnwatch()
	w.finish(cause)
}

// sendUnwatch ends the subscription that the latest transmission may have made.
func (w *Watch) sendUnwatch() {
	if w.id != 0 {
		w.core.sendRequest(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, WatchId: w.id})
	}
}

func (w *Watch) buildRequest() *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Namespace: w.Namespace, Name: w.Name}
}

func (w *Watch) handleResponse(response *meridianv1.Response) {
	if err := GetResponseError(response); err != nil {
		w.finish(err)
		return
	}
	w.isEstablished = true
	w.park()
	if response.State == nil || response.State.Revision < w.revision {
		return
	}
	if w.latest == nil {
		w.core.QueueCompletion(w.OnChange, nil)
	}
	w.latest, w.revision = response.State, response.State.Revision
}

func (w *Watch) handleUnavailable(err error) bool {
	shouldRetry := w.isEstablished || w.WaitForAvailability
	if !shouldRetry {
		w.finish(err)
	}
	return shouldRetry
}

// handleSessionLoss ends a watch whose last state may show a holder that no longer exists.
func (w *Watch) handleSessionLoss(err error) bool {
	if w.isEstablished {
		w.finish(err)
	}
	return !w.isEstablished
}
