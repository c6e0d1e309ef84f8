package httpapi

// A request is charged to its connection while it is in memory. Beyond access.InputAllowance, a
// connection uses the InputBytes of its identity.

import (
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxInputPerConnection leaves most of an identity's InputBytes to its other connections.
	maxInputPerConnection = access.MaxInputSize / 4
	// maxUnchargedSize covers every valid Acquire and Watch, once decoded. Those calls last, and have limits of their own.
	maxUnchargedSize = 24 << 10
)

// addInput changes the connection's charge by size bytes. It cannot fail if size is negative.
func (p *peer) addInput(size int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch excess := int64(max(p.inputSize+size, access.InputAllowance) - max(p.inputSize, access.InputAllowance)); {
	case excess < 0:
		p.identity.InputBytes.Release(-excess)
	case excess > 0 && (p.inputSize+size > maxInputPerConnection || !p.identity.InputBytes.TryAcquire(excess)):
		return newLimitError(fmt.Errorf("the requests in progress of identity %q must not exceed %d bytes on one connection, or %d bytes on this node",
			p.identity.Name, maxInputPerConnection, access.MaxInputSize))
	}
	p.inputSize += size
	return nil
}

type bodyKey struct{}

// chargedBody belongs to the goroutine of its handler.
type chargedBody struct {
	io.ReadCloser
	peer        *peer
	chargedSize int
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if limitErr := b.setCharge(b.chargedSize + count); limitErr != nil {
		return 0, limitErr
	}
	return count, err
}

func (b *chargedBody) setCharge(size int) error {
	if size == b.chargedSize {
		return nil
	}
	err := b.peer.addInput(size - b.chargedSize)
	if err == nil {
		b.chargedSize = size
	}
	return err
}

func (b *chargedBody) releaseCharge() { _ = b.setCharge(0) }

// chargeMessage replaces the charge for a body, which may have been compressed, with that for its message.
func chargeMessage(ctx context.Context, message any) error {
	size := proto.Size(message.(proto.Message))
	if size <= maxUnchargedSize {
		size = 0
	}
	return ctx.Value(bodyKey{}).(*chargedBody).setCharge(size)
}

// messageCharger is the connect.Interceptor that calls chargeMessage.
type messageCharger struct{}

func (messageCharger) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := chargeMessage(ctx, request.Any()); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (messageCharger) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (messageCharger) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, chargedStream{stream, func(message any) error { return chargeMessage(ctx, message) }})
	}
}

type chargedStream struct {
	connect.StreamingHandlerConn
	chargeMessage func(message any) error
}

func (s chargedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil {
		return err
	}
	return s.chargeMessage(message)
}

// limitDecompression applies the size limit of a body to its decompressed form. Connect's own
// limit has a retryable code, and first decompresses the whole body, which can give 1 GiB.
func limitDecompression() connect.HandlerOption {
	return connect.WithCompression("gzip",
		func() connect.Decompressor { return &sizeLimitedDecompressor{} },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) })
}

type sizeLimitedDecompressor struct {
	sizeLimitedBody
	decompressor gzip.Reader
}

func (d *sizeLimitedDecompressor) Reset(source io.Reader) error {
	d.ReadCloser = http.MaxBytesReader(nil, &d.decompressor, protocol.MaxFrameSize)
	return d.decompressor.Reset(source)
}
