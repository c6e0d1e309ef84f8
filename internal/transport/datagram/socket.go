package datagram

import (
	"encoding/binary"
	"net"
	"time"

	"github.com/pion/transport/v5/packetio"
)

// sessionSocket is one session's share of an endpoint. It implements net.PacketConn.
type sessionSocket struct {
	endpoint *Endpoint
	id       uint64
	remote   *net.UDPAddr
	incoming *packetio.Buffer
}

func (s *sessionSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := s.incoming.Read(buffer, nil)
	return size, s.remote, err
}

// WriteTo treats an error, such as a firewall's rejection, as a lost datagram. It would end a handshake.
func (s *sessionSocket) WriteTo(records []byte, _ net.Addr) (int, error) {
	var buffer [MaxSize]byte
	_, _ = s.endpoint.socket.WriteToUDP(append(binary.BigEndian.AppendUint64(buffer[:0], s.id), records...), s.remote)
	return len(records), nil
}

func (s *sessionSocket) Close() error {
	s.endpoint.sessions.CompareAndDelete(s.id, s)
	return s.incoming.Close()
}

func (s *sessionSocket) LocalAddr() net.Addr { return s.endpoint.socket.LocalAddr() }

func (s *sessionSocket) SetDeadline(deadline time.Time) error { return s.SetReadDeadline(deadline) }

func (s *sessionSocket) SetReadDeadline(deadline time.Time) error {
	return s.incoming.SetReadDeadline(deadline)
}

// SetWriteDeadline does nothing, because a write does not wait for the peer.
func (*sessionSocket) SetWriteDeadline(time.Time) error { return nil }
