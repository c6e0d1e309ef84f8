package protocol

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

var sampleRequests = []*meridianv1.Request{
	{Id: 300, Operation: meridianv1.Operation_OPERATION_ACQUIRE, Namespace: "orders", Name: "a", SessionId: 1 << 63, Incarnation: 1 << 60, AcquireId: 7, Token: 9, Wait: true},
	{Id: math.MaxUint64, Operation: -1, Name: strings.Repeat("n", 128), Token: -1},
}

func requireGeneratedDecoderAgrees(t *testing.T, message []byte) {
	var expected, actual meridianv1.Request
	require.Equal(t, expected.UnmarshalVTUnsafe(message), UnmarshalRequest(&actual, message), "message %x", message)
	require.True(t, proto.Equal(&expected, &actual), "message %x", message)
}

func TestUnmarshalRequestAgreesOnDamagedMessages(t *testing.T) {
	for _, request := range sampleRequests {
		message := Marshal(request)
		for index := range message {
			requireGeneratedDecoderAgrees(t, message[:index])
			requireGeneratedDecoderAgrees(t, slices.Concat(message[index:], message))
			for bit := range 8 {
				damaged := slices.Clone(message)
				damaged[index] ^= 1 << bit
				requireGeneratedDecoderAgrees(t, damaged)
			}
		}
	}
}

func FuzzUnmarshalRequest(f *testing.F) {
	for _, request := range sampleRequests {
		f.Add(Marshal(request))
	}
	f.Fuzz(requireGeneratedDecoderAgrees)
}
