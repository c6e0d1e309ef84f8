package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// buildConfirmedAcquire returns a try of the lock "a" by a session that has its incarnation.
func (f *fixture) buildConfirmedAcquire(sessionID uint64) *meridianv1.Request {
	request := buildAcquire(sessionID, false, "a")
	request.Incarnation = f.acquire(sessionID, getSessionLabel(sessionID)).Incarnation
	return request
}

func TestCopyOfAGrantedAcquireGetsItsTokenAndRenewsNothing(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		f := newFixture(t)
		acquire := f.buildConfirmedAcquire(1)
		acquire.Shared = isShared
		token, grantedAt := f.write(acquire).Token, f.context.Now
		f.acquire(1, "b")
		f.context.Now = f.context.Now.Add(testTick)
		response := f.write(acquire)
		require.True(t, proto.Equal(&meridianv1.Response{Id: acquire.Id, Token: token}, response), "%v", response)
		table := f.state.tablesByName[testNamespace]
		require.Equal(t, grantedAt, table.liveness.get(table.FindSession(1)).renewedAt)
		require.Equal(t, f.lastRequestID, table.Sessions.Get(table.FindSession(1)).LastRequestID)
	}
}

func TestCopyOfAnAcquireWithoutItsOwnGrantIsRejected(t *testing.T) {
	f := newFixture(t)
	acquire, refused := f.buildConfirmedAcquire(1), f.buildConfirmedAcquire(2)
	token := f.write(acquire).Token
	require.Equal(t, meridianv1.Status_STATUS_LOCKED, f.write(refused).Status)
	requireRetries := func() {
		for _, request := range []*meridianv1.Request{acquire, refused} {
			require.Equal(t, meridianv1.Status_STATUS_RETRY, f.write(request).Status)
		}
	}
	f.write(buildRelease(1, token, "a"))
	requireRetries()
	require.False(t, f.getLock("a").Held)
	require.Positive(t, f.acquire(1, "a").Token)
	requireRetries()
}

// These callers take a deadline, or their incarnation, only from the response.
func TestCopyOfAnAcquireThatNeedsAValidityIsRejected(t *testing.T) {
	f := newFixture(t)
	singleUse := f.buildConfirmedAcquire(1)
	singleUse.SingleUse = true
	for _, request := range []*meridianv1.Request{singleUse, buildAcquire(2, false, "b")} {
		require.Positive(t, f.write(request).Token)
		require.Equal(t, meridianv1.Status_STATUS_RETRY, f.write(request).Status)
	}
}

func TestCopyOfAnAcquireOfARevokedSessionIsRejected(t *testing.T) {
	f := newFixture(t)
	acquire := f.buildConfirmedAcquire(1)
	token := f.write(acquire).Token
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "a", Token: token})
	require.Equal(t, meridianv1.Status_STATUS_SESSION_EXPIRED, f.write(acquire).Status)
}
