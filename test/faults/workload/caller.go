package workload

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/exclusion"
)

// maxCallerThinkTime limits the rate at which CLI callers start processes.
const maxCallerThinkTime = 200 * time.Millisecond

// The kinds of caller, other than the Go client and the keys of Config.Drivers.
const (
	httpKind = "http"
	grpcKind = "grpc"
	cliKind  = "cli"
)

// caller reaches one namespace through an interface other than the Go client. It
// makes one acquisition at a time, and returns the Go client's sentinel errors.
type caller interface {
	// acquireLock makes reads of path return value, as the lock's value or, where
	// the interface cannot set one, as the session's label.
	acquireLock(ctx context.Context, path, value string, wait bool) (grant, error)
	getLock(ctx context.Context, path string) (*client.LockState, error)
	// mayRestart reports whether one acquisition can use several namespace sessions.
	mayRestart() bool
	close()
}

// listCallerConstructors returns the kinds of caller that c has the settings for.
func (c Config) listCallerConstructors() map[string]func(*callerWorker) (caller, error) {
	constructors := map[string]func(*callerWorker) (caller, error){}
	if len(c.HTTPAddresses) > 0 {
		constructors[httpKind], constructors[grpcKind] = newRPCCaller, newRPCCaller
	}
	for language := range c.Drivers {
		constructors[language] = newDriverCaller
	}
	if c.Binary != "" {
		constructors[cliKind] = newCLICaller
	}
	return constructors
}

// ListCallerKinds returns the values of history.Record.Caller that the workload
// produces, other than the Go client's.
func (c Config) ListCallerKinds() []string {
	return slices.Sorted(maps.Keys(c.listCallerConstructors()))
}

// callerWorker makes a caller contend for the locks of the Go clients' workers.
type callerWorker struct {
	*reader
	caller caller
	random *rand.Rand
	region string
	ttl    time.Duration
}

func (w *Workload) newCallerWorker(kind, region string) (worker *callerWorker, err error) {
	random := w.newRandom(kind + "/" + region)
	namespace := DrawElement(random, w.config.Namespaces)
	worker = &callerWorker{
		reader: w.newReader(w.clients[region], kind, namespace), random: random, region: region,
		ttl: DrawDuration(random, max(protocol.MinSessionTTL, w.config.MaxTTL/2), w.getMaxTTL(namespace)).Truncate(time.Millisecond),
	}
	worker.callerKind = kind
	worker.caller, err = w.config.listCallerConstructors()[kind](worker)
	return worker, err
}

// formatEnvironment returns the environment of a client process in the worker's region.
func (w *callerWorker) formatEnvironment() []string {
	return append(os.Environ(), "MERIDIAN_ENDPOINTS="+strings.Join(w.config.Endpoints[w.region], ","),
		"MERIDIAN_CA_FILE="+w.config.CAFile, "MERIDIAN_CERT_FILE="+w.config.CertFile, "MERIDIAN_KEY_FILE="+w.config.KeyFile)
}

func (w *callerWorker) run(ctx, loadCtx context.Context) {
	for ; loadCtx.Err() == nil; retry.Sleep(loadCtx, DrawDuration(w.random, 0, maxCallerThinkTime)) {
		_ = w.runAction(loadCtx) // The history has the outcome.
	}
	observer := w.newReader(w.connection, "observer", w.namespace)
	w.checkRecovery(ctx, w.region,
		func(ctx context.Context) error {
			return w.holdLock(ctx, w.formatPath("probe-"+w.label), false, operationTimeout)
		},
		func(ctx context.Context) error { return observer.findLeakedGrant(ctx, w.label, 0) })
}

func (w *callerWorker) runAction(ctx context.Context) error {
	waitPath := DrawElement(w.random, []string{w.formatContendedPath("election"), w.formatMultiLockPath(w.random.IntN(multiLockCount))})
	tryPath := w.drawTryPath(w.random, w.region)
	readPath := DrawElement(w.random, []string{tryPath, waitPath})
	if w.caller.mayRestart() {
		// An acquisition that may have restarted can explain later rejections of its
		// lock, so it must not weaken that check for the locks without waiters.
		tryPath = waitPath
	}
	switch w.random.IntN(3) {
	case 0:
		return w.holdLock(ctx, tryPath, false, operationTimeout)
	case 1:
		return w.holdLock(ctx, waitPath, true, drawWaitTimeout(w.random))
	}
	_, err := w.recordGet(ctx, readPath, w.caller.getLock)
	return err
}

func (w *callerWorker) acquireLock(ctx context.Context, path string, wait bool, timeout time.Duration) (*holding, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return w.recordAcquisition([]string{path}, wait, exclusion.Mode{}, w.ttl, w.caller.mayRestart,
		func(value string) (grant, error) { return w.caller.acquireLock(ctx, path, value, wait) })
}

// holdLock acquires path and releases it, sometimes after several renewals.
func (w *callerWorker) holdLock(ctx context.Context, path string, wait bool, timeout time.Duration) error {
	held, err := w.acquireLock(ctx, path, wait, timeout)
	if err != nil {
		return err
	}
	limit := 2 * maxThinkTime
	if w.random.IntN(20) == 0 {
		limit = w.ttl
	}
	retry.Sleep(ctx, DrawDuration(w.random, 0, limit))
	if err := held.release(context.WithoutCancel(ctx)); !errors.Is(err, errUnconfirmedRelease) {
		return err
	}
	return nil
}
