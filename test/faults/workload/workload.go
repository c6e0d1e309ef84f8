// Package workload runs real clients against a cluster and records what they
// send and receive. It needs only client endpoints, so faults can come from
// package schedule or from outside.
package workload

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/platform/retry"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/history"
)

// Config describes a workload.
type Config struct {
	// Name must differ between the workloads of one history.
	Name string
	// RunID prefixes every lock name. Workloads contend if they share it, and
	// their histories must then be checked together.
	RunID string
	// Endpoints maps each region to its gateways.
	Endpoints map[string][]string
	// HTTPAddresses maps each region to its gateways' HTTP ports, as HOST:PORT. If
	// it is empty, there are no HTTP/JSON and gRPC callers.
	HTTPAddresses map[string][]string
	// Drivers maps the language of each further client to its conformance driver's executable.
	Drivers map[string]string
	// Binary is the meridian executable, or empty for no CLI callers.
	Binary string
	// An empty CAFile selects plaintext.
	CAFile, CertFile, KeyFile string
	// Operator, if set, forces the releases, so that CertFile needs no admin right.
	Operator   *client.Client
	Namespaces []string
	// WorkerCount is the number of sessions for each region and namespace.
	WorkerCount int
	// MaxTTL must not exceed the cluster's delegation duration.
	MaxTTL time.Duration
	// LongTTLs has the maximum TTL of each namespace in which it exceeds MaxTTL.
	LongTTLs map[string]time.Duration
	// RecoveryTimeout bounds the liveness checks that follow the load.
	RecoveryTimeout time.Duration
	Seed            uint64
	Clock           history.Clock
	// RevokesElections adds RevokedElectionScenario, whose hung terms raise status warnings.
	RevokesElections bool
	// UsesAllModes adds MinimumHoldScenario and SetTermScenario to every namespace.
	UsesAllModes bool
	// HolderCommand starts a process that calls RunHolderProcess.
	HolderCommand []string
}

func (c Config) validate() error {
	switch {
	case len(c.Endpoints) == 0 || len(c.Namespaces) == 0:
		return errors.New("a workload needs at least one endpoint and one namespace")
	case c.WorkerCount < 1:
		return fmt.Errorf("the worker count (%d) must be positive", c.WorkerCount)
	case c.MaxTTL < protocol.MinSessionTTL:
		return fmt.Errorf("the maximum TTL (%s) must be at least %s", c.MaxTTL, protocol.MinSessionTTL)
	}
	return nil
}

// Workload is a set of clients, one in each region.
type Workload struct {
	config        Config
	writeRecord   func(*history.Record)
	regions       []string
	clients       map[string]*client.Client
	callerWorkers []*callerWorker
	ledger        ledger
	lastID        atomic.Int64
	hasOldServers atomic.Bool
}

// Connect connects the clients. writeRecord must be safe for concurrent use.
// The caller must call Close.
func Connect(ctx context.Context, config Config, writeRecord func(*history.Record)) (*Workload, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	w := &Workload{config: config, writeRecord: writeRecord, regions: slices.Sorted(maps.Keys(config.Endpoints)), clients: map[string]*client.Client{}}
	for _, region := range w.regions {
		connection, err := w.connectClient(ctx, config.Endpoints[region])
		if err != nil {
			w.Close()
			return nil, fmt.Errorf("connect to region %s: %w", region, err)
		}
		w.clients[region] = connection
		for _, kind := range config.ListCallerKinds() {
			worker, err := w.newCallerWorker(kind, region)
			if err != nil {
				w.Close()
				return nil, fmt.Errorf("start the %s caller of region %s: %w", kind, region, err)
			}
			w.callerWorkers = append(w.callerWorkers, worker)
		}
	}
	return w, nil
}

// Close closes the clients.
func (w *Workload) Close() {
	for _, worker := range w.callerWorkers {
		worker.caller.close()
	}
	for _, connection := range w.clients {
		connection.Close()
	}
}

