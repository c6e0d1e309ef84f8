package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// LocalConnection is a client inside the gateway's process, such as a protocol
// adapter. It has the validation, rights, limits and auditing of a socket
// connection, and no idle timeout. It is safe for concurrent use.
type LocalConnection struct {
	client    client
	lifetime  context.Context
	cancel    context.CancelFunc
	sendMutex sync.Mutex
	// hasOutput holds an element while the output queue needs a writer.
	hasOutput chan struct{}
	closeOnce sync.Once
}

// OpenLocalConnection connects as identity, which the caller has authenticated;
// without TLS it is access.Anonymous. address is recorded in the audit log. The
// error is ErrClosed or wraps access.ErrTooManyConnections.
func (g *Gateway) OpenLocalConnection(identity, address string) (*LocalConnection, error) {
	if g.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	c := &LocalConnection{client: client{gateway: g, address: address}, hasOutput: make(chan struct{}, 1)}
	if err := c.client.open(identity, c); err != nil {
		return nil, err
	}
	c.lifetime, c.cancel = context.WithCancel(g.lifetime)
	return c, nil
}

// GetDirectoryPosition returns the position that the answer to a PING would have.
func (g *Gateway) GetDirectoryPosition() protocol.DirectoryPosition {
	return g.router.GetDirectoryPosition()
}

// Send submits request and does not retain it. A rejection arrives as a response.
// Send blocks while too many responses have not been received, and after many rejections.
func (c *LocalConnection) Send(ctx context.Context, request *meridianv1.Request) error {
	if size := request.SizeVT(); size > protocol.MaxFrameSize {
		return fmt.Errorf("%w: request (%d bytes) must not exceed %d bytes", protocol.ErrFrameTooLarge, size, protocol.MaxFrameSize)
	}
	if resumed := c.client.getReadPause(time.Now()); resumed != nil {
		if err := c.waitForSignal(ctx, resumed); err != nil {
			return err
		}
	}
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	var requests requestBuffer
	needsWriter, err := c.client.addFrame(&requests, protocol.AppendItem(nil, request), time.Now())
	c.client.gateway.submitRequestBuffer(&requests)
	if needsWriter {
		c.requestWriter(true)
	}
	return err
}

// Receive waits for responses and events, and returns them in order. A request
// that was sent to two leaders may be answered twice.
func (c *LocalConnection) Receive(ctx context.Context) ([]*meridianv1.Response, error) {
	if err := c.waitForSignal(ctx, c.hasOutput); err != nil {
		return nil, err
	}
	frames := c.client.output.take()
	if frames == nil {
		c.Close()
		return nil, ErrClosed
	}
	defer frames.release()
	if c.client.output.finish() {
		c.requestWriter(true)
	}
	return decodeResponses(frames.data)
}

// Close ends the connection's watches. Held locks are not affected.
func (c *LocalConnection) Close() {
	c.closeOnce.Do(func() {
		c.cancel()
		c.client.output.close()
		c.client.close()
	})
}

// requestWriter never blocks, because the output queue has at most one writer.
func (c *LocalConnection) requestWriter(bool) { c.hasOutput <- struct{}{} }

// abort makes Receive close the connection.
func (c *LocalConnection) abort() { c.client.output.close() }

func (c *LocalConnection) waitForSignal(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-c.lifetime.Done():
		return ErrClosed
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func decodeResponses(frames []byte) ([]*meridianv1.Response, error) {
	var merged meridianv1.ResponseFrame
	reader := protocol.NewFrameReader(bytes.NewReader(frames), protocol.MaxFrameSize)
	for {
		payload, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return merged.Responses, nil
		}
		if err == nil {
			err = merged.UnmarshalVT(payload)
		}
		if err != nil {
			return nil, fmt.Errorf("decode responses: %w", err)
		}
	}
}
