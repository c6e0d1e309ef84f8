package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// A connection starts with a preface from each side: a four-byte magic and a
// big-endian uint32 version. Frames follow, each a big-endian uint32 length and
// that many bytes of payload.
const (
	PrefaceSize     = 8
	FrameHeaderSize = 4
	// Version is the only protocol version that this build supports.
	Version = 1
)

// Magic identifies the protocol of a connection.
type Magic string

// The protocols.
const (
	ClientMagic Magic = "MRDC"
	PeerMagic   Magic = "MRDP"
)

// Framing errors. After any of them the connection must be closed.
var (
	ErrInvalidPreface     = errors.New("invalid preface")
	ErrUnsupportedVersion = errors.New("unsupported protocol version")
	ErrFrameTooLarge      = errors.New("frame too large")
)

// AppendPreface appends the preface of the protocol that magic identifies.
func AppendPreface(buffer []byte, magic Magic) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, magic...), Version)
}

// WritePreface sends the preface of the protocol that magic identifies.
func WritePreface(writer io.Writer, magic Magic) error {
	if _, err := writer.Write(AppendPreface(nil, magic)); err != nil {
		return fmt.Errorf("write preface: %w", err)
	}
	return nil
}

// ReadPreface reads exactly PrefaceSize bytes and checks their magic and version.
func ReadPreface(reader io.Reader, expected Magic) error {
	var preface [PrefaceSize]byte
	if _, err := io.ReadFull(reader, preface[:]); err != nil {
		return fmt.Errorf("read preface: %w", err)
	}
	if magic := Magic(preface[:4]); magic != expected {
		return fmt.Errorf("%w: magic (%q) must be %q: %s", ErrInvalidPreface, magic, expected, describeMagic(magic))
	}
	if version := binary.BigEndian.Uint32(preface[4:]); version != Version {
		return fmt.Errorf("%w: the remote version (%d) must be %d", ErrUnsupportedVersion, version, Version)
	}
	return nil
}

// describeMagic names the probable cause of an unexpected magic.
func describeMagic(magic Magic) string {
	const tlsAlert, tlsHandshake = "\x15\x03", "\x16\x03"
	switch {
	case magic == ClientMagic || magic == PeerMagic:
		return "clients connect to client_address, and nodes to peer_address"
	case magic[:2] == tlsAlert || magic[:2] == tlsHandshake:
		return "the remote side uses TLS and this side does not"
	default:
		return "the remote side does not use the Meridian protocol"
	}
}

// AppendFrame appends a frame that holds payload.
func AppendFrame(buffer, payload []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
}

// AppendMessageFrame appends a frame that holds message, given its SizeVT.
func AppendMessageFrame(buffer []byte, message Message, size int) []byte {
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, FrameHeaderSize+size), uint32(size))
	buffer = buffer[:len(buffer)+size]
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // Generated proto3 encoders have no failure path.
	}
	return buffer
}

// BeginFrame appends the header of a frame whose length is not yet known.
func BeginFrame(buffer []byte) []byte { return AppendFrame(buffer, nil) }

// FinishFrame makes the frame at the start of buffer cover all of buffer.
func FinishFrame(buffer []byte) {
	binary.BigEndian.PutUint32(buffer, uint32(len(buffer)-FrameHeaderSize))
}

const (
	// minReadBufferSize is what a sparse connection holds while it waits.
	minReadBufferSize = 512
	// maxReadAheadSize bounds the buffer that is kept between frames.
	maxReadAheadSize = 64 << 10
	// shrinkThreshold is the number of consecutive reads that use at most a
	// quarter of the buffer, after which the buffer shrinks to that quarter.
	shrinkThreshold = 8
	// maxPreallocationSize bounds what ReadOwnedFrame allocates for a header alone.
	maxPreallocationSize = 4 << 20
)

// FrameReader reads frames through a buffer that adapts to the traffic, so its
// reader needs no buffering. The buffer grows with the bytes received, never
// with the length that a header declares. It is not safe for concurrent use.
type FrameReader struct {
	reader  io.Reader
	maxSize int
	// buffer[start:end] has been received and not yet returned.
	buffer         []byte
	start, end     int
	smallReadCount int
	// readsInPlace keeps the buffer small while it holds only the start of each frame.
	readsInPlace bool
}

