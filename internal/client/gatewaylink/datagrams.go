package gatewaylink

import (
	"net"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
)

// datagramPath is the second path of the connection in use (docs/design/datagrams.md).
type datagramPath struct {
	link       *Link
	connection *connection
	id         uint64
	socket     *datagramSocket
	writer     *netio.Socket
	// footprints.Read belongs to the socket's reader, which completes both under the link's mutex once hasKeys.
	footprints netio.Footprints
	hasKeys    bool
}

// allowsDatagrams is false for a socket that may be a tunnel, and for a host agent, whose writes are large.
func (d *dialer) allowsDatagrams(socket net.Conn) bool {
	_, isTCP := socket.(*net.TCPConn)
	return isTCP && !d.config.OnlyTCP && d.requiredCapability != protocol.StreamsCapability
}

// probeDatagramPath sends a probe if one is due. Without a socket, the probe counts as lost. The caller holds the mutex.
func (l *Link) probeDatagramPath(c *connection) {
	if probe := c.sequence.TakeProbe(l.core.Now()); probe != nil && (c.datagrams != nil || l.openDatagramPath(c) == nil) {
		c.datagrams.send(probe)
	}
}

// sendDueRepeat requires the mutex. The repeat counts as lost while the writer goroutine has the socket.
func (c *connection) sendDueRepeat(now clock.Instant) {
	if repeat := c.sequence.TakeRepeat(now); repeat != nil && c.datagrams != nil && !c.isWriting {
		c.datagrams.send(repeat)
	}
}

func (l *Link) openDatagramPath(c *connection) error {
	p := &datagramPath{link: l, connection: c, id: c.sequence.ID()}
	for _, state := range l.listState(c) {
		p.footprints.Read.AddObject(state)
	}
	err := p.joinSocket(socketAddresses{c.socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr(), c.socket.RemoteAddr().(*net.TCPAddr).AddrPort()})
	if err == nil {
		c.datagrams = p
		p.footprints.Write.AddObject(p.writer)
		p.footprints.Write.AddObject(p.writer, "write", "run")
	}
	return err
}

// closeDatagramPath does nothing without one. The caller holds the mutex.
func (c *connection) closeDatagramPath() {
	if c.datagrams != nil {
		c.datagrams.leaveSocket()
		c.datagrams = nil
		c.sequence.ResetConfirmation()
	}
}

// send treats an error, such as a firewall's rejection, as a loss. The caller must be the connection's writer.
func (p *datagramPath) send(datagram []byte) { _, _ = p.writer.TryWrite(datagram) }

// handleDatagram runs the link's callbacks itself only if a slow one would delay no other link.
func (p *datagramPath) handleDatagram(datagram []byte, isSocketShared bool) {
	p.footprints.Read.Prefetch()
	l, c := p.link, p.connection
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c.datagrams != p {
		return
	}
	now := clock.Now()
	items, err := c.sequence.ReceiveDatagram(datagram, now)
	if !p.hasKeys && len(items) > 0 {
		p.hasKeys = true
		c.sequence.AddKeys(&p.footprints.Read, &p.footprints.Write)
	}
	finish := l.hooks.FinishReceive
	if isSocketShared {
		finish = l.hooks.FinishUpdate
	}
	l.handleResponses(now, items, err, finish)
}
