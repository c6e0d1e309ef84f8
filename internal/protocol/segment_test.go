package protocol

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// rawMessage is an encoded message. Like generated encoders, it fills the end of the buffer.
type rawMessage []byte

func (m rawMessage) SizeVT() int { return len(m) }

func (m rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(m):], m), nil
}

func TestConcatenatedItemsFormARequestFrame(t *testing.T) {
	expected := &meridianv1.RequestFrame{Requests: []*meridianv1.Request{{Id: 1}, {}, {Id: math.MaxUint64}}}
	var items []byte
	for _, request := range expected.Requests {
		items = AppendItem(items, request)
	}
	var decoded meridianv1.RequestFrame
	require.NoError(t, proto.Unmarshal(items, &decoded))
	require.True(t, proto.Equal(expected, &decoded))

	for _, request := range expected.Requests {
		message, rest, err := CutItem(items)
		require.NoError(t, err)
		require.Equal(t, Marshal(request), message)
		items = rest
	}
	require.Empty(t, items)
}

func TestSegmentsRoundTrip(t *testing.T) {
	first := Segment{Connection: math.MaxUint64, Identity: 2, Items: AppendItem(nil, rawMessage("first"))}
	buffer := AppendSegment(nil, first)
	secondOffset := len(buffer)
	buffer = AppendItem(AppendSegment(buffer, Segment{Connection: 3, Identity: 4}), rawMessage("second"))
	ExtendSegment(buffer[secondOffset:])

	for _, expected := range []Segment{first, {Connection: 3, Identity: 4, Items: AppendItem(nil, rawMessage("second"))}} {
		segment, rest, err := CutSegment(buffer)
		require.NoError(t, err)
		require.Equal(t, expected, segment)
		require.Len(t, segment.Items, cap(segment.Items), "an append to Items must not overwrite the next segment")
		buffer = rest
	}
	require.Empty(t, buffer)
}

func TestTruncatedItemsAndSegmentsAreMalformed(t *testing.T) {
	item := AppendItem(nil, make(rawMessage, 200))
	for size := range item {
		_, _, err := CutItem(item[:size])
		require.ErrorIs(t, err, ErrMalformed, "size %d", size)
	}
	segment := AppendSegment(nil, Segment{Items: item})
	for size := range segment {
		_, _, err := CutSegment(segment[:size])
		require.ErrorIs(t, err, ErrMalformed, "size %d", size)
	}
	_, _, err := CutItem([]byte{itemTag + 8, 0})
	require.ErrorIs(t, err, ErrMalformed)
}

func FuzzCutSegmentAndItem(f *testing.F) {
	item := AppendItem(nil, rawMessage("message"))
	f.Add(item)
	f.Add(AppendSegment(nil, Segment{Connection: 1, Identity: 2, Items: item}))
	f.Add(bytes.Repeat([]byte{0xff}, SegmentHeaderSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		if segment, rest, err := CutSegment(input); err == nil {
			require.Equal(t, input, append(AppendSegment(nil, segment), rest...))
		}
		if message, rest, err := CutItem(input); err == nil {
			require.Less(t, len(message)+len(rest), len(input))
			require.True(t, bytes.HasSuffix(input[:len(input)-len(rest)], message))
			decoded, _, err := CutItem(AppendItem(nil, rawMessage(message)))
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
	})
}
