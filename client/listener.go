package client

import (
	"context"
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// EventKind says what an [Event] reports.
type EventKind string

// Later releases may add kinds, which a listener must ignore.
const (
	// EventAcquisition is the result of an acquisition or campaign. Duration is the wait. Outcome is
	// "granted", "canceled" (also for a timeout), or the class of Err, such as "locked" or "unavailable".
	EventAcquisition EventKind = "acquisition"
	// EventRelease is the voluntary end of a grant. Duration is the hold time. Outcome is "released" or "closed".
	EventRelease EventKind = "release"
	// EventLoss is the loss of a grant. Duration is the hold time. Outcome is "deadline" if
	// no renewal arrived in time, and otherwise "revoked".
	EventLoss EventKind = "loss"
	// EventRenewal says that sessions in Namespace are due for renewal. Duration is their lowest remaining validity.
	EventRenewal EventKind = "renewal"
	// EventReconnection says that a new connection has replaced the previous one.
	EventReconnection EventKind = "reconnection"
	// EventOverflow says that the listener has missed DroppedCount events, because it was too slow.
	EventOverflow EventKind = "overflow"
)

// Event is what a [Listener] receives. Fields that do not apply to its Kind are zero.
type Event struct {
	Kind EventKind
	// Time is when the event happened, and so the end of a wait or hold.
	Time      time.Time
	Duration  time.Duration
	Outcome   string
	Err       error
	Namespace string
	// Paths names the locks. It must not be modified.
	Paths        []string
	Token        int64
	DroppedCount int
	// Context is that of the call that acquired the locks, and may have ended. It is never nil.
	Context context.Context
}

// Listener receives a client's events, for metrics and traces. It is called in order, on its own
// goroutine, shortly after each event, so it cannot stop a holder in time: use [Grant.Context] for that.
// It may block or panic without affecting the client. The first panic is logged with log/slog.
type Listener func(Event)

// AddListener makes listener receive the client's events, except those of acquisitions that
// have already started. [Client.Close] waits up to 1 s for it to handle the remaining ones.
func (c *Client) AddListener(listener Listener) {
	if listener == nil {
		panic("client: the listener of AddListener must not be nil")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.eventQueues = append(c.eventQueues, &eventQueue{listener: listener})
	c.hasListener.Store(true)
	c.core.SetRenewalHook(func(namespace string, lowestRemaining time.Duration) {
		c.eventQueues.postEvent(Event{Kind: EventRenewal, Namespace: namespace, Duration: lowestRemaining})
	})
}

// observeAcquisition precedes the start of grant's acquisition.
func (c *Client) observeAcquisition(ctx context.Context, grant *Grant) {
	if c.hasListener.Load() {
		grant.acquisition.Observer = &observation{ctx: ctx, grant: grant}
	}
}

// observation implements clientcore.Observer.
type observation struct {
	ctx    context.Context
	grant  *Grant
	queues eventQueues
	paths  []string
	// startedAt is the start of the wait, and later of the hold.
	startedAt time.Time
}

func (o *observation) ObserveStart() {
	a := &o.grant.acquisition
	o.queues, o.startedAt, o.paths = o.grant.client.eventQueues, time.Now(), []string{a.Namespace + "/" + a.Name}
	for _, name := range a.AdditionalNames {
		o.paths = append(o.paths, a.Namespace+"/"+name)
	}
}

func (o *observation) ObserveResult(err error) { o.postEvent(EventAcquisition, getOutcome(err), err) }

func (o *observation) ObserveEnd(cause error) {
	switch {
	case clientcore.IsDeadlineLoss(cause):
		o.postEvent(EventLoss, "deadline", cause)
	case errors.Is(cause, ErrLockLost):
		o.postEvent(EventLoss, "revoked", cause)
	case errors.Is(cause, ErrClosed):
		o.postEvent(EventRelease, "closed", nil)
	default:
		o.postEvent(EventRelease, "released", nil)
	}
}

func (o *observation) postEvent(kind EventKind, outcome string, err error) {
	a, now := &o.grant.acquisition, time.Now()
	o.queues.postEvent(Event{
		Kind: kind, Time: now, Duration: now.Sub(o.startedAt), Outcome: outcome, Err: err,
		Namespace: a.Namespace, Paths: o.paths, Token: a.Token(), Context: o.ctx,
	})
	o.startedAt = now
}

var outcomesByError = map[error]string{
	ErrLocked:                "locked",
	ErrUnavailable:           "unavailable",
	ErrResourceExhausted:     "resource_exhausted",
	ErrInvalidArgument:       "invalid_argument",
	ErrNotFound:              "not_found",
	ErrPermissionDenied:      "permission_denied",
	ErrFailedPrecondition:    "failed_precondition",
	ErrClosed:                "closed",
	ErrNotHeld:               "canceled", // An elector has withdrawn its campaign.
	context.Canceled:         "canceled",
	context.DeadlineExceeded: "canceled",
}

func getOutcome(err error) string {
	if err == nil {
		return "granted"
	}
	for class, outcome := range outcomesByError {
		if errors.Is(err, class) {
			return outcome
		}
	}
	return "unknown"
}
