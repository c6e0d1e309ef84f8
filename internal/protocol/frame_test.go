package protocol

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// chunkReader returns at most chunkSize bytes per call, and counts the calls.
type chunkReader struct {
	bytes.Buffer
	chunkSize, readCount int
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	r.readCount++
	return r.Buffer.Read(buffer[:min(len(buffer), r.chunkSize)])
}

func TestReadPrefaceNamesTheCause(t *testing.T) {
	var buffer bytes.Buffer
	require.NoError(t, WritePreface(&buffer, ClientMagic))
	require.Equal(t, "MRDC\x00\x00\x00\x01", buffer.String())
	require.NoError(t, ReadPreface(&buffer, ClientMagic))
	for input, expected := range map[string]string{
		"MRDC\x00\x00\x00\x02": "remote version (2) must be 1",
		"MRDP\x00\x00\x00\x01": "peer_address",
		"\x16\x03\x01.....":    "uses TLS",
		"GET / HTTP/1.1":       "does not use the Meridian protocol",
		"MRD":                  "unexpected EOF",
	} {
		require.ErrorContains(t, ReadPreface(strings.NewReader(input), ClientMagic), expected)
	}
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, chunkSize := range []int{3, 511, 16 << 10, 1 << 30} {
		input := &chunkReader{chunkSize: chunkSize}
		payloads := [][]byte{make([]byte, maxPreallocationSize+1)}
		for range 200 {
			payloads = append(payloads, make([]byte, random.Uint64()%(1<<(random.Uint64()%19))))
		}
		for _, payload := range payloads {
			_, _ = random.Read(payload)
			input.Write(AppendFrame(nil, payload))
		}
		reader := NewFrameReader(input, 2*maxPreallocationSize)
		readFunctions := []func() ([]byte, error){reader.ReadOwnedFrame, reader.ReadFrame, reader.ReadFrame}
		for i, expected := range payloads {
			payload, err := readFunctions[i%len(readFunctions)]()
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, payload), "frame %d, chunkSize %d", i, chunkSize)
		}
		_, err := reader.ReadFrame()
		require.Equal(t, io.EOF, err)
	}
}

func TestSparseConnectionReadsOnceAndShrinksItsBuffer(t *testing.T) {
	input := &chunkReader{chunkSize: MaxFrameSize}
	reader := NewFrameReader(input, MaxFrameSize)
	transferFrame := func(size int) {
		input.Write(AppendFrame(nil, make([]byte, size)))
		input.readCount = 0
		_, err := reader.ReadFrame()
		require.NoError(t, err)
	}
	transferFrame(MaxFrameSize)
	for range 50 {
		transferFrame(100)
		require.Equal(t, 1, input.readCount)
		require.LessOrEqual(t, len(reader.buffer), maxReadAheadSize)
	}
	require.Len(t, reader.buffer, minReadBufferSize)
}

func TestDeclaredLengthAllocatesNothing(t *testing.T) {
	for size, expected := range map[uint32]error{MaxFrameSize: io.ErrUnexpectedEOF, MaxFrameSize + 1: ErrFrameTooLarge} {
		reader := NewFrameReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, size)), MaxFrameSize)
		_, err := reader.ReadFrame()
		require.ErrorIs(t, err, expected)
		require.Len(t, reader.buffer, minReadBufferSize)
	}
}

func TestReadFrameResumesAfterTimeout(t *testing.T) {
	frame := append(BeginFrame(nil), "payload"...)
	FinishFrame(frame)
	reader := NewFrameReader(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader(frame))), MaxFrameSize)
	_, err := reader.ReadFrame()
	require.ErrorIs(t, err, iotest.ErrTimeout)
	payload, err := reader.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))
}

// FuzzFrameReader checks that the frames read are a prefix of the input, and all
// of it exactly if the reader reports a clean end.
func FuzzFrameReader(f *testing.F) {
	f.Add(AppendFrame(AppendFrame(nil, make([]byte, 600)), nil), uint16(7), false)
	f.Add([]byte("\x00\x00\x00\x02a"), uint16(0), true)
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint16, isOwned bool) {
		input := &chunkReader{chunkSize: int(chunkSize) + 1}
		input.Write(data)
		reader := NewFrameReader(input, MaxFrameSize)
		readFrame := reader.ReadFrame
		if isOwned {
			readFrame = reader.ReadOwnedFrame
		}
		var encoded []byte
		payload, err := readFrame()
		for ; err == nil; payload, err = readFrame() {
			encoded = AppendFrame(encoded, payload)
		}
		require.True(t, bytes.HasPrefix(data, encoded))
		if len(encoded) == len(data) {
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.NotErrorIs(t, err, io.EOF)
		}
		require.LessOrEqual(t, len(reader.buffer), max(minReadBufferSize, 4*len(data)))
	})
}
