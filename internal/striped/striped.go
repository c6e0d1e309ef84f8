// Package striped is an experiment: it carries a session's datagrams on many QUIC or TCP
// connections in turn, in place of DTLS. journal/lossy-links.md has the comparison.
//
// MERIDIAN_LINK_CARRIER selects "quic" or "tcp", and MERIDIAN_LINK_STRIPES the number of
// connections. They use the peer port plus portOffset, and require TLS.
package striped

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	portOffset       = 1000
	keySize          = 32
	queueLength      = 64
	incomingLength   = 4096
	redialInterval   = time.Second
	handshakeTimeout = 20 * time.Second
)

// stripe is one connection.
type stripe interface {
	sendDatagram(payload []byte) error
	receiveDatagram() ([]byte, error)
	close()
}

// carrier opens stripes. A dialler first sends its session's key.
type carrier interface {
	dialStripe(ctx context.Context, address string, config *tls.Config, key []byte) (stripe, error)
}

// Endpoint accepts and dials the stripes of one node. It runs until the process ends.
type Endpoint struct {
	carrier     carrier
	stripeCount int
	// sessions maps keys to incoming sessions.
	sessions sync.Map
}

// Listen returns nil if no carrier is selected.
func Listen(peerAddress string, getConfig func() *tls.Config) (e *Endpoint, err error) {
	name := os.Getenv("MERIDIAN_LINK_CARRIER")
	if name == "" {
		return nil, nil
	}
	e = &Endpoint{}
	if e.stripeCount, err = strconv.Atoi(os.Getenv("MERIDIAN_LINK_STRIPES")); err != nil {
		return nil, err
	}
	listen := listenTCP
	if name == "quic" {
		listen = listenQUIC
	}
	e.carrier, err = listen(addPortOffset(peerAddress), getConfig(), e.serveStripe)
	return e, err
}

func addPortOffset(address string) string {
	host, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(host, strconv.Itoa(port+portOffset))
}

// Session transfers one datagram in each Read or Write.
type Session struct {
	ctx        context.Context
	cancel     context.CancelFunc
	incoming   chan []byte
	queues     []chan []byte
	writeCount atomic.Uint64
}

// OpenSession returns the sending end if config is set, and otherwise the receiving end.
func (e *Endpoint) OpenSession(key []byte, peerAddress string, config *tls.Config) *Session {
	s := &Session{incoming: make(chan []byte, incomingLength)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if config == nil {
		e.sessions.Store(string(key), s)
		context.AfterFunc(s.ctx, func() { e.sessions.Delete(string(key)) })
		return s
	}
	for range e.stripeCount {
		queue := make(chan []byte, queueLength)
		s.queues = append(s.queues, queue)
		go func() {
			for ; s.ctx.Err() == nil; time.Sleep(redialInterval) {
				if dialled, err := e.carrier.dialStripe(s.ctx, addPortOffset(peerAddress), config.Clone(), key); err == nil {
					s.sendQueue(dialled, queue)
				}
			}
		}()
	}
	return s
}

func (s *Session) sendQueue(dialled stripe, queue chan []byte) {
	defer dialled.close()
	for {
		select {
		case <-s.ctx.Done():
			return
		case payload := <-queue:
			if dialled.sendDatagram(payload) != nil {
				return
			}
		}
	}
}

func (e *Endpoint) serveStripe(accepted stripe, keyReader io.Reader) {
	defer accepted.close()
	key := make([]byte, keySize)
	_, _ = io.ReadFull(keyReader, key) // An incomplete key matches no session.
	session, isKnown := e.sessions.Load(string(key))
	for isKnown {
		payload, err := accepted.receiveDatagram()
		if err != nil {
			return
		}
		select {
		case session.(*Session).incoming <- payload:
		default:
		}
	}
}

func (s *Session) Read(buffer []byte) (int, error) {
	select {
	case <-s.ctx.Done():
		return 0, io.EOF
	case payload := <-s.incoming:
		return copy(buffer, payload), nil
	}
}

// Write uses the next stripe whose writer is not blocked or, if all are, the last that it tried.
func (s *Session) Write(payload []byte) (int, error) {
	var queue chan []byte
	for range s.queues {
		if queue = s.queues[s.writeCount.Add(1)%uint64(len(s.queues))]; len(queue) == 0 {
			break
		}
	}
	select {
	case queue <- bytes.Clone(payload):
	default:
	}
	return len(payload), nil
}

// Close closes the stripes.
func (s *Session) Close() error {
	s.cancel()
	return nil
}
