package striped

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"github.com/quic-go/quic-go"
)

var (
	quicConfig    = &quic.Config{EnableDatagrams: true, HandshakeIdleTimeout: handshakeTimeout, MaxIdleTimeout: 2 * time.Minute, KeepAlivePeriod: time.Minute}
	quicProtocols = []string{"meridian"}
)

type quicCarrier struct{ transport *quic.Transport }

type quicStripe struct{ connection *quic.Conn }

func listenQUIC(address string, config *tls.Config, serveStripe func(stripe, io.Reader)) (carrier, error) {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	transport := &quic.Transport{Conn: socket}
	config.NextProtos = quicProtocols
	listener, err := transport.Listen(config, quicConfig)
	if err != nil {
		return nil, err
	}
	go func() {
		for {
			connection, err := listener.Accept(context.Background())
			if err != nil {
				return
			}
			go func() {
				if stream, err := connection.AcceptUniStream(context.Background()); err == nil {
					serveStripe(quicStripe{connection}, stream)
				}
			}()
		}
	}()
	return quicCarrier{transport}, nil
}

func (c quicCarrier) dialStripe(ctx context.Context, address string, config *tls.Config, key []byte) (stripe, error) {
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, err
	}
	config.NextProtos = quicProtocols
	connection, err := c.transport.Dial(ctx, remote, config, quicConfig)
	if err != nil {
		return nil, err
	}
	stream, err := connection.OpenUniStream()
	if err == nil {
		_, err = stream.Write(key)
	}
	return quicStripe{connection}, err
}

func (s quicStripe) sendDatagram(payload []byte) error { return s.connection.SendDatagram(payload) }

func (s quicStripe) receiveDatagram() ([]byte, error) {
	return s.connection.ReceiveDatagram(context.Background())
}

func (s quicStripe) close() { _ = s.connection.CloseWithError(0, "") }
