package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/cohort"
	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/client"
)

const (
	maxModeCostRatio = 1.2
	modeRoundCount   = 5
	cyclesPerHolder  = 20
	// concurrentCycles leaves most of the grants held at any time.
	concurrentCycles = 2000
)

// modeVariant gives every session one grant, of its own lock or all of one.
type modeVariant struct {
	name       string
	hasOneLock bool
	options    []client.CallOption
}

// runLockModes alternates between the variants, and compares their medians with those of exclusive locks.
func runLockModes(ctx context.Context, t *trial) error {
	holderCount := min(t.scaleCount(10_000), client.MaxPermits)
	pool, err := t.openPool(ctx, 16, holderCount, "holder")
	if err != nil {
		return err
	}
	shared := []client.CallOption{client.WithShared()}
	variants := []modeVariant{
		{"exclusive", false, nil},
		{"one reader per lock", false, shared},
		{"readers of one lock", true, shared},
		{"permits of one lock", true, []client.CallOption{client.WithPermits(len(pool.Sessions))}},
	}
	elapsedTimes, cpuTimes := make([][]float64, len(variants)), make([][]float64, len(variants))
	for range modeRoundCount {
		for index, variant := range variants {
			elapsedTime, cpuTime, err := t.measureCycles(ctx, pool, variant)
			if err != nil {
				return fmt.Errorf("%s: %w", variant.name, err)
			}
			elapsedTimes[index], cpuTimes[index] = append(elapsedTimes[index], elapsedTime), append(cpuTimes[index], cpuTime)
		}
	}
	getMedian := func(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
	operationCount := float64(2 * cyclesPerHolder * len(pool.Sessions))
	for index, variant := range variants {
		t.outcome.RecordValue(variant.name+": operations/s", operationCount/getMedian(elapsedTimes[index]))
		t.outcome.RecordValue(variant.name+": server CPU per operation, us", 1e6*getMedian(cpuTimes[index])/operationCount)
		if index > 0 {
			t.outcome.ExpectAtMost(variant.name+": time / exclusive", getMedian(elapsedTimes[index])/getMedian(elapsedTimes[0]), maxModeCostRatio)
			t.outcome.ExpectAtMost(variant.name+": server CPU / exclusive", getMedian(cpuTimes[index])/getMedian(cpuTimes[0]), maxModeCostRatio)
		}
	}
	return t.measureReaderAdmission(ctx, pool)
}

// measureCycles returns the seconds, and the servers' CPU seconds, in which each session replaces its grant cyclesPerHolder times.
func (t *trial) measureCycles(ctx context.Context, pool *cohort.Pool, variant modeVariant) (elapsedTime, cpuTime float64, err error) {
	count := len(pool.Sessions)
	grants, usedSlots, locks := make([]*client.Grant, count), make([]atomic.Bool, count), cohort.NewLocks(hotRegion+"/modes-", count, 0)
	options := append(slices.Clip(variant.options), client.WithWaitForAvailability())
	acquire := func(ctx context.Context, index int) error {
		path, previous := locks[index].Path, grants[index]
		if variant.hasOneLock {
			path = locks[0].Path
		}
		grant, err := pool.Sessions[index].TryAcquire(ctx, path, options...)
		switch grants[index] = grant; {
		case err != nil:
			return err
		case previous != nil && grant.Token() <= previous.Token():
			return fmt.Errorf("token %d of %s follows %d", grant.Token(), path, previous.Token())
		case grant.Permits() != 0 && usedSlots[grant.Slot()].Swap(true):
			return fmt.Errorf("slot %d of %s has two holders", grant.Slot(), path)
		}
		return nil
	}
	release := func(ctx context.Context, index int) error {
		usedSlots[grants[index].Slot()].Store(false)
		return grants[index].Release(ctx)
	}
	if err := load.RunConcurrently(ctx, count, concurrentCycles, acquire); err != nil {
		return 0, 0, err
	}
	startedAt, initialSeconds, workerCount := time.Now(), t.readCPUSeconds(), min(concurrentCycles, count)
	if err := load.RunConcurrently(ctx, workerCount, workerCount, func(ctx context.Context, worker int) (err error) {
		for range cyclesPerHolder {
			for index := worker; index < count && err == nil; index += workerCount {
				if err = release(ctx, index); err == nil {
					err = acquire(ctx, index)
				}
			}
		}
		return err
	}); err != nil {
		return 0, 0, err
	}
	elapsedTime = time.Since(startedAt).Seconds()
	for processID, seconds := range t.readCPUSeconds() {
		cpuTime += seconds - initialSeconds[processID]
	}
	return elapsedTime, cpuTime, load.RunConcurrently(ctx, count, concurrentCycles, release)
}

// measureReaderAdmission queues every session behind a writer, until they are silent enough to need offers.
func (t *trial) measureReaderAdmission(ctx context.Context, pool *cohort.Pool) error {
	const path = hotRegion + "/modes-queue"
	writer, err := pool.Sessions[0].Acquire(ctx, path)
	if err != nil {
		return err
	}
	results := make(chan error, len(pool.Sessions))
	for _, session := range pool.Sessions {
		session.AcquireAsync(ctx, path, func(grant *client.Grant, err error) {
			if err == nil && (grant.Token() <= writer.Token() || writer.Valid()) {
				err = fmt.Errorf("the reader with token %d did not wait for the writer with token %d", grant.Token(), writer.Token())
			}
			results <- err
		}, client.WithShared(), client.WithWaitForAvailability())
	}
	load.SleepUntil(ctx, time.Now().Add(2*time.Second))
	releasedAt := time.Now()
	err = writer.Release(ctx)
	for count := 0; count < len(pool.Sessions) && err == nil; count++ {
		err = <-results
	}
	t.outcome.RecordValue("from a writer's release to the last of its readers, ms", toMilliseconds(time.Since(releasedAt)))
	return err
}
