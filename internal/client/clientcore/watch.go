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

	watchCall
	// latest has the highest revision so far. isSignaled is set from OnChange until TakeState.
	latest     *meridianv1.LockState
	isSignaled bool
	lastTaken  stateKey
}

// stateKey is the part of a state whose change is worth reporting. The zero
// value matches no state.
type stateKey struct {
	isSet, isHeld, isStale bool
	token, newestToken     int64
	holderCount            uint32
	value                  string
}

// StartWatch starts watch. done receives the error that ends it.
func (c *Core) StartWatch(watch *Watch, done Handler) {
	watch.call = call{core: c, operation: watch, done: done}
	if c.admitCall(&watch.call) {
		c.transmit(&watch.call)
	}
}

// TakeState returns the latest state, or nil if its holders, value and staleness are those
// of the previous one taken. Revisions never decrease.
func (w *Watch) TakeState() *meridianv1.LockState {
	if !w.isSignaled {
		return nil
	}
	previous := w.lastTaken
	w.isSignaled, w.lastTaken = false, stateKey{
		isSet: true, isHeld: w.latest.Held, isStale: w.isStale, token: w.latest.Token, value: string(w.latest.Value),
		newestToken: w.latest.NewestToken, holderCount: w.latest.HolderCount,
	}
	if w.lastTaken == previous {
		return nil
	}
	state := w.latest.CloneVT()
	state.Stale = w.isStale
	return state
}

func (w *Watch) signalChange() {
	if !w.isSignaled {
		w.isSignaled = true
		w.core.QueueCompletion(w.OnChange, nil)
	}
}

func (w *Watch) markStale() { w.signalChange() }

// handleLagEnd restores the gateway's flag, since every state that the gateway has pushed has arrived.
func (w *Watch) handleLagEnd() {
	if w.staleAt == 0 && !w.isStaleAtGateway {
		w.isStale = false
		w.signalChange()
	}
}

func (w *Watch) buildRequest() *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Namespace: w.Namespace, Name: w.Name}
}

func (w *Watch) handleResponse(response *meridianv1.Response) {
	if err := GetResponseError(response); err != nil {
		w.completeCall(err)
		return
	}
	if response.State != nil && response.State.Revision >= w.latest.GetRevision() {
		w.latest = response.State
	}
	if w.acceptResponse(response); w.isEstablished {
		w.suspendTimeout()
		w.core.watches.addWatch(&w.watchCall)
		w.signalChange()
	}
}

func (w *Watch) handleUnavailable(err error) bool { return w.retryOrFinish(err, w.WaitForAvailability) }

func (w *Watch) waitsForAvailability() bool { return w.WaitForAvailability }
