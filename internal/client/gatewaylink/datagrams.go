package gatewaylink

import (
	"errors"
	"net"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

// datagramSocket is the UDP socket of the connection in use (docs/design/datagrams.md).
type datagramSocket struct {
	conn       *net.UDPConn
	socket     *netio.Socket
	footprints netio.Footprints
}

// allowsDatagrams is false for a socket that may be a tunnel, and for a host agent, whose writes are large.
func (d *dialer) allowsDatagrams(socket net.Conn) bool {
	_, isTCP := socket.(*net.TCPConn)
	return isTCP && !d.config.OnlyTCP && d.requiredCapability != protocol.StreamsCapability
}

// probeDatagramPath sends a probe if one is due. Without a socket, the probe counts as lost. The caller holds the mutex.
func (l *Link) probeDatagramPath(c *connection) {
	if probe := c.path.TakeProbe(l.core.Now()); probe != nil && (c.datagrams != nil || l.openDatagramSocket(c) == nil) {
		c.datagrams.send(probe)
	}
}

// openDatagramSocket uses the addresses of the TCP socket, because the gateway accepts no other source.
func (l *Link) openDatagramSocket(c *connection) error {
	local, remote := c.socket.LocalAddr().(*net.TCPAddr), c.socket.RemoteAddr().(*net.TCPAddr)
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone}, net.UDPAddrFromAddrPort(remote.AddrPort()))
	if err != nil {
		return err
	}
	socket, err := netio.NewSocket(conn)
	if err != nil {
		return errors.Join(err, conn.Close())
	}
	c.datagrams = &datagramSocket{conn: conn, socket: socket}
	for _, state := range l.listState(c) {
		c.datagrams.footprints.Read.AddObject(state)
	}
	c.datagrams.footprints.AddSocket(socket)
	go l.readDatagrams(c, c.datagrams)
	return nil
}

// closeDatagramSocket does nothing without one. The caller holds the mutex.
func (c *connection) closeDatagramSocket() {
	if c.datagrams != nil {
		c.datagrams.conn.Close()
		c.datagrams = nil
		c.path.ResetConfirmation()
	}
}

// send treats an error, such as a firewall's rejection, as a loss.
func (s *datagramSocket) send(datagram []byte) { _, _ = s.socket.TryWrite(datagram) }

// readDatagrams runs until s is closed.
func (l *Link) readDatagrams(c *connection, s *datagramSocket) {
	buffer, hasKeys := make([]byte, multipath.MaxDatagramSize), false
	for {
		size, err := s.socket.Read(buffer) // Any other error reports an ICMP message.
		if errors.Is(err, net.ErrClosed) {
			return
		}
		l.mutex.Lock()
		if c.datagrams == s {
			now := clock.Now()
			items, err := c.path.ReceiveDatagram(buffer[:size], now)
			if !hasKeys && len(items) > 0 {
				hasKeys = true
				c.path.AddKeys(&s.footprints.Read, &s.footprints.Write)
			}
			l.handleResponses(now, items, err)
		}
		l.mutex.Unlock()
	}
}
