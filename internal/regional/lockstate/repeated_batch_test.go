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

// Without the validity, a client would accept a grant that has almost none left.
func TestCopyOfAGrantedAcquireGetsItsTokenAndAValidity(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		f := newFixture(t)
		acquire := f.buildConfirmedAcquire(1)
		acquire.Shared = isShared
		original := f.write(acquire)
		require.Positive(t, original.ValidityMs)
		f.acquire(1, "b")
		f.context.Now = f.context.Now.Add(testTick)
		response := f.write(acquire)
		require.True(t, proto.Equal(original, response), "%v", response)
		table := f.getTable()
		known := table.liveness.get(table.FindSession(1))
		require.Equal(t, f.context.Now, known.renewedAt)
		require.Equal(t, f.context.Now, known.recordedAt)
		require.Equal(t, f.lastRequestID, table.Sessions.Get(table.FindSession(1)).LastRequestID)

		f.setLease(1000)
		require.EqualValues(t, 1000, f.write(acquire).ValidityMs)
	}
}

func TestCopyOfAnAcquireIsRejectedOnceTheExpiryIsProposed(t *testing.T) {
	f := newFixture(t)
	acquire := f.buildConfirmedAcquire(1)
	require.Positive(t, f.write(acquire).Token)
	f.context.Now = f.context.Now.Add(2 * testTTL)
	require.NotEmpty(t, f.state.ListTimeoutCommands(f.context))
	response := f.write(acquire)
	require.Equal(t, statusRetry, response.Status)
	require.Zero(t, response.ValidityMs)
}

func TestCopyOfAnAcquireInAnotherModeIsRejected(t *testing.T) {
	f := newFixture(t)
	acquire := f.buildConfirmedAcquire(1)
	acquire.Shared = true
	require.Positive(t, f.write(acquire).Token)
	acquire.Shared = false
	require.Equal(t, statusRetry, f.write(acquire).Status)
}

// A replica of release 0.7.0 would not record the renewal.
func TestCopyOfAnAcquireIsRejectedBeforeTheFormatUpgrade(t *testing.T) {
	f := newFixture(t)
	f.setVersion(CurrentRulesVersion)
	acquire := f.buildConfirmedAcquire(1)
	require.Positive(t, f.write(acquire).Token)
	require.Equal(t, statusRetry, f.write(acquire).Status)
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

// A gateway takes a single-use call's next request ID from the rejection, and an unconfirmed client needs its incarnation.
func TestCopyOfASingleUseOrUnconfirmedAcquireIsRejected(t *testing.T) {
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
