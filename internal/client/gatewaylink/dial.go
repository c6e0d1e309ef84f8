package gatewaylink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

const fullBacklogRetryDelay = 5 * time.Millisecond

// minFailedPassCount precedes a final rejection, because a load balancer's next gateway may have a valid certificate.
const minFailedPassCount = 8

var (
	errUnresponsiveAddress = errors.New("no response")
	errAgentAuthentication = errors.New("authentication failure")
	errRejectedPass        = errors.New("TLS authentication failed at every address; the certificates may be expired, revoked or of another cluster")
	// ErrCertificateRejected replaces it from the minFailedPassCount-th failure on.
	// It probably needs an operator, so it ends Connect, and the calls that do not wait for availability.
	ErrCertificateRejected = fmt.Errorf("%w", errRejectedPass)
)

// dialer opens a client's connections.
type dialer struct {
	config   Config
	resolver *addressResolver
	// requiredCapability, unless it is empty, excludes the gateways that lack it.
	requiredCapability string
	// failedPassCount counts from the first rejected pass since the last successful one.
	// It belongs to the goroutine that has set Link.isDialing.
	failedPassCount int
}

// dialAnyAddress runs p over the configured addresses.
func (d *dialer) dialAnyAddress(ctx context.Context, p pass) (*connection, error) {
	connection, errs := p.run(ctx, d, d.resolver)
	if connection != nil {
		d.failedPassCount = 0
		return connection, nil
	}
	isRejected := !slices.ContainsFunc(errs, func(err error) bool { return !isAuthenticationFailure(err) })
	if isRejected || d.failedPassCount > 0 {
		d.failedPassCount++
	}
	if isRejected {
		cause := errRejectedPass
		if d.failedPassCount >= minFailedPassCount {
			cause = ErrCertificateRejected
		}
		errs = append(errs, cause)
	}
	return nil, errors.Join(errs...)
}

// isAuthenticationFailure reports that one side has rejected the other's certificate.
func isAuthenticationFailure(err error) bool {
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	// crypto/tls has no exported type for an alert that it receives.
	alert, isNetworkError := errors.AsType[*net.OpError](err)
	return isUnverified || isNetworkError && alert.Op == "remote error" || errors.Is(err, errAgentAuthentication)
}

// wrapVerificationError gives the error of a custom check, which may be nil, the type of the built-in check's.
func wrapVerificationError(err error) error {
	if err == nil || isAuthenticationFailure(err) {
		return err
	}
	return &tls.CertificateVerificationError{Err: err}
}

// dialAddress fails with errUnresponsiveAddress if the gateway may be dead. One that has
// sent a byte is running, and has all of DialTimeout to reach this client's handshake.
func (d *dialer) dialAddress(ctx context.Context, address gatewayAddress, inactivityTimeout time.Duration) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, d.config.DialTimeout)
	defer cancel()
	socket, err := d.openSocket(ctx, address, inactivityTimeout)
	if err != nil {
		return nil, err
	}
	wrapped := netio.WrapConn(socket)
	connection := &connection{socket: socket, address: address, stream: &firstByteConn{Conn: wrapped, timeout: inactivityTimeout}}
	connection.direct, _ = wrapped.(*netio.Conn)
	if d.config.TLS != nil && !address.isLocal() {
		tlsConfig := d.config.TLS.Clone()
		if tlsConfig.ServerName == "" {
			tlsConfig.ServerName, _, _ = net.SplitHostPort(address.endpoint)
		}
		if verify := tlsConfig.VerifyConnection; verify != nil {
			tlsConfig.VerifyConnection = func(state tls.ConnectionState) error { return wrapVerificationError(verify(state)) }
		}
		connection.stream = tls.Client(connection.stream, tlsConfig)
	}
	connection.frames = protocol.NewFrameReader(observedStream{connection}, protocol.MaxFrameSize)

	stop := context.AfterFunc(ctx, func() { socket.Close() })
	err = connection.performHandshake(d.requiredCapability, d.allowsDatagrams(socket))
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		socket.Close()
		if d.config.TLS == nil && !address.isLocal() && ctx.Err() == nil && !errors.Is(err, errUnresponsiveAddress) {
			err = fmt.Errorf("%w (this client has no TLS configuration)", err)
		}
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return connection, nil
}

