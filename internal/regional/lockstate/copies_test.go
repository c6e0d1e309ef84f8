package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestSupersededProclaimHasNoEffect(t *testing.T) {
	const statusSuperseded = meridianv1.Status_STATUS_FAILED_PRECONDITION
	f := newFixture(t)
	for range 2 {
		token := f.acquire(1, "a").Token
		for _, step := range []struct {
			sequence             uint64
			value, expectedValue string
			expectedStatus       meridianv1.Status
		}{
			{1, "first", "first", statusOK},
			{1, "first", "first", statusOK},
			{2, "third", "third", statusOK},
			{2, "third", "third", statusOK},
			{2, "other", "third", statusSuperseded},
			{1, "second", "third", statusSuperseded},
			{1, "first", "third", statusSuperseded},
			{0, "native", "native", statusOK},
		} {
			require.Equal(t, step.expectedStatus, f.write(&meridianv1.Request{
				Operation: meridianv1.Operation_OPERATION_PROCLAIM, SessionId: 1, Name: "a", Token: token,
				Value: []byte(step.value), ValueSequence: step.sequence,
			}).Status, step)
			require.Equal(t, step.expectedValue, string(f.getLock("a").Value), step)
			var err error
			f.state, err = Restore(encodeSnapshot(t, f.state), f.context.Now)
			require.NoError(t, err)
		}
		f.releaseHolder("a")
	}
}

// An earlier release forwards and executes a request, whatever the wire type of a field that it does not know.
func TestVersion2StateIgnoresAMalformedLaterField(t *testing.T) {
	f := newFixture(t)
	f.setVersion(2)
	request := buildAcquire(1, false, "a")
	number := request.ProtoReflect().Descriptor().Fields().ByName("value_sequence").Number()
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil))
	f.write(request)
	require.True(t, f.getLock("a").Held)
}

func (f *fixture) releaseToSuccessor(token int64, sequence uint64) meridianv1.Status {
	request := buildRelease(1, token, "a")
	request.Successor, request.ValueSequence = getSessionLabel(2), sequence
	return f.write(request).Status
}

func TestRejectedReleaseIsFinalForItsCopies(t *testing.T) {
	const statusRejected = meridianv1.Status_STATUS_FAILED_PRECONDITION
	f := newFixture(t)
	f.acquire(1, "a")
	for range 2 { // The next grant of the lock starts without a rejection.
		token := f.getLock("a").Token
		require.Equal(t, statusRejected, f.releaseToSuccessor(token, 2))
		require.Contains(t, f.response.Message, "no connected session")
		f.acquire(2, "a")
		var err error
		f.state, err = Restore(encodeSnapshot(t, f.state), f.context.Now)
		require.NoError(t, err)
		require.Equal(t, statusRejected, f.releaseToSuccessor(token, 1))
		require.Equal(t, statusRejected, f.releaseToSuccessor(token, 2))
		require.Equal(t, token, f.getLock("a").Token)

		require.Equal(t, statusOK, f.releaseToSuccessor(token, 3))
		require.EqualValues(t, 2, f.getLock("a").SessionId)
		f.acquire(1, "a")
		f.releaseHolder("a")
	}
}

func TestVersion4StateIgnoresTheSequenceOfARelease(t *testing.T) {
	f := newFixture(t)
	f.setVersion(4)
	token := f.acquire(1, "a").Token
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.releaseToSuccessor(token, 1))
	f.acquire(2, "a")
	require.Equal(t, statusOK, f.releaseToSuccessor(token, 1))
}

func TestCancelForAnEndedClientSessionDoesNotRenew(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "lost")
	acquireID := f.acquire(1, "tried").Id
	require.Empty(t, f.advanceClock(testTTL))
	response := f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "tried", AcquireId: acquireID, ExistingOnly: true})
	require.Equal(t, statusOK, response.Status)
	require.Zero(t, response.ValidityMs)
	require.False(t, f.getLock("tried").Held)
	require.True(t, f.getLock("lost").Held)
	f.apply(f.advanceClock(testTTL / 4)...)
	require.False(t, f.getLock("lost").Held)
}

func TestCancelWithAnyIncarnationRenewsInNoVersion(t *testing.T) {
	for _, isUpgraded := range []bool{false, true} {
		f := newFixture(t)
		if !isUpgraded {
			f.setVersion(4)
		}
		f.acquire(1, "lost")
		acquireID := f.acquire(1, "awaited").Id
		require.Empty(t, f.advanceClock(testTTL))
		f.write(&meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Incarnation: protocol.AnyIncarnation,
			Name: "awaited", AcquireId: acquireID, ExistingOnly: true,
		})
		require.Equal(t, !isUpgraded, f.getLock("awaited").Held)
		f.apply(f.advanceClock(testTTL / 4)...)
		require.False(t, f.getLock("lost").Held)
	}
}
