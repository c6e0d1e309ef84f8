// Package datagram carries authenticated, encrypted datagrams between nodes, with DTLS
// on one UDP socket. It has no retransmission, ordering or congestion control.
//
// The two ends of a session share a Secret, which one of them has sent to the other on a
// mutually authenticated TLS connection. A datagram is the secret's ID and then DTLS
// records. The source address has no meaning: an unknown ID costs one lookup and gets
// no answer, and a session sends only to the address that it was opened with.
package datagram

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/pion/dtls/v3"
	"github.com/pion/transport/v5/packetio"
)

const (
	// MaxSize bounds a datagram on the wire, and so its payload.
	MaxSize = 1500
	idSize  = 8
	keySize = 32
	// bufferSize is the receive buffer of the socket, if the kernel allows it, and of each
	// session. A link that has stalled delivers seconds of traffic at once.
	bufferSize = 4 << 20
	// replayWindow is the number of later datagrams that may overtake one.
	replayWindow = 1024
)

// Secret identifies and protects one session. Only Key is confidential.
type Secret struct {
	ID  uint64 `json:"id"`
	Key []byte `json:"key"`
}

// NewSecret returns a random secret.
func NewSecret() *Secret {
	random := make([]byte, idSize+keySize)
	_, _ = rand.Read(random) // It never fails.
	return &Secret{ID: binary.BigEndian.Uint64(random), Key: random[idSize:]}
}

// Endpoint is a node's UDP socket. Its methods are safe for concurrent use.
type Endpoint struct {
	socket *net.UDPConn
	// sessions maps each open session's ID to its *sessionSocket.
	sessions sync.Map
}

// Listen binds address. The caller must then run Serve.
func Listen(address string) (*Endpoint, error) {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	e := &Endpoint{socket: socket.(*net.UDPConn)}
	_ = e.socket.SetReadBuffer(bufferSize) // A smaller buffer only loses more of a burst.
	return e, nil
}

// Serve passes incoming datagrams to their sessions until Close.
func (e *Endpoint) Serve() {
	buffer := make([]byte, MaxSize)
	for {
		size, err := e.socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if size <= idSize {
			continue
		}
		if session, isKnown := e.sessions.Load(binary.BigEndian.Uint64(buffer)); isKnown && hasExpectedRecords(buffer[idSize:size]) {
			_, _ = session.(*sessionSocket).incoming.Write(buffer[idSize:size], nil) // A full buffer drops it.
		}
	}
}

// Close closes the socket. Each session must be closed too.
func (e *Endpoint) Close() { e.socket.Close() }

// OpenSession makes the handshake with the endpoint at address, which must call it with the same
// secret and the opposite isClient. It retries until ctx ends. Each Read or Write of the
// result transfers one datagram.
func (e *Endpoint) OpenSession(ctx context.Context, secret *Secret, address string, isClient bool) (net.Conn, error) {
	if len(secret.Key) != keySize {
		return nil, fmt.Errorf("the key (%d bytes) must have %d bytes", len(secret.Key), keySize)
	}
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	socket := &sessionSocket{endpoint: e, id: secret.ID, remote: remote, incoming: packetio.NewBuffer()}
	socket.incoming.SetLimitSize(bufferSize)
	if _, isUsed := e.sessions.LoadOrStore(secret.ID, socket); isUsed {
		return nil, fmt.Errorf("session ID (%d) is in use", secret.ID)
	}
	key := dtls.WithPSK(func([]byte) ([]byte, error) { return secret.Key, nil })
	cipher, window := dtls.WithCipherSuites(dtls.TLS_PSK_WITH_AES_128_GCM_SHA256), dtls.WithReplayProtectionWindow(replayWindow)
	var session *dtls.Conn
	if isClient {
		session, err = dtls.ClientWithOptions(socket, remote, key, cipher, window, dtls.WithPSKIdentityHint([]byte("meridian")))
	} else {
		// The cookie exchange protects a forged source address from replies, and none goes there.
		session, err = dtls.ServerWithOptions(socket, remote, key, cipher, window, dtls.WithInsecureSkipVerifyHello(true))
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	if err := session.HandshakeContext(ctx); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

// IsClosed reports whether an error of a session's Read is final. Any other is from one invalid datagram.
func IsClosed(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, dtls.ErrConnClosed) }
