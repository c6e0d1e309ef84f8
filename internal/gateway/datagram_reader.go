package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

// datagramsPerRead are received by one system call, and submitted together.
const datagramsPerRead = 64

// datagramReader receives the datagrams of all connections on one goroutine (docs/design/datagrams.md).
type datagramReader struct {
	gateway  *Gateway
	listener *netio.DatagramListener
	// hasWildcardAddress is set if each reply must name its source address.
	hasWildcardAddress bool

	batch, replies *netio.DatagramBatch
	senders        [datagramsPerRead]*connection
	requestBuffer  requestBuffer

	mutex sync.Mutex
	// connections is keyed by the ID of their secrets.
	connections map[uint64]*connection
}

type datagramCounters struct {
	receivedCount, sentCount, rejectedCount, lostCount atomic.Uint64
}

// startDatagramReader leaves the clients to TCP if the UDP port is unavailable.
func (g *Gateway) startDatagramReader() {
	address := g.listener.Addr().(*net.TCPAddr)
	listener, err := netio.ListenDatagrams(address.String())
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			g.options.Logger.Warn("cannot bind the UDP port of client_address, so clients use only TCP", "error", err)
		}
		return
	}
	g.datagrams = &datagramReader{
		gateway: g, listener: listener, hasWildcardAddress: address.IP.IsUnspecified(), connections: map[uint64]*connection{},
		batch:   netio.NewDatagramBatch(datagramsPerRead, multipath.MaxDatagramSize),
		replies: netio.NewDatagramBatch(datagramsPerRead, multipath.MaxDatagramSize),
	}
	context.AfterFunc(g.lifetime, listener.Poller.Interrupt)
	g.goroutines.Go(g.datagrams.readRequests)
}

func (r *datagramReader) addConnection(id uint64, c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.connections[id] = c
}

func (r *datagramReader) removeConnection(id uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.connections, id)
}

func (r *datagramReader) readRequests() {
	defer r.listener.Close()
	for {
		descriptors, err := r.listener.Poller.Wait()
		if err != nil {
			if r.gateway.lifetime.Err() == nil {
				panic(fmt.Sprintf("poll the UDP sockets: %v", err))
			}
			return
		}
		for _, descriptor := range descriptors {
			r.readSocket(descriptor)
		}
		r.gateway.submitRequestBuffer(&r.requestBuffer)
	}
}

func (r *datagramReader) readSocket(descriptor int) {
	senders := r.senders[:r.batch.Receive(descriptor)]
	if len(senders) > maxShortDatagramRoundSize {
		wakeIdleThread()
	}
	r.mutex.Lock()
	for index := range senders {
		datagram, _ := r.batch.Get(index)
		if senders[index] = r.connections[multipath.ParseID(datagram)]; senders[index] != nil {
			cpucache.Prefetch(&senders[index].datagramFootprints.Read)
		}
	}
	r.mutex.Unlock()
	now, acceptedCount := time.Now(), 0
	for index, c := range senders {
		if index == 0 && c != nil {
			c.datagramFootprints.Read.Prefetch()
		}
		if next := senders[min(index+1, len(senders)-1)]; next != nil && next != c {
			next.datagramFootprints.Read.Prefetch()
		}
		if datagram, route := r.batch.Get(index); c != nil && c.readDatagram(r, datagram, route, now) {
			acceptedCount++
		}
	}
	clear(senders)
	r.listener.Send(r.replies)
	counters := &r.gateway.counters.datagrams
	counters.receivedCount.Add(uint64(acceptedCount))
	if acceptedCount < len(senders) {
		counters.rejectedCount.Add(uint64(len(senders) - acceptedCount))
	}
}
