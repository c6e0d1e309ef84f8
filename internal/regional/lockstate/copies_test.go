package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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
	f.state.version = 2
	request := buildAcquire(1, false, "a")
	number := request.ProtoReflect().Descriptor().Fields().ByName("value_sequence").Number()
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil))
	f.write(request)
	require.True(t, f.getLock("a").Held)
}