func (d *dialer) openSocket(ctx context.Context, address gatewayAddress, timeout time.Duration) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	network, target := "tcp", address.resolved
	if path, isLocal := CutSocketPath(target); isLocal {
		network, target = "unix", path
	}
	socket, err := d.config.DialContext(ctx, network, target)
	// A Unix socket with a full backlog fails at once, where TCP would retry.
	for errors.Is(err, syscall.EAGAIN) && sleepUntil(ctx, time.Now().Add(fullBacklogRetryDelay)) {
		socket, err = d.config.DialContext(ctx, network, target)
	}
	if err != nil && !time.Now().Before(deadline) {
		err = fmt.Errorf("%w for %s", errUnresponsiveAddress, timeout)
	}
	return socket, err
}

// firstByteConn fails its first Read with errUnresponsiveAddress after timeout.
type firstByteConn struct {
	net.Conn
	// timeout is 0 after the first Read.
	timeout time.Duration
}

func (c *firstByteConn) Read(data []byte) (int, error) {
	if c.timeout == 0 {
		return c.Conn.Read(data)
	}
	// On a socket without deadlines, DialTimeout still ends the attempt.
	_ = c.SetReadDeadline(time.Now().Add(c.timeout))
	size, err := c.Conn.Read(data)
	_ = c.SetReadDeadline(time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = fmt.Errorf("%w for %s", errUnresponsiveAddress, c.timeout)
	}
	c.timeout = 0
	return size, err
}

// performHandshake exchanges prefaces and a PING, which proves that the gateway
// process is running and has accepted the client.
func (c *connection) performHandshake(requiredCapability string, allowsDatagrams bool) error {
	ping := &meridianv1.Request{Id: clientcore.HandshakeID, Operation: meridianv1.Operation_OPERATION_PING, ListCapabilities: requiredCapability != ""}
	handshake := append(protocol.AppendPreface(nil, protocol.ClientMagic), c.encodeStreamRequest(ping)...)
	// A host agent can reject a connection before this write. Its cause is still readable.
	if _, err := c.stream.Write(handshake); err != nil && !c.address.isLocal() {
		return err
	}
	if err := protocol.ReadPreface(c.stream, protocol.ClientMagic); err != nil {
		return err
	}
	for {
		var frame meridianv1.ResponseFrame
		payload, err := c.frames.ReadFrame()
		if err == nil {
			payload, err = c.sequence.ReceiveFrame(payload, clock.Now())
		}
		if err == nil {
			err = frame.UnmarshalVT(payload)
		}
		if err != nil {
			return fmt.Errorf("read the response to PING: %w", err)
		}
		for _, response := range frame.Responses {
			if response.Status == meridianv1.Status_STATUS_PERMISSION_DENIED { // A gateway never denies a PING.
				return fmt.Errorf("%w: %s", errAgentAuthentication, response.Message)
			}
			if err := clientcore.GetResponseError(response); err != nil {
				return err
			}
			if response.Id == ping.Id {
				if ping.ListCapabilities && !slices.Contains(response.Capabilities, requiredCapability) {
					return fmt.Errorf("the gateway has no capability %q and must be upgraded", requiredCapability)
				}
				if c.recordPong(response); allowsDatagrams && len(response.DatagramSecret) == multipath.SecretSize {
					c.sequence.SetSecret(multipath.Secret(response.DatagramSecret))
				}
				return nil
			}
		}
	}
}

// recordPong takes the response to a PING that precedes the connection's use.
func (c *connection) recordPong(pong *meridianv1.Response) {
	c.region, c.identityHash, c.isDegraded = pong.Message, pong.IdentityHash, pong.GatewayDegraded && !c.address.isLocal()
	c.directoryPosition, c.standbySpread = protocol.GetDirectoryPosition(pong), clock.FromMilliseconds(pong.StandbySpreadMs)
}
