package striped

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"syscall"

	"github.com/cinderholt/meridian/internal/datagram"
	"github.com/cinderholt/meridian/internal/protocol"
)

// tcpCongestion is Linux's TCP_CONGESTION.
const tcpCongestion = 13

type tcpCarrier struct{}

type tcpStripe struct {
	socket net.Conn
	frames *protocol.FrameReader
}

func listenTCP(address string, config *tls.Config, serveStripe func(stripe, io.Reader)) (carrier, error) {
	listener, err := tls.Listen("tcp", address, config)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go serveStripe(tcpStripe{socket, protocol.NewFrameReader(socket, datagram.MaxSize)}, socket)
		}
	}()
	return tcpCarrier{}, nil
}

func (tcpCarrier) dialStripe(ctx context.Context, address string, config *tls.Config, key []byte) (stripe, error) {
	selectBBR := func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, tcpCongestion, "bbr")
		})
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout, Control: selectBBR}, Config: config}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		_, err = socket.Write(key)
	}
	return tcpStripe{socket: socket}, err
}

func (s tcpStripe) sendDatagram(payload []byte) error {
	_, err := s.socket.Write(protocol.AppendFrame(nil, payload))
	return err
}

func (s tcpStripe) receiveDatagram() ([]byte, error) { return s.frames.ReadOwnedFrame() }

func (s tcpStripe) close() { s.socket.Close() }
