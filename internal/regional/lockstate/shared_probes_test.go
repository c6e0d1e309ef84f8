package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const expiringHolderTTL = 2 * time.Second

// fillExpiringLocks gives one holder lockCount locks with a waiter each, and advances to the tick that probes those.
func (f *fixture) fillExpiringLocks(lockCount int) {
	f.writeAll(lockCount, func(index int) *meridianv1.Request {
		request := buildAcquire(holderSessionID, false, fmt.Sprint(index))
		request.Attach = &meridianv1.Attach{TtlMs: uint32(expiringHolderTTL.Milliseconds())}
		return request
	})
	f.writeAll(lockCount, func(index int) *meridianv1.Request { return buildNumberedWaiter(index, fmt.Sprint(index)) })
	for f.resyncCount == 0 {
		f.measureTicks(testTick)
	}
}

func (f *fixture) countSuspendedWaiters() (count int) {
	for _, record := range f.getTable().Waiters.Iterate(0, f.getTable().Waiters.GetCapacity()) {
		if record.State == lockstore.StateSuspended {
			count++
		}
	}
	return count
}

func TestOneAnswerServesAllProbedWaitersOfASession(t *testing.T) {
	f := newFixture(t)
	f.fillExpiringLocks(waitersPerSession)
	require.Equal(t, 1, f.resyncCount)
	for index := range f.getTable().IterateSessionWaiters(f.getTable().FindSession(1)) {
		if record := f.getTable().Waiters.Get(index); f.getTable().current.getProbe(index).sessionRequestID == 0 {
			require.Equal(t, statusQueued, f.write(buildNumberedWaiter(int(record.AcquireID-1), fmt.Sprint(record.AcquireID-1))).Status)
			break
		}
	}
	for end := f.context.Now.Add(probeLeadTime + testTick); f.context.Now < end; {
		previousCount := f.resyncCount
		if f.measureTicks(testTick); f.resyncCount > previousCount {
			require.Equal(t, statusQueued, f.write(buildNumberedWaiter(0, "0")).Status)
		}
	}
	f.reclaim(2 * waitersPerSession)
	require.EqualValues(t, waitersPerSession, f.getTable().Sessions.Get(f.getTable().FindSession(1)).LockCount)
	require.Equal(t, 2, f.resyncCount, "the probe is repeated once, and no waiter may need an offer")
}

func TestUnansweredProbeSuspendsAllProbedWaitersOfASession(t *testing.T) {
	f := newFixture(t)
	f.fillExpiringLocks(waitersPerSession)
	f.measureTicks(protocol.ProbeTimeout - testTick)
	require.Zero(t, f.countSuspendedWaiters())
	f.measureTicks(testTick)
	require.Equal(t, waitersPerSession, f.countSuspendedWaiters())
}

func TestTickSuspendsABoundedNumberOfProbedWaiters(t *testing.T) {
	const lockCount = tickBudget
	f := newFixture(t)
	f.skipsInvariants = true
	f.fillExpiringLocks(lockCount)
	f.measureTicks(protocol.ProbeTimeout)
	require.LessOrEqual(t, f.countSuspendedWaiters(), tickBudget/eventCost)
	require.Positive(t, f.countSuspendedWaiters())
}

// Each session has one unanswered offer among its waiters.
func TestStepWorkOfProbeTimeoutIgnoresOtherWaitersOfItsSession(t *testing.T) {
	requireBoundedWork(t, commandTestSize, func(f *fixture, size int) int {
		f.acquire(holderSessionID, "a")
		f.acquire(holderSessionID, "b")
		f.writeAll(size, func(int) *meridianv1.Request { return buildAcquire(1, true, "a") })
		f.acquire(1, "b")
		f.measureTicks(staleTimeout + scanInterval)
		f.releaseHolder("b")
		f.measureTicks(protocol.ProbeTimeout - testTick)
		count := f.measureTicks(testTick)
		require.Equal(t, 1, f.countSuspendedWaiters())
		return count
	})
}

func TestProbesForManyHoldersAreSpreadOverTicks(t *testing.T) {
	const lockCount = tickBudget
	f := newFixture(t)
	f.skipsInvariants = true
	f.writeAll(lockCount, func(index int) *meridianv1.Request {
		request := buildAcquire(holderSessionID+uint64(index/10), false, fmt.Sprint(index))
		request.Attach = &meridianv1.Attach{TtlMs: uint32(expiringHolderTTL.Milliseconds())}
		return request
	})
	f.writeAll(lockCount, func(index int) *meridianv1.Request {
		request := buildNumberedWaiter(index, fmt.Sprint(index))
		request.SingleUse = true
		return request
	})
	for f.resyncCount == 0 {
		f.measureTicks(testTick)
	}
	require.Less(t, f.resyncCount, lockCount/7)
	f.measureTicks(7 * testTick)
	require.Equal(t, lockCount, f.resyncCount)
}
