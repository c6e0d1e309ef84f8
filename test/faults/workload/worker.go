package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// generationDuration is how long one set of contended lock names is used.
	// Each uncertain acquisition can explain some later rejections of its lock, so new
	// names keep that check effective. They also bound each linearizability search.
	generationDuration = 15 * time.Second
	multiLockCount     = 5
	maxThinkTime       = 10 * time.Millisecond
)

// worker is a session that runs random operations on one namespace.
type worker struct {
	*session
	random *rand.Rand
	region string
	// watchedToken is the latest token from the watch that spans the whole run.
	watchedToken atomic.Int64
}

// actions lists an action once for each unit of its probability.
var actions = []func(*worker, context.Context) error{
	(*worker).tryLock, (*worker).tryLock, (*worker).tryLock, (*worker).tryLock, (*worker).tryLock, (*worker).tryLock,
	(*worker).readLock, (*worker).readLock, (*worker).readLock, (*worker).readLock, (*worker).readLock, (*worker).readSentinel,
	(*worker).leadElection, (*worker).acquireSeveralLocks, (*worker).updateLedger, (*worker).listContendedLocks,
	(*worker).holdInRandomMode, (*worker).holdInRandomMode,
}

func (w *Workload) newWorker(region, namespace string, index int) *worker {
	random := w.newRandom(fmt.Sprint(region, "/", namespace, "/", index))
	ttl := w.getMaxTTL(namespace) // The longest TTL is the one that the delegation lease cuts short.
	if index > 0 {
		ttl = DrawDuration(random, protocol.MinSessionTTL, ttl).Truncate(time.Millisecond)
	}
	return &worker{session: w.newReader(w.clients[region], region, namespace).newSession(ttl), random: random, region: region}
}

func (w *worker) run(ctx, loadCtx context.Context) {
	watchCtx, stopWatches := context.WithCancel(ctx)
	var watches sync.WaitGroup
	watches.Go(func() { w.watchProbe(watchCtx) })
	watches.Go(func() { w.watchElections(loadCtx) })
	for loadCtx.Err() == nil {
		if err := w.runAction(loadCtx); errors.Is(err, client.ErrUnavailable) {
			retry.Sleep(loadCtx, retryInterval)
		}
		retry.Sleep(loadCtx, DrawDuration(w.random, 0, maxThinkTime))
	}
	w.checkLiveness(ctx)
	w.releaseSentinel(ctx)
	stopWatches()
	watches.Wait()
}

func (w *worker) runAction(ctx context.Context) error {
	if w.hasSentinel() {
		return DrawElement(w.random, actions)(w, ctx)
	}
	// A new owner starts with an empty table, so this listing exposes a takeover
	// that precedes the deadline of any session in the namespace.
	_, err := w.listLocks(ctx, w.formatPath(sentinelPrefix))
	return errors.Join(err, w.holdSentinel(ctx))
}

func (r *reader) formatContendedPath(name string) string {
	return r.formatPath(fmt.Sprintf("g%d-%s", time.Duration(r.config.Clock.Now())/generationDuration, name))
}

// drawTryPath returns a lock that has no waiters: one that all regions use, or
// one that only region uses, which changes hands quickly if it is local.
func (r *reader) drawTryPath(random *rand.Rand, region string) string {
	return r.formatContendedPath("try-" + DrawElement(random, []string{"0", "1", region, region}))
}

func (r *reader) formatMultiLockPath(index int) string {
	return r.formatContendedPath(fmt.Sprint("multi-", index))
}

// simulateWork usually takes milliseconds, and sometimes spans several renewals.
func (w *worker) simulateWork(ctx context.Context) {
	limit := 2 * maxThinkTime
	if w.random.IntN(200) == 0 {
		limit = w.ttl
	}
	retry.Sleep(ctx, DrawDuration(w.random, 0, limit))
}

// drawWaitTimeout abandons some acquisitions in flight, and some in the queue.
func drawWaitTimeout(random *rand.Rand) time.Duration {
	limit := DrawElement(random, []time.Duration{5 * time.Millisecond, 300 * time.Millisecond, time.Second, operationTimeout})
	return DrawDuration(random, 0, limit)
}

func (w *worker) waitWithRandomTimeout(ctx context.Context, paths ...string) (*holding, error) {
	ctx, cancel := context.WithTimeout(ctx, drawWaitTimeout(w.random))
	defer cancel()
	return w.waitForLocks(ctx, paths...)
}

func (w *worker) tryLock(ctx context.Context) error {
	held, err := w.tryLocks(ctx, w.drawTryPath(w.random, w.region))
	if err != nil {
		return err
	}
	w.simulateWork(ctx)
	return held.release(ctx)
}

func (w *worker) leadElection(ctx context.Context) error {
	held, err := w.waitWithRandomTimeout(ctx, w.formatContendedPath("election"))
	if err != nil {
		return err
	}
	for range w.random.IntN(3) {
		proclaimCtx, cancel := context.WithTimeout(ctx, DrawDuration(w.random, 0, 500*time.Millisecond))
		_ = held.proclaimValue(proclaimCtx) // The next proclamation must supersede an abandoned one.
		cancel()
	}
	return held.release(ctx)
}

func (w *worker) acquireSeveralLocks(ctx context.Context) error {
	var paths []string
	for _, index := range w.random.Perm(multiLockCount)[:1+w.random.IntN(3)] {
		paths = append(paths, w.formatMultiLockPath(index))
	}
	acquire := w.tryLocks
	if w.random.IntN(2) == 0 {
		acquire = w.waitWithRandomTimeout
	}
	held, err := acquire(ctx, paths...)
	if err != nil {
		return err
	}
	w.simulateWork(ctx)
	return held.release(ctx)
}

func (w *worker) updateLedger(ctx context.Context) error {
	held, err := w.waitWithRandomTimeout(ctx, w.formatPath("account-"+w.config.Name))
	if err != nil {
		return err
	}
	defer held.finish(ctx)
	return held.incrementBalance(func() { w.simulateWork(ctx) })
}

func (w *worker) readLock(ctx context.Context) error {
	path := DrawElement(w.random, []string{w.drawTryPath(w.random, w.region), w.formatContendedPath("election"), w.formatMultiLockPath(w.random.IntN(multiLockCount))})
	token, err := w.getToken(ctx, path)
	switch {
	case token == 0:
		return err
	case w.random.IntN(1000) == 0:
		return w.forceRelease(ctx, path, token)
	}
	return w.validateToken(ctx, path, token)
}

func (w *worker) readSentinel(ctx context.Context) error {
	if w.random.IntN(4) != 0 {
		return w.validateToken(ctx, w.sentinel.paths[0], w.sentinel.grant.Token())
	}
	_, err := w.listLocks(ctx, w.formatPath(sentinelPrefix))
	return err
}

func (w *worker) listContendedLocks(ctx context.Context) error {
	_, err := w.listLocks(ctx, w.formatContendedPath(""))
	return err
}

func (w *worker) watchElections(ctx context.Context) {
	for ctx.Err() == nil {
		watchCtx, cancel := context.WithTimeout(ctx, w.ttl)
		_ = w.watchLock(watchCtx, w.formatContendedPath("election"), func(int64) {}) // The history has the outcome.
		<-watchCtx.Done()
		cancel()
	}
}
