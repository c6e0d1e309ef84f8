// Package load generates checked lock traffic.
//
// Prepare opens a worker's share of a Population. Worker.Run then sends its share
// of some Traffic, any number of times. A fault scenario picks a start time, calls
// Run in a goroutine, injects faults at offsets from that time, and reads
// result.Result.SummarizePhase for the same offsets.
package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/bench/internal/driver"
	"github.com/cinderholt/meridian/bench/internal/result"
)

const (
	// Bounds on the concurrent calls of Prepare and Close.
	maxConcurrentDials    = 128
	maxConcurrentRequests = 2048
	maxSetupAttempts      = 40
	setupRetryDelay       = 250 * time.Millisecond
)

// Options configures a Worker.
type Options struct {
	Driver     driver.Driver
	Population Population
	// LocalRegions are the regions whose clients this worker simulates. Empty
	// stands for all of Population.Regions.
	LocalRegions []string
	// The worker is number WorkerIndex of the WorkerCount that have the same
	// LocalRegions. A WorkerCount of 0 stands for 1.
	WorkerIndex, WorkerCount int
}

// Worker holds one process's connections, sessions and standing locks.
type Worker struct {
	options Options
	// keyPrefix is random. It separates private keys from those of other workers.
	keyPrefix         string
	standingLockCount atomic.Int64
	// namespaces lists those of all regions, region by region.
	namespaces []string
	regions    []*region
}

// region holds a worker's clients in one region.
type region struct {
	index       int
	connections []driver.Connection
	sessions    []*session
	setup       result.Setup
}

// session is a driver.Session in one namespace.
type session struct {
	driver.Session
	connection               driver.Connection
	clientRegion, homeRegion uint16
	namespaceIndex           int
	heldLocks                []driver.Grant
	// otherNamespaces share the driver.Session, and have no standing locks.
	otherNamespaces []*session
}

func getNamespaceName(region string, index int) string {
	if index == 0 {
		return region
	}
	return region + "-" + strconv.Itoa(index)
}

// Prepare connects, creates missing namespaces, opens the sessions and acquires
// the standing locks. ctx applies only to the call.
func Prepare(ctx context.Context, options Options) (*Worker, error) {
	population := options.Population
	if options.WorkerCount == 0 {
		options.WorkerCount = 1
	}
	if len(options.LocalRegions) == 0 {
		options.LocalRegions = population.Regions
	}
	if err := errors.Join(population.Validate(), CheckRange("worker index", options.WorkerIndex, 0, options.WorkerCount-1)); err != nil {
		return nil, err
	}
	worker := &Worker{options: options, keyPrefix: strconv.FormatUint(rand.Uint64N(1<<41), 36)}
	for _, name := range population.Regions {
		for index := range population.NamespacesPerRegion {
			worker.namespaces = append(worker.namespaces, getNamespaceName(name, index))
		}
	}
	for _, name := range options.LocalRegions {
		index := slices.Index(population.Regions, name)
		if index < 0 {
			return nil, fmt.Errorf("local region %q must be one of the regions %q", name, population.Regions)
		}
		worker.regions = append(worker.regions, &region{index: index})
	}
	err := RunConcurrently(ctx, len(worker.regions), len(worker.regions), func(ctx context.Context, index int) error {
		if err := worker.prepareRegion(ctx, worker.regions[index]); err != nil {
			return fmt.Errorf("region %s: %w", options.LocalRegions[index], err)
		}
		return nil
	})
	if err != nil {
		worker.Close(ctx)
		return nil, err
	}
	return worker, nil
}

// getShare returns this worker's part in region of a count for the whole fleet.
func (w *Worker) getShare(fleetCount int, region *region) int {
	regionCount := divideEvenly(fleetCount, len(w.options.Population.Regions), region.index)
	return divideEvenly(regionCount, w.options.WorkerCount, w.options.WorkerIndex)
}

// getFleetIndex numbers this worker's connection or session index among those of
// all workers in the region.
func (w *Worker) getFleetIndex(index int) int {
	return index*w.options.WorkerCount + w.options.WorkerIndex
}

