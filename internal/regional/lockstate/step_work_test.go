package lockstate

// Each test counts the records that one step visits, at one and at ten times a size. They need the build tag countvisits.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/workcount"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// commandTestSize suits a step with an index, and tickTestSize one that is divided into slices.
	commandTestSize = 1000
	tickTestSize    = 40_000
	// A step may visit maxWorkGrowth times as many records in a state of ten times the size.
	maxWorkGrowth       = 1.5
	waitersPerSession   = 1000
	holdsPerMillisecond = 10
	holderSessionID     = 1 << 32
)

func countVisits(step func()) int {
	previous := workcount.VisitCount.Load()
	step()
	return int(workcount.VisitCount.Load() - previous)
}

// newCountingFixture returns a fixture that checks no invariants, because that visits every record.
func newCountingFixture(t *testing.T) *fixture {
	if !workcount.IsEnabled {
		t.Skip("the test needs the build tag countvisits")
	}
	f := newFixture(t)
	f.skipsInvariants = true
	return f
}

// requireBoundedWork calls measure at size and at ten times that. It returns the visits of its costliest step.
func requireBoundedWork(t *testing.T, size int, measure func(f *fixture, size int) int) {
	smallCount, largeCount := measure(newCountingFixture(t), size), measure(newCountingFixture(t), 10*size)
	t.Logf("%d visits at size %d, and %d at size %d", smallCount, size, largeCount, 10*size)
	require.Positive(t, smallCount)
	require.LessOrEqual(t, float64(largeCount), maxWorkGrowth*float64(smallCount))
}

// writeAll applies count requests in one entry.
func (f *fixture) writeAll(count int, buildRequest func(index int) *meridianv1.Request) {
	batch := f.buildBatch(buildRequest(0))
	for index := 1; index < count; index++ {
		batch.Segments = append(batch.Segments, f.buildBatch(buildRequest(index)).Segments...)
	}
	f.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: batch}})
}

func buildNumberedWaiter(index int, names ...string) *meridianv1.Request {
	request := buildAcquire(uint64(1+index/waitersPerSession), true, names...)
	request.AcquireId = uint64(1 + index)
	return request
}

// fillQueue returns the token of the holder of the lock "a".
func (f *fixture) fillQueue(waiterCount int) int64 {
	token := f.acquire(holderSessionID, "a").Token
	f.writeAll(waiterCount, func(index int) *meridianv1.Request { return buildNumberedWaiter(index, "a") })
	require.Equal(f.t, statusQueued, f.response.Status)
	return token
}

// measureTicks applies the leader's commands during duration, and returns the visits of the costliest tick.
func (f *fixture) measureTicks(duration time.Duration) (maxCount int) {
	for range duration / testTick {
		f.context.Now = f.context.Now.Add(testTick)
		maxCount = max(maxCount, countVisits(func() { f.apply(f.state.ListTimeoutCommands(f.context)...) }))
	}
	return maxCount
}

func (f *fixture) disconnectSession(sessionID uint64) {
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: sessionID})
}

func listNumberedNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("lock-", index))
	}
	return names
}

func TestStepWorkOfAcquisitionIsLinearInItsLocks(t *testing.T) {
	requireBoundedWork(t, protocol.MaxLocksPerAcquire/10, func(f *fixture, nameCount int) int {
		names := listNumberedNames(nameCount)
		f.acquire(holderSessionID, names[nameCount-1])
		f.write(buildNumberedWaiter(0, names...))
		return countVisits(func() {
			f.write(buildNumberedWaiter(1, names...))
			f.measureTicks(testTick)
			f.state.StartLeading(f.context.Now)
			f.measureTicks(testTick)
		}) / nameCount
	})
}

func TestStepWorkOfNewLeader(t *testing.T) {
	for _, nameCount := range []int{1, 16} {
		requireBoundedWork(t, tickTestSize, func(f *fixture, size int) int {
			names := listNumberedNames(nameCount)
			f.acquire(holderSessionID, names[0])
			f.writeAll(size/nameCount, func(index int) *meridianv1.Request {
				request := buildNumberedWaiter(index*nameCount, names...)
				request.SingleUse = nameCount == 1
				return request
			})
			f.state.StartLeading(f.context.Now)
			count := f.measureTicks(reprobeInterval)
			for index := range f.getTable().Waiters.Iterate(0, f.getTable().Waiters.GetCapacity()) {
				first := f.getTable().current.records.GetFirstWaiter(index)
				require.NotZero(t, f.getTable().current.probes.ensureRecord(first).revision, "no tick has visited waiter %d", index)
			}
			return count
		})
	}
}

func TestStepWorkOfSilentSessions(t *testing.T) {
	requireBoundedWork(t, tickTestSize, func(f *fixture, size int) int {
		f.fillQueue(size)
		count := f.measureTicks(testTTL/2 + time.Second)
		require.Zero(t, f.getTable().Locks.Get(f.getTable().FindLock("a")).Waiters, "every waiter must be suspended")
		return count
	})
}

func TestStepWorkBeforeHolderExpires(t *testing.T) {
	requireBoundedWork(t, tickTestSize, func(f *fixture, size int) int {
		request := buildAcquire(holderSessionID, true, "a")
		request.Attach = &meridianv1.Attach{TtlMs: 2000}
		f.write(request)
		f.writeAll(size, func(index int) *meridianv1.Request { return buildNumberedWaiter(index, "a") })
		count := f.measureTicks(2 * time.Second)
		require.Positive(t, f.resyncCount)
		return count
	})
}

