package workload

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// RecoveryScenario is the name under which RequireGrantsBefore records each namespace.
const RecoveryScenario = "recovery"

// RequireGrantsBefore waits until every namespace has granted a lock, and records
// a violation for each that has not by deadline.
func (w *Workload) RequireGrantsBefore(ctx context.Context, deadline time.Time) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var probes sync.WaitGroup
	for _, namespace := range w.config.Namespaces {
		connection, isRegion := w.clients[namespace]
		if !isRegion {
			connection = w.clients[w.regions[0]]
		}
		s := w.newReader(connection, RecoveryScenario, namespace).newSession(w.config.MaxTTL)
		probes.Go(func() {
			defer s.releaseSentinel(context.WithoutCancel(ctx))
			_ = s.recordScenario(RecoveryScenario, func() error { // The history has the outcome.
				if err := RetryUntilSuccess(ctx, func() error { return s.holdSentinel(ctx) }); err != nil {
					return fmt.Errorf("%w: namespace %s has granted no lock before the deadline: %w", errViolation, namespace, err)
				}
				return nil
			})
		})
	}
	probes.Wait()
}
