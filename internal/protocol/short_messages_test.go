package protocol

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func requireSameDecoding(t *testing.T, message []byte) {
	t.Helper()
	newRequest := func() *meridianv1.Request {
		return &meridianv1.Request{Id: 1, Namespace: "earlier", Name: "earlier", Incarnation: 2, Token: 3}
	}
	expected, actual := newRequest(), newRequest()
	expectedErr, actualErr := expected.UnmarshalVTUnsafe(message), MergeRequest(actual, message)
	require.Equal(t, expectedErr, actualErr, "message %x", message)
	require.True(t, expected.EqualVT(actual), "message %x", message)
}

// generateInteger returns 0 or an integer with a varint of any length.
func generateInteger(random *rand.Rand) uint64 { return random.Uint64() >> random.IntN(80) }

func TestMergeRequestAgreesWithTheGeneratedDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		message := Marshal(&meridianv1.Request{
			Id: generateInteger(random), Operation: meridianv1.Operation(random.IntN(140)),
			Namespace: string(bytes.Repeat([]byte{'s'}, random.IntN(3))), Name: string(bytes.Repeat([]byte{'n'}, random.IntN(140))),
			SessionId: generateInteger(random), Incarnation: generateInteger(random), AcquireId: generateInteger(random),
			Token: int64(generateInteger(random)), Wait: random.IntN(2) == 0,
		})
		requireSameDecoding(t, message)
		requireSameDecoding(t, message[:random.IntN(len(message)+1)])
		requireSameDecoding(t, append(bytes.Clone(message), message...))
		message[random.IntN(len(message))] = byte(random.Uint32())
		requireSameDecoding(t, message)
	}
}

func FuzzMergeRequest(f *testing.F) {
	f.Add(Marshal(&meridianv1.Request{Id: 300, Operation: 1, Namespace: "a", Name: "b", SessionId: 4, Incarnation: 1 << 60, Token: -1}))
	f.Add([]byte{1 << 3, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x7f}) // The value exceeds 64 bits.
	f.Add([]byte{1 << 3, 0x80, 0x00, 3<<3 | 2, 0x00, 4<<3 | 2, 0x81, 0x00, 'b'})      // No encoding is the shortest.
	f.Fuzz(requireSameDecoding)
}

func TestAppendResponseAgreesWithTheGeneratedEncoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	responses := []*meridianv1.Response{{}, {Id: math.MaxUint64, Status: -1, Token: -1, Incarnation: math.MaxUint64, ValidityMs: math.MaxUint32}}
	for range 5000 {
		responses = append(responses, &meridianv1.Response{
			Id: generateInteger(random), Status: meridianv1.Status(random.IntN(3)), Token: int64(generateInteger(random)),
			Incarnation: generateInteger(random), ValidityMs: uint32(generateInteger(random)),
		})
	}
	for _, response := range responses {
		require.Equal(t, AppendItem([]byte{1}, response), AppendResponse([]byte{1}, response))
	}
}

// A field that is declared among the first five would be dropped.
func TestAppendResponseKeepsEveryField(t *testing.T) {
	for field := range reflect.TypeFor[meridianv1.Response]().Fields() {
		if !field.IsExported() {
			continue
		}
		response := &meridianv1.Response{}
		switch value := reflect.ValueOf(response).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.Bool:
			value.SetBool(true)
		case reflect.String:
			value.SetString("text")
		case reflect.Pointer:
			value.Set(reflect.New(value.Type().Elem()))
		case reflect.Slice:
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		default:
			value.Set(reflect.ValueOf(1).Convert(value.Type()))
		}
		var frame meridianv1.ResponseFrame
		require.NoError(t, proto.Unmarshal(AppendResponse(nil, response), &frame))
		require.True(t, proto.Equal(response, frame.Responses[0]), field.Name)
	}
}