func TestStepWorkOfResumedWaiter(t *testing.T) {
	requireBoundedWork(t, commandTestSize, func(f *fixture, size int) int {
		f.fillQueue(size)
		f.measureTicks(testTTL/2 + time.Second)
		f.writeAll(size-1, func(index int) *meridianv1.Request { return buildNumberedWaiter(index, "a") })
		return countVisits(func() { f.write(buildNumberedWaiter(size-1, "a")) })
	})
}

func TestStepWorkOfSuccessorSearch(t *testing.T) {
	requireBoundedWork(t, commandTestSize, func(f *fixture, size int) int {
		request := buildRelease(holderSessionID, f.fillQueue(size), "a")
		request.Successor = "absent"
		return countVisits(func() {
			require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.write(request).Status)
			query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, Prefix: "a", CandidateLabel: "absent"}
			require.Empty(t, f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page.Waiters)
		})
	})
}

func TestStepWorkOfRepeatedSearchAmongDisconnectedSuccessors(t *testing.T) {
	requireBoundedWork(t, commandTestSize, func(f *fixture, size int) int {
		token := f.acquire(holderSessionID, "a").Token
		f.writeAll(size, func(int) *meridianv1.Request { return buildAcquire(1, true, "a") })
		f.disconnectSession(1)
		query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, Prefix: "a", CandidateLabel: getSessionLabel(1)}
		require.Empty(t, f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page.Waiters)
		require.EqualValues(t, size, f.state.Counters().ScannedRecords, "a read must be charged for its search")
		release := func() {
			request := buildRelease(holderSessionID, token, "a")
			request.Successor = getSessionLabel(1)
			require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.write(request).Status)
		}
		release()
		return countVisits(release)
	})
}

func TestStepWorkOfRepeatedDisconnection(t *testing.T) {
	requireBoundedWork(t, commandTestSize, func(f *fixture, size int) int {
		f.acquire(holderSessionID, "a")
		f.writeAll(size, func(int) *meridianv1.Request { return buildAcquire(1, true, "a") })
		f.disconnectSession(1)
		f.answerProbe(1)
		return countVisits(func() { f.disconnectSession(1) })
	})
}

// fillRetainedGrants makes size grants, whose holds end at the same rate for each size.
func (f *fixture) fillRetainedGrants(size int, firstEnd time.Duration) {
	f.writeAll(size, func(index int) *meridianv1.Request {
		request := buildAcquire(holderSessionID, false, fmt.Sprint(index))
		request.MinHoldMs = clock.ToMilliseconds(firstEnd) + uint32(index/holdsPerMillisecond)
		return request
	})
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: holderSessionID})
	f.reclaim(uint32(2 * size))
	require.Equal(f.t, size, f.getTable().Holds.GetCount())
}

func TestStepWorkOfEndingHolds(t *testing.T) {
	requireBoundedWork(t, tickTestSize, func(f *fixture, size int) int {
		f.fillRetainedGrants(size, time.Second)
		f.state.StartLeading(f.context.Now)
		count := f.measureTicks(3 * time.Second)
		expectedCount := holdsPerMillisecond * (f.context.Drift.SubtractMargin(3*time.Second) - time.Second).Milliseconds()
		require.InDelta(t, expectedCount, size-f.getTable().Holds.GetCount(), 100, "the holds must end on time")
		return count
	})
}

// The sets' members never poll again. Their records outlast the registry, as they do a leader.
func TestStepWorkOfElectionSets(t *testing.T) {
	requireBoundedWork(t, tickTestSize/4, func(f *fixture, size int) int {
		for index := range size {
			f.identity = protocol.IdentityID(index % 4) // The planner has memory for 56,000 sets of one identity.
			require.Equal(t, statusOK, f.pollSet(fmt.Sprint(index), false).Status)
		}
		count := f.measureTicks(10 * time.Second)
		for range 2 {
			count = max(count, countVisits(func() { require.Equal(t, [2]uint32{2 * uint32(size), 0}, f.sumSets()) }))
			f.state.DropElectionSets()
			count = max(count, f.measureTicks(5*time.Second))
		}
		return count
	})
}

// The first and the last readers have left their minimum holds, and one in the middle has expired.
func TestStepWorkOfLockWithManyReaders(t *testing.T) {
	requireBoundedWork(t, commandTestSize, func(f *fixture, size int) int {
		f.writeAll(size, func(index int) *meridianv1.Request {
			request := buildAcquire(uint64(1+index), false, "a")
			request.Shared, request.MinHoldMs = true, 60_000
			return request
		})
		f.writeAll(size/2, func(index int) *meridianv1.Request {
			sessionID := uint64(1 + (size*3/4+index)%size)
			return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: sessionID}
		})
		f.reclaim(uint32(2 * size))
		search := func(expiredID int) {
			list := f.getTable().buildSessionList([]lockstore.SessionSlot{f.getTable().FindSession(uint64(expiredID))})
			f.apply(&statepb.Command{Kind: &statepb.Command_Expire{Expire: list}})
			require.Len(t, f.getLock("a").Holders, protocol.MaxDescribedHolders)
			require.Positive(t, f.write(buildAcquire(holderSessionID, false, "a")).RetryAfterMs)
		}
		search(size / 2)
		return countVisits(func() { search(size/2 + 1) })
	})
}