func (w *Worker) prepareRegion(ctx context.Context, region *region) error {
	population, startTime := w.options.Population, time.Now()
	region.connections = make([]driver.Connection, max(w.getShare(population.ConnectionCount, region), 1))
	err := RunConcurrently(ctx, len(region.connections), maxConcurrentDials, func(ctx context.Context, index int) (err error) {
		region.connections[index], err = w.options.Driver.Connect(ctx, population.Regions[region.index], index+w.options.WorkerIndex)
		return err
	})
	if err != nil {
		return fmt.Errorf("open %d connections: %w", len(region.connections), err)
	}
	region.setup.Connections = time.Since(startTime)
	err = RunConcurrently(ctx, len(w.namespaces), maxConcurrentDials, func(ctx context.Context, index int) error {
		return region.connections[0].EnsureNamespace(ctx, w.namespaces[index], population.Regions[index/population.NamespacesPerRegion])
	})
	if err != nil {
		return fmt.Errorf("create namespaces: %w", err)
	}
	sessionCount := max(w.getShare(population.SessionCount, region), len(region.connections))
	heldLockCount := max(w.getShare(population.HeldLockCount, region), sessionCount)
	for index := range sessionCount {
		session := w.planSession(region.index, w.getFleetIndex(index))
		session.connection = region.connections[index%len(region.connections)]
		session.heldLocks = make([]driver.Grant, divideEvenly(heldLockCount, sessionCount, index))
		region.sessions = append(region.sessions, session)
	}
	err = RunConcurrently(ctx, sessionCount, maxConcurrentDials, func(ctx context.Context, index int) (err error) {
		session := region.sessions[index]
		session.Session, err = session.connection.OpenSession(ctx, population.SessionTTL)
		w.planOtherNamespaces(session, w.getFleetIndex(index))
		return err
	})
	if err != nil {
		return fmt.Errorf("open %d sessions: %w", sessionCount, err)
	}
	if err := w.acquireStandingLocks(ctx, region.sessions, 0, sessionCount); err != nil {
		return err
	}
	region.setup.Sessions = time.Since(startTime)
	err = w.acquireStandingLocks(ctx, region.sessions, sessionCount, heldLockCount)
	region.setup.HeldLocks = time.Since(startTime)
	return err
}

// acquireStandingLocks acquires the locks from index first up to end. The sessions take them in turn.
func (w *Worker) acquireStandingLocks(ctx context.Context, sessions []*session, first, end int) error {
	return RunConcurrently(ctx, end-first, maxConcurrentRequests, func(ctx context.Context, offset int) error {
		index := first + offset
		return w.acquireStandingLock(ctx, sessions[index%len(sessions)], index/len(sessions))
	})
}

// getSetup returns the time at which the last of the worker's regions ended each phase.
func (w *Worker) getSetup() (setup result.Setup) {
	for _, region := range w.regions {
		setup.Connections = max(setup.Connections, region.setup.Connections)
		setup.Sessions = max(setup.Sessions, region.setup.Sessions)
		setup.HeldLocks = max(setup.HeldLocks, region.setup.HeldLocks)
	}
	return setup
}

// acquireStandingLock sets session.heldLocks[lockIndex]. It retries, because a new
// namespace reaches the gateways at different times, and uses a new name each time,
// because a failed try may have taken effect.
func (w *Worker) acquireStandingLock(ctx context.Context, session *session, lockIndex int) error {
	for attempt := 1; ; attempt++ {
		path := fmt.Sprintf("%s/%s-held-%d", w.namespaces[session.namespaceIndex], w.keyPrefix, w.standingLockCount.Add(1))
		err := awaitCallback(ctx, func(done func(error)) {
			session.TryAcquire(path, func(grant driver.Grant, err error) {
				session.heldLocks[lockIndex] = grant
				done(err)
			})
		})
		if err == nil {
			return nil
		}
		if attempt == maxSetupAttempts || !SleepUntil(ctx, time.Now().Add(setupRetryDelay)) {
			return fmt.Errorf("acquire standing lock %s (attempt %d): %w", path, attempt, err)
		}
	}
}

// planSession assigns a namespace to a session. Low-discrepancy sequences keep the
// shares accurate for few sessions, which random draws would not.
func (w *Worker) planSession(regionIndex, fleetIndex int) *session {
	drawUniform := func(irrational float64) float64 { return math.Mod(float64(fleetIndex)*irrational, 1) }
	return w.placeSession(regionIndex, drawUniform(math.Phi), drawUniform(math.E), drawUniform(math.Sqrt2))
}

// placeSession selects a namespace with three draws from [0, 1).
func (w *Worker) placeSession(regionIndex int, remoteDraw, regionDraw, namespaceDraw float64) *session {
	population := w.options.Population
	homeRegion, regionCount := regionIndex, len(population.Regions)
	if regionCount > 1 && 1-remoteDraw <= population.RemoteShare {
		homeRegion = (regionIndex + 1 + selectSkewedIndex(regionDraw, 1, regionCount-1)) % regionCount
	}
	return &session{
		clientRegion: uint16(regionIndex), homeRegion: uint16(homeRegion),
		namespaceIndex: homeRegion*population.NamespacesPerRegion +
			selectSkewedIndex(namespaceDraw, max(population.NamespaceSkew, 1), population.NamespacesPerRegion),
	}
}

// Close closes the sessions and connections. A session that cannot be closed
// within one TTL, or before ctx ends, is left to expire.
func (w *Worker) Close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, w.options.Population.SessionTTL)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for _, region := range w.regions {
		for _, session := range region.sessions {
			if session.Session != nil {
				group.Go(func() error { return session.Close(ctx) })
			}
		}
	}
	_ = group.Wait()
	for _, region := range w.regions {
		for _, connection := range region.connections {
			if connection != nil {
				group.Go(connection.Close)
			}
		}
	}
	_ = group.Wait()
}
