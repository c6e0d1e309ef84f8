package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

const livenessScenario = "liveness"

// errViolation marks the error of a scenario that saw a broken promise.
var errViolation = errors.New("promise violated")

func (w *worker) formatProbePath() string { return w.formatPath("probe-" + w.label) }

// watchProbe keeps one watch open for the whole run.
func (w *worker) watchProbe(ctx context.Context) {
	_ = w.watchLock(ctx, w.formatProbePath(), w.watchedToken.Store) // checkLiveness detects its failure.
}

// checkLiveness runs after the faults. Before ctx ends, the worker's session must
// get a lock again, its oldest watch must report that grant, and every lock that
// it released or abandoned must be free although the session is still renewed.
func (w *worker) checkLiveness(ctx context.Context) {
	w.checkRecovery(ctx, w.region, w.probeGrant, func(ctx context.Context) error {
		var sentinelToken int64
		if w.sentinel != nil {
			sentinelToken = w.sentinel.grant.Token()
		}
		return w.findLeakedGrant(ctx, w.label, sentinelToken)
	})
}

// checkRecovery records a violation unless each probe succeeds before ctx ends.
func (r *reader) checkRecovery(ctx context.Context, region string, probes ...func(context.Context) error) {
	_ = r.recordScenario(livenessScenario, func() error { // The history has the outcome.
		for _, probe := range probes {
			if err := RetryUntilSuccess(ctx, func() error { return probe(ctx) }); err != nil {
				return fmt.Errorf("%w: namespace %s has not recovered for region %s: %w", errViolation, r.namespace, region, err)
			}
		}
		return nil
	})
}

func (w *worker) probeGrant(ctx context.Context) error {
	held, err := w.tryLocks(ctx, w.formatProbePath())
	if err != nil {
		return err
	}
	defer held.finish(ctx)
	watchCtx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if err := RetryUntilSuccess(watchCtx, func() error {
		if w.watchedToken.Load() != held.grant.Token() {
			return fmt.Errorf("the watch of %s has not delivered token %d", held.paths[0], held.grant.Token())
		}
		return nil
	}); err != nil {
		return err
	}
	return held.release(ctx)
}

// findLeakedGrant requires that the worker with label holds nothing but sentinelToken.
func (r *reader) findLeakedGrant(ctx context.Context, label string, sentinelToken int64) error {
	states, err := r.listLocks(ctx, r.formatPath(""))
	for _, state := range states {
		if strings.HasPrefix(state.Value, label+":") && state.Token != sentinelToken {
			return fmt.Errorf("%w: %s is still held under token %d with value %q", errViolation, state.Lock, state.Token, state.Value)
		}
	}
	return err
}
