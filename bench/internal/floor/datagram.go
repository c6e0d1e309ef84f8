package floor

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// ServeDatagramGateway is ServeGateway for clients that send one UDP datagram per request.
// Nothing is retransmitted, so it measures the most that datagrams can gain.
func ServeDatagramGateway(ctx context.Context, address, leaderAddress string, interval time.Duration) error {
	socket, err := net.ListenPacket("udp4", address)
	if err != nil {
		return err
	}
	defer socket.Close()
	raw, err := socket.(*net.UDPConn).SyscallConn()
	if err != nil {
		return err
	}
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20)
	})
	leader, err := dialUntilConnected(ctx, leaderAddress)
	if err != nil {
		return err
	}
	var unanswered queue[unix.Sockaddr]
	go func() {
		buffer := make([]byte, clientBufferSize)
		for count := 0; raw.Read(func(descriptor uintptr) bool {
			for ; ; count++ {
				_, sender, err := unix.Recvfrom(int(descriptor), buffer, 0)
				if err != nil {
					return count > 0
				}
				unanswered.push(sender)
			}
		}) == nil; count = 0 {
			writeFrame(leader, count*requestSize)
			time.Sleep(interval)
		}
	}()
	response := encodeFrame(clientMessageSize)
	return readFrames(ctx, leader, peerBufferSize, func(size int) {
		_ = raw.Control(func(descriptor uintptr) {
			for _, client := range unanswered.pop(size / responseSize) {
				_ = unix.Sendto(int(descriptor), response, 0, client)
			}
		})
	})
}
