package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/client"
)

// LongHolderScenario is the name under which each holder of HoldLocksDuring is recorded.
const LongHolderScenario = "long-holder"

// HoldLocksDuring calls operation while each region holds two locks in each namespace with
// the default TTL: one through the Go client, and one through Config.Binary. A lost
// lock is a violation. Each lock is then granted again, so that its tokens are compared.
// The regions and namespaces in excludedNames have no holders.
func (w *Workload) HoldLocksDuring(ctx context.Context, operation func() error, excludedNames ...string) error {
	return w.HoldLocksWithBinaryDuring(ctx, w.config.Binary, operation, excludedNames...)
}

// HoldLocksWithBinaryDuring is HoldLocksDuring with another executable than Config.Binary.
func (w *Workload) HoldLocksWithBinaryDuring(ctx context.Context, binary string, operation func() error, excludedNames ...string) error {
	var acquisitions sync.WaitGroup
	var holders errgroup.Group
	operationEnded := make(chan struct{})
	startHolder := func(r *reader, tryLock func(path string) (*holding, error)) {
		acquisitions.Add(1)
		holders.Go(func() error {
			held, err := tryLock(r.formatPath(r.label))
			acquisitions.Done()
			if err != nil {
				return fmt.Errorf("acquire the lock of %s: %w", r.label, err)
			}
			<-operationEnded
			_ = r.recordScenario(LongHolderScenario, func() error { return held.checkSurvival(ctx, tryLock) }) // The history has the outcome.
			return nil
		})
	}
	ttl := min(client.DefaultTTL, w.config.MaxTTL)
	for _, region := range w.regions {
		for _, namespace := range w.config.Namespaces {
			if slices.Contains(excludedNames, region) || slices.Contains(excludedNames, namespace) {
				continue
			}
			session := w.newReader(w.clients[region], LongHolderScenario+"-"+region, namespace).newSession(ttl)
			startHolder(session.reader, func(path string) (*holding, error) { return session.tryLocks(ctx, path) })

			worker := &callerWorker{reader: w.newReader(w.clients[region], LongHolderScenario+"-"+region, namespace), region: region, ttl: ttl}
			worker.callerKind, worker.caller = cliKind, cliCaller{worker, binary}
			startHolder(worker.reader, func(path string) (*holding, error) { return worker.acquireLock(ctx, path, false, scenarioTimeout) })
		}
	}
	acquisitions.Wait()
	err := operation()
	close(operationEnded)
	return errors.Join(err, holders.Wait())
}

// checkSurvival requires that both the owner and the holder still have the grant.
// It releases the lock, and acquires it once more with tryLock.
func (h *holding) checkSurvival(ctx context.Context, tryLock func(path string) (*holding, error)) error {
	token, readErr := h.getToken(ctx, h.paths[0])
	releaseErr := h.release(ctx)
	if errors.Is(releaseErr, errUnconfirmedRelease) {
		releaseErr = nil
	}
	if err := errors.Join(readErr, releaseErr); err != nil || token != h.grant.Token() {
		return errors.Join(fmt.Errorf("%w: the grant of %s with token %d must last, and a read returned token %d", errViolation, h.paths[0], h.grant.Token(), token), err)
	}
	next, err := tryLock(h.paths[0])
	if err != nil {
		return fmt.Errorf("%w: %s was not granted after its release: %w", errViolation, h.paths[0], err)
	}
	next.finish(ctx)
	return nil
}
