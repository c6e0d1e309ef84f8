package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/transport/datagram"
)

// session is a DTLS session with a peer in another region. Each control connection
// opens one, for datagrams in the same direction. It outlives that connection, which may
// time out on a lossy link, and ends when a newer one replaces it, the peer leaves the
// configuration, or the peer's certificate is no longer accepted.
type session struct {
	net.Conn
	cancel context.CancelFunc
}

// sessionSet holds the sessions with one peer.
type sessionSet struct {
	outgoing atomic.Pointer[session]

	mutex sync.Mutex
	// incoming has the oldest first.
	incoming []*session
}

// startSession opens the session of c, if it has one. The caller must call stopHandshake
// when c ends. Where UDP is blocked the handshake lasts until then, and spares.go takes over.
func (c *connection) startSession() (stopHandshake func()) {
	t, p, isDialler := c.link.transport, c.link.peer, c.signals == diallerSignals
	if c.stream.secret == nil || t.endpoint == nil || p.copier == nil {
		return func() {}
	}
	handshakeCtx, stopHandshake := context.WithCancel(p.ctx)
	t.startGoroutine(func() {
		ctx, cancel := context.WithCancel(p.ctx)
		defer cancel()
		if c.stream.tls != nil {
			stopWatching, err := t.credentials.WatchPeer(c.stream.tls.ConnectionState(), cancel)
			if err != nil {
				return
			}
			defer stopWatching()
		}
		socket, err := t.openSession(handshakeCtx, c.stream.secret, p, isDialler)
		if err != nil {
			return
		}
		defer socket.Close()
		context.AfterFunc(ctx, func() { socket.Close() })
		opened := &session{socket, cancel}
		if isDialler {
			t.counters.datagramSessions.Add(1)
			p.sessions.setOutgoing(opened)
		} else {
			p.sessions.addIncoming(opened)
		}
		t.readDatagrams(p, opened)
		if p.sessions.outgoing.CompareAndSwap(opened, nil) {
			c.stream.socket.Close() // The next connection opens another session.
		}
	})
	return stopHandshake
}

// openSession retries after an error, such as a failed name lookup, until ctx ends.
func (t *Transport) openSession(ctx context.Context, secret *datagram.Secret, p *peer, isDialler bool) (net.Conn, error) {
	for {
		socket, err := t.endpoint.OpenSession(ctx, secret, p.address, isDialler)
		if err == nil || ctx.Err() != nil {
			return socket, err
		}
		t.logRateLimited("cannot open a datagram session", "peer", p.name, "error", err)
		select {
		case <-ctx.Done():
			return nil, err
		case <-time.After(handshakeTimeout):
		}
	}
}

func (s *sessionSet) setOutgoing(opened *session) {
	if previous := s.outgoing.Swap(opened); previous != nil {
		previous.cancel()
	}
	// An empty packet lets the peer close its older sessions.
	_, _ = opened.Write(nil)
}

func (s *sessionSet) addIncoming(opened *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.incoming = append(s.incoming, opened)
}

// closeOlder closes the incoming sessions before used, on which the peer now sends.
func (s *sessionSet) closeOlder(used *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := max(slices.Index(s.incoming, used), 0)
	for _, older := range s.incoming[:index] {
		older.cancel()
	}
	s.incoming = slices.Delete(s.incoming, 0, index)
}

// readDatagrams returns when the session has ended.
func (t *Transport) readDatagrams(sender *peer, s *session) {
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, err := s.Read(buffer)
		if datagram.IsClosed(err) {
			return
		}
		if err != nil {
			continue
		}
		sender.sessions.closeOlder(s)
		if size == 0 {
			continue
		}
		if err := t.dispatchDatagram(sender, buffer[:size]); err != nil {
			t.counters.droppedInvalid.Add(1)
			t.logRateLimited("dropped a datagram", "peer", sender.name, "error", err)
		}
	}
}

// writeDatagram drops payload if there is no session with p.
func (t *Transport) writeDatagram(p *peer, payload []byte) {
	// Only a new control connection opens a session, also after the peer has restarted.
	p.links[peerpb.Lane_LANE_CONTROL].keepConnected()
	if s := p.sessions.outgoing.Load(); s != nil {
		t.counters.sentDatagrams.Add(1)
		t.counters.sentDatagramBytes.Add(uint64(len(payload)))
		_, _ = s.Write(payload) // It fails only if the session has just ended.
	}
}

// keepConnected makes runTimers dial and test the link as if it had sent a message.
func (l *link) keepConnected() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastUsedAt = time.Now()
	l.peer.isUsed.Store(true)
}
