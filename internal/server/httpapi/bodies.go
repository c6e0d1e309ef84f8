package httpapi

// A request is charged to its connection while it is in memory. Beyond access.InputAllowance, a
// connection uses the InputBytes of its identity.

import (
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/cinderholt/meridian/internal/gateway/access"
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

type chargeKey struct{}

// inputCharge is that of one request. It belongs to the goroutine of its handler.
type inputCharge struct {
	peer *peer
	size int
}

func (c *inputCharge) setSize(size int) error {
	if size == c.size {
		return nil
	}
	err := c.peer.addInput(size - c.size)
	if err == nil {
		c.size = size
	}
	return err
}

func (c *inputCharge) releaseInput() { _ = c.setSize(0) }

type chargedBody struct {
	io.ReadCloser
	charge *inputCharge
}

func (b chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if limitErr := b.charge.setSize(b.charge.size + count); limitErr != nil {
		return 0, limitErr
	}
	return count, err
}

// chargeMessage replaces the charge for a body with that for its message.
func chargeMessage(ctx context.Context, message any) error {
	size := proto.Size(message.(proto.Message))
	if size <= maxUnchargedSize {
		size = 0
	}
	return ctx.Value(chargeKey{}).(*inputCharge).setSize(size)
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
