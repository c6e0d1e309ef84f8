package lockstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

func TestWaitersAreGrantedInOrderWithOneEventEach(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "a").Token
	f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Name: "a"})
	waiters := []uint64{3, 1, 2}
	for _, sessionID := range waiters {
		require.Equal(t, statusQueued, f.acquire(sessionID, "a").Status)
	}
	for i, sessionID := range waiters {
		f.releaseHolder("a")
		require.Len(t, f.events, i+1)
		require.Equal(t, sessionID, f.events[i].SessionId)
		require.Greater(t, f.events[i].Token, token)
		token = f.events[i].Token
		require.Equal(t, token, f.changes[i].Token, "a handoff shows no vacancy")
	}
	f.releaseHolder("a")
	require.False(t, f.changes[3].Held)
	require.Zero(t, f.getTable().LockCount())
}

func TestRetryReturnsTheTokenAndDuplicateHasNoEffect(t *testing.T) {
	f := newFixture(t)
	original := buildAcquire(1, false, "a")
	token := f.write(original).Token
	retry := buildAcquire(1, false, "a")
	retry.AcquireId = original.Id
	require.Equal(t, token, f.write(retry).Token)

	f.releaseHolder("a")
	require.Equal(t, statusRetry, f.write(original).Status)
	require.False(t, f.getLock("a").Held)

	next := f.acquire(1, "a").Token
	require.Equal(t, statusOK, f.write(buildRelease(1, token, "a")).Status)
	require.Equal(t, next, f.getLock("a").Token, "a retried release leaves a later grant alone")
}

func TestCancelReleasesAGrantThatRacedWithIt(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	acquireID := f.acquire(2, "a").Id
	f.releaseHolder("a")
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 2, Name: "a", AcquireId: acquireID})
	require.False(t, f.getLock("a").Held)
}

func TestMultiLockAcquisitionIsAtomicAndFair(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "b")
	require.Equal(t, statusLocked, f.write(buildAcquire(2, false, "a", "b")).Status)
	require.Equal(t, statusQueued, f.acquire(2, "a", "b").Status)
	require.Equal(t, statusQueued, f.acquire(3, "b", "a").Status)
	require.False(t, f.getLock("a").Held)
	require.Equal(t, statusLocked, f.write(buildAcquire(4, false, "a")).Status, "a try does not overtake the queue")

	f.releaseHolder("b")
	require.EqualValues(t, 2, f.getLock("a").SessionId)
	f.write(buildRelease(2, f.getLock("b").Token, "a", "b"))
	require.EqualValues(t, 3, f.getLock("a").SessionId)
	require.EqualValues(t, 3, f.getLock("b").SessionId)
}

func TestReleaseToNamedSuccessor(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "a").Token
	f.acquire(2, "a")
	f.acquire(3, "a")
	release := buildRelease(1, token, "a")
	release.Successor = "absent"
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.write(release).Status)
	require.Equal(t, token, f.getLock("a").Token)

	release.Id, release.Successor = 0, getSessionLabel(3)
	f.write(release)
	require.EqualValues(t, 3, f.getLock("a").SessionId)
}

func TestSessionIsBoundToIdentityAndNonce(t *testing.T) {
	f := newFixture(t)
	grant := f.acquire(1, "a")
	collision := buildAcquire(1, false, "a")
	collision.AcquireId, collision.Attach = grant.Id, &meridianv1.Attach{Nonce: 7, TtlMs: 1000}
	require.Equal(t, statusExpired, f.write(collision).Status)

	f.identity = 9
	require.Equal(t, meridianv1.Status_STATUS_PERMISSION_DENIED, f.write(buildRelease(1, grant.Token, "a")).Status)
	require.Equal(t, []uint64{0}, f.read(buildRenewal(1, grant.Incarnation)).Renewals)
}

func TestLeaseBoundsValidityAndTTL(t *testing.T) {
	f := newFixture(t)
	require.EqualValues(t, 10_000, f.acquire(1, "a").ValidityMs)
	tooLong := buildAcquire(2, false, "b")
	tooLong.Attach = &meridianv1.Attach{TtlMs: 60_000}
	require.Contains(t, f.write(tooLong).Message, "session TTL (1m0s) exceeds the delegation duration (15s)")

	f.setLease(700)
	require.EqualValues(t, 700, f.acquire(1, "b").ValidityMs)
	f.setLease(0)
	response := f.acquire(1, "c")
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, response.Status)
	require.Zero(t, response.Token)
	require.Nil(t, f.getLock("a"))
}

func TestExhaustedSequenceRejectsUntilTheNextEpoch(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "a").Token
	f.getTable().Revision += protocol.MaxSequence - lockstore.SequenceReserve
	require.True(t, f.getTable().NeedsEpoch())
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.acquire(1, "b").Status)

	f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 1})
	require.Greater(t, f.acquire(1, "b").Token, int64(protocol.GetTokenFloor(2)))
	require.Equal(t, token, f.getLock("a").Token)
}

func TestListingReturnsEachStableLockOnce(t *testing.T) {
	f := newFixture(t)
	var expected, listed []string
	for i := range 300 {
		expected = append(expected, fmt.Sprint("stable/", i))
		f.acquire(1, expected[i], fmt.Sprint("other/", i))
	}
	query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS, Prefix: "stable/", PageSize: 7}
	for i := 0; i == 0 || query.PageToken != ""; i++ {
		page := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Page
		for _, state := range page.Locks {
			listed = append(listed, state.Name)
		}
		query.PageToken = page.NextPageToken
		f.releaseHolder(fmt.Sprint("other/", i))
	}
	require.ElementsMatch(t, expected, listed)

	query.PageToken = "1.99.1.5"
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION,
		f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: query}).Status)
}

func TestNoFieldExemptsADuplicateFromTheOrderingRule(t *testing.T) {
	f := newFixture(t)
	acquire := buildAcquire(1, false, "a")
	const reservedField = 19
	acquire.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, reservedField, protowire.VarintType), 1))
	f.write(acquire)
	cancel := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "a", AcquireId: acquire.Id}
	f.write(cancel)
	rejection := f.write(acquire)
	require.False(t, f.getLock("a").Held)
	require.Equal(t, cancel.Id, rejection.LastRequestId)
}
