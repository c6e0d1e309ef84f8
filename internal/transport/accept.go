package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

const acceptRetryDelay = 50 * time.Millisecond

func (t *Transport) acceptConnections() {
	var quota netio.HandshakeQuota
	for {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logRateLimited("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		quota.AddConnection(socket)
		endHandshake := func() { quota.RemoveConnection(socket) }
		if !t.startGoroutine(func() { t.serveConnection(socket, endHandshake) }) {
			socket.Close()
			return
		}
	}
}

func (t *Transport) serveConnection(socket net.Conn, endHandshake func()) {
	stream := newStream(t.ctx, socket)
	defer stream.close()
	sender, request, err := t.answerHello(stream)
	endHandshake()
	if err != nil {
		if !isDisconnection(err) && !errors.Is(err, errNoEarlierCluster) {
			t.counters.rejectedIncoming.Add(1)
			t.logRateLimited("rejected a peer connection", "address", socket.RemoteAddr().String(), "error", err)
		}
		return
	}
	stream.setContext(sender.ctx)
	for _, link := range sender.links {
		link.handleIncomingConnection(time.Now())
	}
	connection := newConnection(sender.links[request.Lane], stream, acceptorSignals)
	connection.isAdoptable = request.IsShared
	if err := connection.run(); !isDisconnection(err) {
		t.logRateLimited("closed a peer connection", "peer", sender.name, "error", err)
	}
}

// isDisconnection distinguishes routine network errors from protocol errors.
func isDisconnection(err error) bool {
	routine := []error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, os.ErrDeadlineExceeded, syscall.ECONNRESET, syscall.EPIPE}
	return slices.ContainsFunc(routine, func(target error) bool { return errors.Is(err, target) })
}