// Run generates load until loadCtx ends, by when the faults must have stopped.
// It then checks liveness. ctx must be an ancestor of loadCtx.
func (w *Workload) Run(ctx, loadCtx context.Context) {
	recoveryCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(loadCtx, func() {
		retry.Sleep(recoveryCtx, w.config.RecoveryTimeout)
		cancel()
	})
	var tasks sync.WaitGroup
	for _, region := range w.regions {
		for _, namespace := range w.config.Namespaces {
			for index := range w.config.WorkerCount {
				worker := w.newWorker(region, namespace, index)
				tasks.Go(func() { worker.run(recoveryCtx, loadCtx) })
			}
		}
	}
	for _, worker := range w.callerWorkers {
		tasks.Go(func() { worker.run(recoveryCtx, loadCtx) })
	}
	tasks.Go(func() { w.runWatchedLocks(loadCtx) })
	for name, run := range scenarios {
		tasks.Go(func() { w.repeatScenario(recoveryCtx, loadCtx, name, run) })
	}
	if w.config.RevokesElections {
		tasks.Go(func() { w.repeatScenario(recoveryCtx, loadCtx, RevokedElectionScenario, (*scenario).revokeElection) })
	}
	if w.config.UsesAllModes {
		for _, namespace := range w.config.Namespaces {
			// The longer hold outlasts a takeover.
			for _, minHold := range []time.Duration{w.config.MaxTTL / 2, 3 * w.config.MaxTTL} {
				tasks.Go(func() { w.contendWithMinimumHold(loadCtx, namespace, minHold) })
			}
			for _, region := range w.regions {
				tasks.Go(func() { w.runElectors(loadCtx, region, namespace) })
			}
		}
	}
	tasks.Wait()
}

func (w *Workload) getMaxTTL(namespace string) time.Duration {
	return max(w.config.MaxTTL, w.config.LongTTLs[namespace])
}

func (w *Workload) connectClient(ctx context.Context, endpoints []string) (*client.Client, error) {
	config := client.Config{Endpoints: endpoints}
	if w.config.CAFile != "" {
		var err error
		if config.TLS, err = client.LoadTLS(w.config.CAFile, w.config.CertFile, w.config.KeyFile); err != nil {
			return nil, err
		}
	}
	return client.Connect(ctx, config)
}

// newID returns an identifier that is unique in the history.
func (w *Workload) newID() string { return fmt.Sprintf("%s.%d", w.config.Name, w.lastID.Add(1)) }

// newRandom returns the seeded generator of the task called name.
func (w *Workload) newRandom(name string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(w.config.Name + "/" + name))
	return rand.New(rand.NewPCG(w.config.Seed, hash.Sum64()))
}

// GetMinCounts returns the history.Options.MinCounts of a run that must have
// minGrantCount grants, some successes of every operation, and every scenario.
// Each of callerKinds must have been granted and rejected locks, and have read them.
func GetMinCounts(minGrantCount int, callerKinds []string) map[string]int {
	counts := GetMinLoadCounts(minGrantCount, callerKinds)
	counts[history.CountCheckedRejections] = 1
	for _, callerKind := range append([]string{""}, callerKinds...) {
		counts[history.FormatCallerCountName(callerKind, livenessScenario, history.OK)] = 1
	}
	return counts
}

// GetMinLoadCounts returns the part of GetMinCounts that is recorded while the load runs.
func GetMinLoadCounts(minGrantCount int, callerKinds []string) map[string]int {
	counts := map[string]int{
		history.FormatCountName(history.Acquire, history.OK):           minGrantCount,
		history.FormatCountName(history.LedgerWrite, history.Rejected): 1,
	}
	for _, kind := range []history.Kind{history.Release, history.Proclaim, history.Get, history.Validate, history.List, history.Watch, history.LedgerWrite} {
		counts[history.FormatCountName(kind, history.OK)] = max(minGrantCount/50, 1)
	}
	for name := range scenarios {
		counts[history.FormatCountName(name, history.OK)] = 1
	}
	for _, callerKind := range callerKinds {
		for _, kind := range []history.Kind{history.Acquire, history.Hold, history.Get} {
			counts[history.FormatCallerCountName(callerKind, kind, history.OK)] = max(minGrantCount/100, 1)
		}
		counts[history.FormatCallerCountName(callerKind, history.Acquire, history.Locked)] = 1
	}
	return counts
}
