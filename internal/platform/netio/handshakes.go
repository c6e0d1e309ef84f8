package netio

import (
	"net"
	"slices"
	"sync"
)

// Unauthenticated peers may use 1/handshakeShareDivisor of the reserve.
const handshakeShareDivisor = 4

// HandshakeQuota lets peers connect while clients have every other descriptor,
// and bounds the reserved descriptors of those that are not yet authenticated.
// The zero value is ready for concurrent use.
type HandshakeQuota struct {
	mutex sync.Mutex
	// pending is in order of arrival.
	pending []net.Conn
}

// AddConnection counts a TCP connection if its descriptor is reserved. Beyond the
// quota it closes the oldest, so that idle connections cannot exclude a peer.
func (q *HandshakeQuota) AddConnection(conn net.Conn) {
	if checkConnection(conn) == nil {
		return
	}
	_, reserveSize, _ := getReserve() // After an error, the quota is 1.
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if uint64(len(q.pending)) >= max(1, reserveSize/handshakeShareDivisor) {
		_ = q.pending[0].Close()
		q.pending = slices.Delete(q.pending, 0, 1)
	}
	q.pending = append(q.pending, conn)
}

// RemoveConnection must follow the end of the handshake on conn.
func (q *HandshakeQuota) RemoveConnection(conn net.Conn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pending = slices.DeleteFunc(q.pending, func(other net.Conn) bool { return other == conn })
}
