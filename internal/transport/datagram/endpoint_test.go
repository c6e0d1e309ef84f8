package datagram

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// startEndpoint returns an endpoint, and the address of a proxy for it that drops the datagram at lostIndex.
func startEndpoint(t *testing.T, lostIndex int) (*Endpoint, string) {
	endpoint, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	proxy, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() {
		endpoint.Close()
		proxy.Close()
	})
	go endpoint.Serve()
	go func() {
		buffer := make([]byte, MaxSize)
		for index := 0; ; index++ {
			size, _, err := proxy.ReadFrom(buffer)
			if err != nil {
				return
			}
			if index != lostIndex {
				_, _ = proxy.WriteTo(buffer[:size], endpoint.socket.LocalAddr())
			}
		}
	}()
	return endpoint, proxy.LocalAddr().String()
}

// openSessions returns the client's end and the server's. Each has its own secret, and loses one datagram.
func openSessions(t *testing.T, timeout time.Duration, secrets [2]*Secret, lostIndexes [2]int) (sessions [2]net.Conn, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var endpoints [2]*Endpoint
	var addresses [2]string
	for i := range endpoints {
		endpoints[i], addresses[i] = startEndpoint(t, lostIndexes[i])
	}
	var handshakes errgroup.Group
	for i := range endpoints {
		handshakes.Go(func() (err error) {
			if sessions[i], err = endpoints[i].OpenSession(ctx, secrets[i], addresses[1-i], i == 0); err == nil {
				t.Cleanup(func() { sessions[i].Close() })
			}
			return err
		})
	}
	err = handshakes.Wait()
	return sessions, err
}

func TestHandshakeSurvivesTheLossOfAnyFlight(t *testing.T) {
	const none = -1
	for _, lostIndexes := range [][2]int{{0, none}, {1, none}, {none, 0}, {none, 1}, {0, 0}, {1, 1}} {
		t.Run(fmt.Sprint(lostIndexes), func(t *testing.T) {
			t.Parallel()
			secret := NewSecret()
			sessions, err := openSessions(t, 20*time.Second, [2]*Secret{secret, secret}, lostIndexes)
			require.NoError(t, err)
			_, err = sessions[0].Write([]byte("payload"))
			require.NoError(t, err)
			buffer := make([]byte, MaxSize)
			size, err := sessions[1].Read(buffer)
			require.NoError(t, err)
			require.Equal(t, "payload", string(buffer[:size]))
		})
	}
}

func TestHandshakeFailsWithAnotherKey(t *testing.T) {
	t.Parallel()
	secret := NewSecret()
	sessions, err := openSessions(t, time.Second, [2]*Secret{secret, {ID: secret.ID, Key: NewSecret().Key}}, [2]int{-1, -1})
	require.Error(t, err)
	require.Equal(t, [2]net.Conn{}, sessions)
}

func TestSessionIgnoresUnencryptedRecords(t *testing.T) {
	t.Parallel()
	secret := NewSecret()
	sessions, err := openSessions(t, 20*time.Second, [2]*Secret{secret, secret}, [2]int{-1, -1})
	require.NoError(t, err)
	socket, err := net.Dial("udp", sessions[1].LocalAddr().String())
	require.NoError(t, err)
	defer socket.Close()
	// A record has a type, a version, an epoch, a sequence number and a length. The content is a fatal alert.
	for recordType := byte(20); recordType <= 25; recordType++ {
		for epoch := range byte(3) {
			record := []byte{recordType, 0xfe, 0xfd, 0, epoch, 0, 0, 0, 1, 0, recordType, 0, 2, 2, 40}
			for _, size := range []int{1, len(record)} {
				_, err := socket.Write(append(binary.BigEndian.AppendUint64(nil, secret.ID), record[:size]...))
				require.NoError(t, err)
			}
		}
	}
	_, err = sessions[0].Write([]byte("payload"))
	require.NoError(t, err)
	defer time.AfterFunc(20*time.Second, func() { sessions[1].Close() }).Stop()
	buffer := make([]byte, MaxSize)
	size, err := sessions[1].Read(buffer)
	for err != nil && !IsClosed(err) {
		size, err = sessions[1].Read(buffer)
	}
	require.Equal(t, "payload", string(buffer[:size]), err)
}
