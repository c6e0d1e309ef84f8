package workload

import (
	"context"
	"errors"
	"sync"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/test/exclusion"
	"github.com/cinderholt/meridian/test/history"
)

// SetTermScenario is the name under which each term of runElectors is counted.
const SetTermScenario = "set-term"

var setElections = []string{"a", "b", "c", "d", "e", "f"}

// runElectors runs one elector of the namespace's set after another, so that planned handovers coincide with the faults.
func (w *Workload) runElectors(ctx context.Context, region, namespace string) {
	// An elector's value identifies no acquisition, so the set is outside the prefix of every listing.
	set := namespace + "/set-" + w.config.RunID
	random := w.newRandom(set + region)
	for ; ctx.Err() == nil; retry.Sleep(ctx, retryInterval) {
		r, ttl := w.newReader(w.clients[region], "elector", namespace), DrawDuration(random, w.config.MaxTTL/2, w.getMaxTTL(namespace))
		workAfterHandover := DrawDuration(random, 0, 10*maxThinkTime)
		var mutex sync.Mutex
		// candidateSince is the earliest time at which the elector can have got each election's next term.
		candidateSince := map[string]history.Time{}
		for _, election := range setElections {
			candidateSince[election] = w.config.Clock.Now()
		}
		lead := func(termCtx context.Context, election string, leadership *client.Leadership) {
			mutex.Lock()
			term := *r
			term.acquisitionStart = candidateSince[election]
			candidateSince[election] = w.config.Clock.Now()
			mutex.Unlock()
			held, err := term.recordAcquisition([]string{set + "/" + election}, true, exclusion.Mode{}, ttl, func() bool { return true },
				func(string) (grant, error) { return goTerm{leadership, make(chan struct{})}, nil })
			if err != nil {
				return
			}
			_ = r.recordScenario(SetTermScenario, func() error { return nil }) // Returns nil.
			<-termCtx.Done()
			if errors.Is(context.Cause(termCtx), client.ErrHandover) {
				retry.Sleep(leadership.Context(), workAfterHandover)
			}
			held.finishTerm(ctx)
		}
		var terms sync.RWMutex // Each term has a read lock, because the records of a term must precede the end of the history.
		electorCtx, cancel := context.WithTimeout(ctx, DrawDuration(random, w.config.MaxTTL, 8*w.config.MaxTTL))
		_ = r.connection.RunElector(electorCtx, client.ElectorConfig{ // The count of terms shows a lasting failure.
			Set: set, Elections: setElections, Label: r.label, TTL: ttl, ShutdownTimeout: operationTimeout,
			Lead: func(termCtx context.Context, election string, leadership *client.Leadership) {
				terms.RLock()
				defer terms.RUnlock()
				lead(termCtx, election, leadership)
			},
		})
		cancel()
		terms.Lock()
		terms.Unlock() //nolint:staticcheck // The empty section waits for the terms.
	}
}

// finishTerm is finish for a term of an elector, which may release even a lost grant as soon as its work has returned.
func (h *holding) finishTerm(ctx context.Context) {
	if errors.Is(h.release(ctx), client.ErrLockLost) {
		record := h.startRecord(history.Release, h.grant.Token(), h.paths...)
		_ = h.finishRecord(record, h.grant.Release(ctx)) // Returns its argument.
	}
}
