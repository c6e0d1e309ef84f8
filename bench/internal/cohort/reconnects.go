package cohort

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cinderholt/meridian/bench/internal/result"
)

// NewConnections names the count of the TCP connections that the population opened
// after the setup, including those that it abandoned during their handshakes.
const NewConnections = "new_connections"

// DialRecorder records the TCP connections of some clients. Unlike Sockets, it
// does not wrap them, so it adds no cost to a request. The zero value is empty.
type DialRecorder struct {
	openedCount atomic.Int64
	// sockets is the set of net.Conn that were opened since the last closeAll.
	sockets sync.Map
}

// DialContext is for client.Config.
func (r *DialRecorder) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
	if err == nil {
		r.openedCount.Add(1)
		r.sockets.Store(socket, nil)
	}
	return socket, err
}

// closeAll does not close the replacements that clients open meanwhile.
func (r *DialRecorder) closeAll() {
	var sockets []net.Conn
	for socket := range r.sockets.Range {
		sockets = append(sockets, socket.(net.Conn))
	}
	r.sockets.Clear()
	var tasks sync.WaitGroup
	for _, socket := range sockets {
		// Close waits for the socket's reader, so a loop would pace the reconnects.
		tasks.Go(func() { socket.Close() })
	}
	tasks.Wait()
}

// massReconnect makes the whole population reconnect at once, as after the restart
// of a load balancer.
type massReconnect struct{ Options }

func (massReconnect) prepare(context.Context, *Set) error { return nil }

func (m massReconnect) run(context.Context, time.Time) { m.PopulationDials.closeAll() }

// addMeasurements adds nothing, because the Set counts connections in every run.
func (massReconnect) addMeasurements(*result.Result) {}
