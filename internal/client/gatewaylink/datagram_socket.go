package gatewaylink

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

const (
	// maxPathsPerSocket keeps the responses that a socket's links await within its buffer.
	maxPathsPerSocket = 64
	readBufferSize    = 1 << 20
)

// socketAddresses are those of a TCP connection, without the local port. A gateway accepts datagrams from no other source.
type socketAddresses struct {
	local  netip.Addr
	remote netip.AddrPort
}

// datagramSocket is a UDP socket that a process's links to one gateway share,
// so that a process with thousands of them needs few further descriptors and goroutines.
type datagramSocket struct {
	addresses socketAddresses
	conn      *net.UDPConn

	// A change of paths requires both datagramSockets and this mutex, in that order.
	mutex sync.Mutex
	paths map[uint64]*datagramPath
}

// datagramSockets has this process's open sockets.
var datagramSockets = struct {
	sync.Mutex
	byAddresses map[socketAddresses][]*datagramSocket
}{byAddresses: map[socketAddresses][]*datagramSocket{}}

// joinSocket passes the datagrams with the ID of path to it, until leaveSocket.
func (p *datagramPath) joinSocket(addresses socketAddresses) (err error) {
	datagramSockets.Lock()
	defer datagramSockets.Unlock()
	sockets := datagramSockets.byAddresses[addresses]
	if index := slices.IndexFunc(sockets, func(s *datagramSocket) bool { return len(s.paths) < maxPathsPerSocket }); index >= 0 {
		p.socket = sockets[index]
	} else if p.socket, err = openDatagramSocket(addresses); err == nil {
		datagramSockets.byAddresses[addresses] = append(sockets, p.socket)
	} else {
		return err
	}
	p.writer, _ = netio.NewSocket(p.socket.conn) // It has succeeded for this conn before.
	p.socket.mutex.Lock()
	defer p.socket.mutex.Unlock()
	p.socket.paths[p.id] = p
	return nil
}

func (p *datagramPath) leaveSocket() {
	datagramSockets.Lock()
	defer datagramSockets.Unlock()
	s, byAddresses := p.socket, datagramSockets.byAddresses
	s.mutex.Lock()
	delete(s.paths, p.id)
	s.mutex.Unlock()
	if len(s.paths) > 0 {
		return
	}
	s.conn.Close()
	byAddresses[s.addresses] = slices.DeleteFunc(byAddresses[s.addresses], func(other *datagramSocket) bool { return other == s })
	if len(byAddresses[s.addresses]) == 0 {
		delete(byAddresses, s.addresses)
	}
}

func openDatagramSocket(addresses socketAddresses) (*datagramSocket, error) {
	conn, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(addresses.local, 0)), net.UDPAddrFromAddrPort(addresses.remote))
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(readBufferSize) // A smaller buffer only loses more of a burst.
	reader, err := netio.NewSocket(conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	s := &datagramSocket{addresses: addresses, conn: conn, paths: map[uint64]*datagramPath{}}
	go s.readDatagrams(reader)
	return s, nil
}

// readDatagrams runs until the socket is closed.
func (s *datagramSocket) readDatagrams(reader *netio.Socket) {
	buffer := make([]byte, multipath.MaxDatagramSize)
	for {
		size, err := reader.Read(buffer) // Any other error reports an ICMP message.
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.mutex.Lock()
		path, isShared := s.paths[multipath.ParseID(buffer[:size])], len(s.paths) > 1
		s.mutex.Unlock()
		if path != nil {
			path.handleDatagram(buffer[:size], isShared)
		}
	}
}
