package workload

import (
	"context"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/history"
)

// sampleInterval is how often a holder reads its deadline. It is well below the
// shortest renewal interval of a healthy session.
const sampleInterval = 25 * time.Millisecond

// grant is the part of client.Grant that every kind of caller has.
type grant interface {
	Token() int64
	Remaining() time.Duration
	Release(ctx context.Context) error
}

// holding is a grant whose validity is sampled until it ends.
type holding struct {
	*reader
	grant         grant
	paths         []string
	acquisitionID string
	version       int
	// hold belongs to the sampling goroutine until stopSampling returns. It is
	// nil once it has been written.
	hold         *history.Record
	stopSampling func()
}

func (r *reader) startHolding(grant grant, acquisitionID string, paths []string) (*holding, error) {
	h := &holding{reader: r, grant: grant, paths: paths, acquisitionID: acquisitionID, hold: r.startRecord(history.Hold, grant.Token(), paths...)}
	if !h.sampleValidity() {
		return nil, client.ErrLockLost
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	h.stopSampling = func() {
		cancel()
		<-stopped
	}
	go func() {
		defer close(stopped)
		for isValid := true; isValid && ctx.Err() == nil; isValid = h.sampleValidity() {
			retry.Sleep(ctx, sampleInterval)
		}
	}()
	return h, nil
}

// sampleValidity reads the clock first, so that both recorded times are lower bounds.
func (h *holding) sampleValidity() (isValid bool) {
	now := h.config.Clock.Now()
	remaining := h.grant.Remaining()
	if remaining > 0 {
		h.hold.Return, h.hold.Deadline = now, max(h.hold.Deadline, now.Add(remaining))
	}
	return remaining > 0
}

// getGoGrant requires a holding of the Go client.
func (h *holding) getGoGrant() *client.Grant { return h.grant.(*client.Grant) }

func (h *holding) proclaimValue(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	h.version++
	record := h.startRecord(history.Proclaim, h.grant.Token(), h.paths[0])
	record.Value = history.FormatValue(h.acquisitionID, h.version)
	return h.finishRecord(record, (&client.Leadership{Grant: h.getGoGrant()}).Proclaim(ctx, []byte(record.Value)))
}

// release writes the Hold record, and releases the grant unless it is lost.
func (h *holding) release(ctx context.Context) error {
	h.stopSampling()
	isValid := h.sampleValidity()
	h.hold.Outcome = history.Lost
	if isValid {
		h.hold.Outcome = history.OK
	}
	h.writeRecord(h.hold)
	lastValidAt := h.hold.Return
	h.hold = nil
	if !isValid {
		if h.callerKind == cliKind {
			// meridian lock ends its command before the deadline, and then sends a release.
			record := h.startRecord(history.Release, h.grant.Token(), h.paths...)
			record.Call = lastValidAt
			_ = h.finishRecord(record, errUnconfirmedRelease) // Returns its argument.
		}
		return client.ErrLockLost
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	record := h.startRecord(history.Release, h.grant.Token(), h.paths...)
	return h.finishRecord(record, h.grant.Release(ctx))
}

// finish is release for cleanup: h may be nil or already released.
func (h *holding) finish(ctx context.Context) {
	if h != nil && h.hold != nil {
		_ = h.release(ctx) // The history has the outcome.
	}
}
