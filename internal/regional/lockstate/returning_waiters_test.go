package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// suspendWaitersBeforePermitOffers leaves the lock "a" with an offer for each of permitCount permits. The returned waiters are older, and suspended.
func (f *fixture) suspendWaitersBeforePermitOffers(permitCount uint32, waiterPermitCounts ...uint32) (waiters []*meridianv1.Request) {
	table, token := f.getTable(), f.acquire(holderSessionID, "a").Token
	for index, count := range waiterPermitCounts {
		waiter := buildAcquire(holderSessionID+1+uint64(index), true, "a")
		waiter.AcquireId, waiter.Permits = 1, count
		f.write(waiter.CloneVT())
		f.apply(&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: table.buildSessionList([]lockstore.SessionSlot{table.FindSession(waiter.SessionId)})}})
		waiters = append(waiters, waiter)
	}
	f.writeAll(int(permitCount), func(index int) *meridianv1.Request {
		request := buildNumberedWaiter(index, "a")
		request.Permits, request.SingleUse = permitCount, true
		return request
	})
	f.write(buildRelease(holderSessionID, token, "a"))
	return waiters
}

// Each release of a busy semaphore causes another offer, so its offers are never all decided.
func TestReturningWaiterPassesManyOffersOfPermits(t *testing.T) {
	const permitCount = 300
	for _, waiterPermitCount := range []uint32{permitCount, 0} {
		f := newFixture(t)
		waiter := f.suspendWaitersBeforePermitOffers(permitCount, waiterPermitCount)[0]
		require.Equal(t, statusOK, f.write(waiter).Status, "permits = %d", waiterPermitCount)
	}
}

func TestEntryWithdrawsABoundedNumberOfOffersOfPermits(t *testing.T) {
	const permitCount = 7000
	f := newFixture(t)
	f.skipsInvariants = true
	waiters := f.suspendWaitersBeforePermitOffers(permitCount, permitCount, permitCount)
	f.writeAll(len(waiters), func(index int) *meridianv1.Request { return waiters[index].CloneVT() })
	require.Equal(t, 1, f.countSuspendedWaiters())
	require.Equal(t, statusOK, f.write(waiters[1]).Status)
	require.NoError(t, f.state.CheckInvariants())
}

func TestProbesForFurtherHoldersDoNotPostponeASilentSessionsStaleTime(t *testing.T) {
	const holderCount, waiterSessionID, interval = 12, 1, 200 * time.Millisecond
	f := newFixture(t)
	f.acquire(holderSessionID, "a")
	f.write(buildAcquire(waiterSessionID, true, "a"))
	for index := range uint64(holderCount) {
		request := buildAcquire(holderSessionID+1+index, false, fmt.Sprint(index))
		request.Attach = &meridianv1.Attach{TtlMs: uint32(expiringHolderTTL.Milliseconds())}
		f.write(request)
		f.write(buildAcquire(waiterSessionID, true, fmt.Sprint(index)))
		f.measureTicks(interval)
	}
	f.measureTicks(probeLeadTime + staleTimeout)
	f.releaseHolder("a")
	require.False(t, f.getLock("a").Held, "the waiter must get an offer, and no grant")
}
