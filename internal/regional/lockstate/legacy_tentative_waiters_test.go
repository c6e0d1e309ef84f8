package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func (f *fixture) queryPage(query *meridianv1.ListQuery) *meridianv1.ListPage {
	return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page
}

func (f *fixture) requireWaiterCount(expected int) {
	f.t.Helper()
	require.Len(f.t, f.queryPage(&meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS}).Waiters, expected)
	require.EqualValues(f.t, expected, f.getTable().GetStatus(f.context).WaiterCount)
	require.EqualValues(f.t, expected, f.getTable().describeLock("a", "").WaiterCount)
}

func TestTentativeGrantIsAWaiterInEveryView(t *testing.T) {
	leader := newTentativeGrant(t, 3)
	for _, f := range []*fixture{leader, leader.newFollower()} {
		f.requireWaiterCount(2)
		require.Empty(t, f.queryPage(&meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS, Prefix: "a"}).Locks)
		require.Len(t, f.queryPage(&meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, Prefix: "a", CandidateLabel: getSessionLabel(2)}).Waiters, 1)
		session := f.queryPage(&meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_SESSIONS, Prefix: getSessionLabel(2)}).Sessions[0]
		require.Equal(t, [2]uint32{1, 1}, [2]uint32{session.LockCount, session.WaiterCount})
	}
}

func TestEndedTentativeGrantIsNoWaiter(t *testing.T) {
	for name, endGrant := range map[string]func(*fixture){
		"final":     func(f *fixture) { f.repeatAcquire(2) },
		"withdrawn": func(f *fixture) { f.apply(f.advanceClock(protocol.ProbeTimeout)...) },
		"expired": func(f *fixture) {
			f.apply(f.advanceClock(2 * testTTL)...)
			f.reclaim(100)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTentativeGrant(t, 2)
			endGrant(f)
			f.requireWaiterCount(0)
		})
	}
}

func TestListingMeetsAWaiterOnceIfItBecomesTentative(t *testing.T) {
	for releasePageIndex := range 3 {
		f := newLegacyFixture(t)
		for sessionID := range uint64(4) {
			f.repeatAcquire(1 + sessionID)
		}
		f.advanceClock(staleTimeout + scanInterval)
		release := buildRelease(1, f.getLock("a").Token, "a")
		release.Successor = getSessionLabel(3)
		var sessionIDs []uint64
		query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_WAITERS, PageSize: 1}
		for pageIndex := 0; pageIndex == 0 || query.PageToken != ""; pageIndex++ {
			if pageIndex == releasePageIndex {
				f.write(release)
			}
			page := f.queryPage(query)
			query.PageToken, sessionIDs = page.NextPageToken, append(sessionIDs, page.Waiters[0].SessionId)
		}
		require.Equal(t, []uint64{2, 3, 4}, sessionIDs)
	}
}

// A table that is loaded from a move or a snapshot has no routes.
func TestUnresponsiveWaitersWithoutRoutesTimeOutTogether(t *testing.T) {
	f := newLegacyFixture(t)
	for sessionID := range uint64(32) {
		f.repeatAcquire(1 + sessionID)
	}
	f.advanceClock(staleTimeout + scanInterval)
	f = f.newFollower()
	f.state.StartLeading(f.context.Now)
	f.releaseHolder("a")
	require.Equal(t, statusQueued, f.repeatAcquire(32).Status)
	f.apply(f.advanceClock(protocol.ProbeTimeout)...)
	require.Equal(t, statusOK, f.repeatAcquire(32).Status)
}