// NewFrameReader returns a reader that rejects payloads above maxSize bytes.
func NewFrameReader(reader io.Reader, maxSize int) *FrameReader {
	return &FrameReader{reader: reader, maxSize: maxSize, buffer: make([]byte, minReadBufferSize)}
}

// SetMaxSize changes the payload limit for the following frames.
func (r *FrameReader) SetMaxSize(maxSize int) { r.maxSize = maxSize }

// GetBufferSizes returns the size of the buffer, and that of the received bytes which were not yet returned.
func (r *FrameReader) GetBufferSizes() (size, unreadSize int) { return len(r.buffer), r.end - r.start }

// GetNextFrameSize returns the payload size that the next frame declares, or 0 until its header has been received.
func (r *FrameReader) GetNextFrameSize() int {
	if r.end-r.start < FrameHeaderSize {
		return 0
	}
	return int(binary.BigEndian.Uint32(r.buffer[r.start:]))
}

// ReadFrame returns the next payload, which is valid until the next call. It
// returns io.EOF only between frames. It may be called again after a timeout.
func (r *FrameReader) ReadFrame() ([]byte, error) {
	r.readsInPlace = false
	size, err := r.peekSize()
	if err != nil {
		return nil, err
	}
	if err := r.fillBuffer(FrameHeaderSize + size); err != nil {
		return nil, err
	}
	r.start += FrameHeaderSize + size
	return r.buffer[r.start-size : r.start : r.start], nil
}

// ReadOwnedFrame returns the next payload in a new slice that the caller owns.
// It allocates up to maxPreallocationSize before the payload arrives, to read it
// in place, so it is for authenticated senders and buffered readers. Every error is final.
func (r *FrameReader) ReadOwnedFrame() ([]byte, error) {
	r.readsInPlace = true
	size, err := r.peekSize()
	if err != nil {
		return nil, err
	}
	payload := make([]byte, min(size, max(maxPreallocationSize, r.end-r.start)))
	received := copy(payload, r.buffer[r.start+FrameHeaderSize:r.end])
	r.start += FrameHeaderSize + received
	for {
		if _, err := io.ReadFull(r.reader, payload[received:]); err != nil {
			return nil, convertEOF(err)
		}
		if len(payload) == size {
			return payload, nil
		}
		// One step, because the runtime cannot preempt the copy of a larger prefix.
		grown := make([]byte, size)
		received = copy(grown, payload)
		payload = grown
	}
}

// peekSize returns the payload size of the next frame, without consuming it.
func (r *FrameReader) peekSize() (int, error) {
	if err := r.fillBuffer(FrameHeaderSize); err != nil {
		return 0, err
	}
	return ParseFrameHeader(r.buffer[r.start:], r.maxSize)
}

// ParseFrameHeader returns the payload size in the first FrameHeaderSize bytes of data.
func ParseFrameHeader(data []byte, maxSize int) (int, error) {
	size := binary.BigEndian.Uint32(data)
	if int64(size) > int64(maxSize) {
		return 0, fmt.Errorf("%w: payload (%d bytes) must not exceed %d bytes", ErrFrameTooLarge, size, maxSize)
	}
	return int(size), nil
}

// fillBuffer reads until at least size bytes are buffered.
func (r *FrameReader) fillBuffer(size int) error {
	for r.end-r.start < size {
		r.prepareBuffer(size)
		count, err := r.reader.Read(r.buffer[r.end:])
		r.end += count
		switch {
		case err == nil || r.end >= size:
		case r.end == 0:
			return err
		default:
			return convertEOF(err)
		}
	}
	return nil
}

// prepareBuffer moves the unread bytes, fewer than requiredSize, to the start of
// a buffer that has free space. The last read determines that buffer's size.
func (r *FrameReader) prepareBuffer(requiredSize int) {
	size := len(r.buffer)
	if r.smallReadCount++; r.end > size/4 {
		r.smallReadCount = 0
	}
	if r.end == size && !r.readsInPlace {
		size *= 4
	} else if r.smallReadCount == shrinkThreshold {
		size, r.smallReadCount = max(size/4, minReadBufferSize), 0
	}
	size = max(min(size, max(requiredSize, maxReadAheadSize)), r.end-r.start+1)
	if size == len(r.buffer) && r.start == 0 {
		return
	}
	unread := r.buffer[r.start:r.end]
	if size != len(r.buffer) {
		r.buffer = make([]byte, size)
	}
	r.start, r.end = 0, copy(r.buffer, unread)
}

// convertEOF converts an error that occurred inside a frame.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
