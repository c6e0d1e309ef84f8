package netio

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"sync"
)

const (
	// MaxPendingHandshakes bounds the connections of a zero HandshakeQuota outside the reserve.
	// So does the size of the reserve, which leaves most descriptors to authenticated clients.
	MaxPendingHandshakes = 4096
	// Unauthenticated peers may use 1/handshakeShareDivisor of the reserve.
	handshakeShareDivisor = 4
	// maxClientHandshakes exceeds the largest mass reconnect.
	maxClientHandshakes = 65536
)

// ClientHandshakes is the quota of all client, HTTP and probe addresses, which share the process's descriptors.
// It allows half of them, up to maxClientHandshakes.
var ClientHandshakes = &HandshakeQuota{isForClients: true}

// HandshakeQuota bounds the connections that are not yet authenticated, and lets peers connect
// while clients have every other descriptor. The zero value is ready for concurrent use.
type HandshakeQuota struct {
	isForClients bool
	mutex        sync.Mutex
	// reserved has the connections whose descriptors are in the reserve.
	reserved, unreserved handshakeQueue
}

// AddConnection counts a TCP connection. Beyond the quota it closes the oldest one from
// the address that has the most, so that idle connections cannot exclude a peer or a client.
func (q *HandshakeQuota) AddConnection(conn net.Conn) {
	firstReserved, reserveSize, _ := getReserve() // After an error, the quota is 1.
	queue, limit := &q.unreserved, min(MaxPendingHandshakes, int(reserveSize))
	if checkConnection(conn) != nil {
		queue, limit = &q.reserved, int(reserveSize/handshakeShareDivisor)
	} else if q.isForClients {
		limit = int(min(maxClientHandshakes, (firstReserved+reserveSize)/2))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(*queue) >= max(1, limit) {
		queue.evictConnection()
	}
	queue.addConnection(conn)
}

// freeDescriptors evicts an eighth of the connections outside the reserve. Authenticated
// clients can leave fewer descriptors than the quota allows.
func (q *HandshakeQuota) freeDescriptors() {
	const shareDivisor = 8
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range len(q.unreserved) / shareDivisor {
		q.unreserved.evictConnection()
	}
}

// RemoveConnection must follow the end of the handshake on conn.
func (q *HandshakeQuota) RemoveConnection(conn net.Conn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reserved.removeConnection(conn)
	q.unreserved.removeConnection(conn)
}

// handshakeQueue is in order of arrival.
type handshakeQueue []pendingHandshake

type pendingHandshake struct {
	conn    net.Conn
	address netip.Addr
	// addressCount is the number of elements with address, which share it.
	addressCount *int
}

func (q *handshakeQueue) addConnection(conn net.Conn) {
	added := pendingHandshake{conn: conn, address: conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), addressCount: new(int)}
	if index := slices.IndexFunc(*q, func(other pendingHandshake) bool { return other.address == added.address }); index >= 0 {
		added.addressCount = (*q)[index].addressCount
	}
	*added.addressCount++
	*q = append(*q, added)
}

func (q *handshakeQueue) removeConnection(conn net.Conn) {
	if index := slices.IndexFunc(*q, func(other pendingHandshake) bool { return other.conn == conn }); index >= 0 {
		*(*q)[index].addressCount--
		*q = slices.Delete(*q, index, index+1)
	}
}

func (q *handshakeQueue) evictConnection() {
	evicted := q.selectEviction()
	_ = evicted.Close()
	q.removeConnection(evicted)
}

func (q *handshakeQueue) selectEviction() net.Conn {
	return slices.MaxFunc(*q, func(a, b pendingHandshake) int { return cmp.Compare(*a.addressCount, *b.addressCount) }).conn
}
