package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// suspendWriterBeforeOffers returns the request of a suspended writer of lock "a", which is offered to many later readers.
func (f *fixture) suspendWriterBeforeOffers() *meridianv1.Request {
	const readerCount = 3 * tickBudget
	f.skipsInvariants = true
	table, token := f.getTable(), f.acquire(holderSessionID, "a").Token
	writer := buildAcquire(holderSessionID+1, true, "a")
	writer.AcquireId = 1
	f.write(writer.CloneVT())
	f.apply(&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: table.buildSessionList([]lockstore.SessionSlot{table.FindSession(writer.SessionId)})}})
	buildReader := func(index int) *meridianv1.Request {
		request := buildNumberedReader(index)
		request.SingleUse = true // It gets an offer.
		return request
	}
	f.writeAll(readerCount, buildReader)
	f.write(buildRelease(holderSessionID, token, "a"))
	lockIndex := table.FindLock("a")
	for table.FindNextWaiter(lockIndex) != 0 {
		require.Equal(f.t, statusOK, f.write(buildReader(int(table.Waiters.Get(table.FindNextWaiter(lockIndex)).AcquireID-1))).Status)
	}
	return writer
}

func TestReturningWriterChangesFewWaiters(t *testing.T) {
	f := newFixture(t)
	writer, table := f.suspendWriterBeforeOffers(), f.getTable()
	lockIndex := table.FindLock("a")
	previousCount, _ := table.GetOffers(lockIndex)
	require.Equal(t, meridianv1.Status_STATUS_RETRY, f.write(writer.CloneVT()).Status)
	offerCount, _ := table.GetOffers(lockIndex)
	require.Equal(t, previousCount, offerCount)

	for table.current.records.FindOffer(lockIndex) != 0 {
		f.measureTicks(testTick)
	}
	require.Equal(t, statusQueued, f.write(writer).Status)
	require.NotZero(t, table.FindNextWaiter(lockIndex), "the writer must be in the queue again")
	require.NoError(t, f.state.CheckInvariants())
}

func TestMissedTurnWithdrawsFewOffers(t *testing.T) {
	const readerCount = 200
	f := newFixture(t)
	token := f.acquire(holderSessionID, "a").Token
	writer := buildAcquire(holderSessionID+1, true, "a")
	writer.AcquireId = 1
	f.write(writer.CloneVT())
	f.writeAll(readerCount, func(index int) *meridianv1.Request {
		request := buildNumberedReader(index)
		request.SingleUse = true
		return request
	})
	f.write(buildRelease(holderSessionID, token, "a"))
	cancellation := writer.CloneVT()
	cancellation.Operation, writer.AcquireId = meridianv1.Operation_OPERATION_CANCEL, 2
	f.write(cancellation)
	require.Equal(t, statusQueued, f.write(writer).Status)
	offerCount, _ := f.getTable().GetOffers(f.getTable().FindLock("a"))
	require.EqualValues(t, readerCount, offerCount)
}

func TestStepWorkOfEntryThatClosesManySessions(t *testing.T) {
	requireBoundedWork(t, tickTestSize, func(f *fixture, size int) int {
		f.fillQueue(size)
		count := countVisits(func() {
			f.writeAll(size/waitersPerSession, func(index int) *meridianv1.Request {
				return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: uint64(1 + index)}
			})
		})
		f.reclaim(uint32(2 * size))
		require.Zero(t, f.getTable().Waiters.GetCount())
		return count
	})
}

// Each lock has the readers of one session.
func TestStepWorkOfEntryThatAdmitsReadersToManyLocks(t *testing.T) {
	requireBoundedWork(t, tickTestSize, func(f *fixture, size int) int {
		var tokens []int64
		for index := range size / waitersPerSession {
			tokens = append(tokens, f.acquire(holderSessionID, fmt.Sprint(index)).Token)
		}
		f.writeAll(size, func(index int) *meridianv1.Request {
			request := buildNumberedWaiter(index, fmt.Sprint(index/waitersPerSession))
			request.Shared = true
			return request
		})
		count := countVisits(func() {
			f.writeAll(len(tokens), func(index int) *meridianv1.Request {
				return buildRelease(holderSessionID, tokens[index], fmt.Sprint(index))
			})
		})
		lastName := fmt.Sprint(len(tokens) - 1)
		request := buildNumberedWaiter(int(f.getTable().Waiters.Get(f.getTable().FindNextWaiter(f.getTable().FindLock(lastName))).AcquireID-1), lastName)
		request.Shared = true
		require.Equal(t, statusOK, f.write(request).Status)
		require.EqualValues(t, waitersPerSession, f.getLock(lastName).HolderCount, "the answer to its probe continues a cascade")
		return count
	})
}
