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

	call
	// cursor is empty until the first update.
	cursor string
}

// PollPrefix waits for the next update of watch, whose previous poll must have completed.
func (c *Core) PollPrefix(watch *PrefixWatch, done Handler) {
	watch.call = call{core: c, operation: watch, done: done}
	if c.admitCall(&watch.call) {
		c.transmit(&watch.call)
	}
}

// Cancel fails the current poll with cause, unless it has a result.
func (w *PrefixWatch) Cancel(cause error) { w.finish(cause) }

func (w *PrefixWatch) buildRequest() *meridianv1.Request {
	return protocol.NewPrefixPoll(w.Namespace, w.Prefix, w.cursor)
}

func (w *PrefixWatch) handleResponse(response *meridianv1.Response) {
	switch err := GetResponseError(response); {
	case err != nil:
		w.finish(err)
	case response.PrefixUpdate == nil:
		w.core.transmit(&w.call)
	default:
		w.Update, w.cursor = response.PrefixUpdate, response.PrefixUpdate.Cursor
		w.finish(nil)
	}
}

func (w *PrefixWatch) handleUnavailable(err error) bool {
	shouldRetry := w.cursor != "" || w.WaitForAvailability
	if !shouldRetry {
		w.finish(err)
	}
	return shouldRetry
}

// handleSessionLoss ends a watch whose table may show holders that no longer exist.
func (w *PrefixWatch) handleSessionLoss(err error) bool {
	if w.cursor != "" {
		w.finish(err)
	}
	return w.cursor == ""
}
