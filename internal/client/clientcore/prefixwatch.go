package clientcore

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// PrefixWatch follows the held locks under a prefix. Each call of PollPrefix gets one update.
type PrefixWatch struct {
	Namespace string
	Prefix    string
	// WaitForAvailability retries instead of reporting ErrUnavailable or
	// ErrResourceExhausted. After its first update, a watch always does.
	WaitForAvailability bool
	// Update is the result of the last successful poll.
	Update *meridianv1.PrefixUpdate

	watchCall
	// The last update's fields, which an update that only changes the staleness repeats.
	cursor     string
	revision   int64
	isComplete bool
}

// PollPrefix waits for the next update of watch, whose previous poll must have completed.
func (c *Core) PollPrefix(watch *PrefixWatch, done Handler) {
	watch.call = call{core: c, operation: watch, done: done}
	if c.admitCall(&watch.call) {
		watch.sendPoll()
	}
}

func (w *PrefixWatch) sendPoll() {
	if w.core.transmit(&w.call); !w.isEstablished {
		return
	}
	isConnected := w.core.disconnectCause == nil
	if w.core.watches.addWatch(&w.watchCall); isConnected {
		w.suspendTimeout() // The watch monitor detects a poll that does not reach the gateway.
	}
	if !isConnected || w.core.watches.isLagging {
		w.recordInterruption()
	}
}

func (w *PrefixWatch) buildRequest() *meridianv1.Request {
	return protocol.NewPrefixPoll(w.Namespace, w.Prefix, w.cursor)
}

func (w *PrefixWatch) handleResponse(response *meridianv1.Response) {
	if err := GetResponseError(response); err != nil {
		w.completeCall(err)
		return
	}
	update, wasStale := response.PrefixUpdate, w.isStale
	switch w.acceptResponse(response); {
	case update != nil:
		update.Stale = w.isStale
		w.Update, w.cursor, w.revision, w.isComplete = update, update.Cursor, update.Revision, update.Complete
		w.completeCall(nil)
	case w.isEstablished && w.isStale != wasStale:
		w.Update = w.buildEmptyUpdate()
		w.completeCall(nil)
	default:
		w.sendPoll()
	}
}

func (w *PrefixWatch) buildEmptyUpdate() *meridianv1.PrefixUpdate {
	return &meridianv1.PrefixUpdate{Complete: w.isComplete, Revision: w.revision, Cursor: w.cursor, Stale: w.isStale}
}

func (w *PrefixWatch) markStale() {
	w.Update = w.buildEmptyUpdate()
	w.Cancel(nil)
}

// handleLagEnd leaves the flag to the response to the poll.
func (*PrefixWatch) handleLagEnd() {}

func (w *PrefixWatch) handleUnavailable(err error) bool {
	return w.retryOrFinish(err, w.WaitForAvailability)
}

func (w *PrefixWatch) waitsForAvailability() bool { return w.WaitForAvailability }
