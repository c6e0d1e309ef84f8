package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clientcore"
	"github.com/cinderholt/meridian/internal/nonblocking"
	"github.com/cinderholt/meridian/internal/protocol"
)

// dialStagger is how long one endpoint may delay the attempt at the next.
const dialStagger = 500 * time.Millisecond

type dialResult struct {
	connection *connection
	err        error
}

// dialAnyEndpoint tries each of endpoints once, in random order, and returns the
// first connection that answers. endpoints must not be empty.
func dialAnyEndpoint(ctx context.Context, config Config, endpoints []string) (*connection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		results      = make(chan dialResult)
		order        = rand.Perm(len(endpoints))
		runningCount int
		first        *connection
		errs         []error
	)
	for len(order) > 0 || runningCount > 0 {
		if len(order) > 0 {
			endpoint := endpoints[order[0]]
			order = order[1:]
			runningCount++
			go func() {
				connection, err := dialEndpoint(ctx, config, endpoint)
				results <- dialResult{connection, err}
			}()
		}
		select {
		case <-time.After(dialStagger):
		case result := <-results:
			runningCount--
			switch {
			case result.err != nil:
				errs = append(errs, result.err)
			case first == nil:
				first, order = result.connection, nil
				cancel()
			default:
				result.connection.socket.Close()
			}
		}
	}
	if first == nil {
		return nil, errors.Join(errs...)
	}
	return first, nil
}

func dialEndpoint(ctx context.Context, config Config, endpoint string) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, config.DialTimeout)
	defer cancel()
	socket, err := config.DialContext(ctx, "tcp", endpoint)
	if err != nil {
		return nil, err
	}
	connection := &connection{endpoint: endpoint, socket: socket, stream: nonblocking.WrapConn(socket)}
	if config.TLS != nil {
		tlsConfig := config.TLS.Clone()
		if tlsConfig.ServerName == "" {
			tlsConfig.ServerName, _, _ = net.SplitHostPort(endpoint)
		}
		connection.stream = tls.Client(connection.stream, tlsConfig)
	}
	connection.frames = protocol.NewFrameReader(connection.stream, protocol.MaxFrameSize)

	stop := context.AfterFunc(ctx, func() { socket.Close() })
	err = connection.performHandshake()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Close()
		if config.TLS == nil && ctx.Err() == nil {
			err = fmt.Errorf("%w (this client has no TLS configuration)", err)
		}
		return nil, fmt.Errorf("handshake with %s: %w", endpoint, err)
	}
	return connection, nil
}

// performHandshake exchanges prefaces and a PING, which proves that the gateway
// process is running and has accepted the client.
func (c *connection) performHandshake() error {
	ping := &meridianv1.Request{Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_PING}
	handshake := protocol.AppendFrame(protocol.AppendPreface(nil, protocol.ClientMagic), protocol.AppendItem(nil, ping))
	if _, err := c.stream.Write(handshake); err != nil {
		return err
	}
	sentAt := time.Now()
	if err := protocol.ReadPreface(c.stream, protocol.ClientMagic); err != nil {
		return err
	}
	for {
		var frame meridianv1.ResponseFrame
		payload, err := c.frames.ReadFrame()
		if err == nil {
			err = frame.UnmarshalVT(payload)
		}
		if err != nil {
			return fmt.Errorf("read the response to PING: %w", err)
		}
		for _, response := range frame.Responses {
			if err := clientcore.GetResponseError(response); err != nil {
				return err
			}
			if response.Id == ping.Id {
				c.region, c.liveness.roundTrip = response.Message, time.Since(sentAt)
				return nil
			}
		}
	}
}
