package gatewaylink

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	testHostID = "test-host"
	testSpread = 4 * time.Second
	// replacementTimeout bounds the first dial after the loss of a standby.
	replacementTimeout = 2*minStandbyDelay + testSpread
)

type gatewayState int

const (
	gatewayHealthy gatewayState = iota
	gatewayKilled
	gatewayFrozen
	gatewayStalled // It sends one byte on a new connection.
	gatewayDegraded
	gatewaySlow // It answers after 100 ms.
	gatewayWithoutStandbys
)

// fixture has three in-memory gateways, in the order of testHostID's affinity. It requires a synctest bubble.
type fixture struct {
	t         *testing.T
	config    Config
	serverTLS *tls.Config
	addresses []string

	mutex   sync.Mutex
	states  [3]gatewayState
	sockets [3][]net.Conn
	// acceptedAt has the time of each accepted connection.
	acceptedAt []time.Time
}

func runWithFixture(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		addresses := []gatewayAddress{{resolved: "192.0.2.1:1"}, {resolved: "192.0.2.2:1"}, {resolved: "192.0.2.3:1"}}
		sortByAffinity(addresses, testHostID)
		f := &fixture{t: t}
		for _, address := range addresses {
			f.addresses = append(f.addresses, address.resolved)
		}
		f.config = Config{Endpoints: slices.Clone(f.addresses), HostID: testHostID, DialContext: f.dialGateway}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Lookups outlast a link.
		test(f)
	})
}

// setState closes the sockets of a gateway that it kills, and waits for the reactions that take no time.
func (f *fixture) setState(index int, state gatewayState) {
	f.mutex.Lock()
	if f.states[index] = state; state == gatewayKilled {
		for _, socket := range f.sockets[index] {
			socket.Close()
		}
	}
	f.mutex.Unlock()
	synctest.Wait()
}

func (f *fixture) getState(index int) gatewayState {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.states[index]
}

func (f *fixture) listHandshakes() []time.Time {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.acceptedAt)
}

func (f *fixture) dialGateway(_ context.Context, _, address string) (net.Conn, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index := slices.Index(f.addresses, address)
	if index < 0 || f.states[index] == gatewayKilled {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	f.sockets[index], f.acceptedAt = append(f.sockets[index], server), append(f.acceptedAt, time.Now())
	go func() {
		defer server.Close()
		_ = f.serveSocket(index, server)
	}()
	return client, nil
}

func (f *fixture) serveSocket(index int, socket net.Conn) error {
	if state := f.getState(index); state == gatewayFrozen || state == gatewayStalled {
		if state == gatewayStalled {
			go socket.Write([]byte{'M'}) //nolint:errcheck // The client may have closed the socket.
		}
		_, err := io.Copy(io.Discard, socket)
		return err
	}
	if f.serverTLS != nil {
		socket = tls.Server(socket, f.serverTLS)
	}
	if err := protocol.ReadPreface(socket, protocol.ClientMagic); err != nil {
		return err
	}
	output := protocol.AppendPreface(nil, protocol.ClientMagic)
	for frames := protocol.NewFrameReader(socket, protocol.MaxFrameSize); ; {
		var frame meridianv1.RequestFrame
		payload, err := frames.ReadFrame()
		if err = errors.Join(err, frame.UnmarshalVT(payload)); err != nil {
			return err
		}
		state := f.getState(index)
		if state == gatewaySlow {
			time.Sleep(100 * time.Millisecond)
		}
		if request := frame.Requests[len(frame.Requests)-1]; request.Operation == meridianv1.Operation_OPERATION_PING && state != gatewayFrozen {
			pong := &meridianv1.Response{Id: request.Id, GatewayDegraded: state == gatewayDegraded}
			if state != gatewayWithoutStandbys {
				pong.Standby, pong.StandbySpreadMs = request.Standby, clock.ToMilliseconds(testSpread)
			}
			if _, err := socket.Write(protocol.AppendFrame(output, protocol.AppendItem(nil, pong))); err != nil {
				return err
			}
			output = nil
		}
	}
}

func (f *fixture) newLink() *Link {
	var l *Link
	flush := func() { l.Flush() }
	l, err := New(f.config, &sync.Mutex{}, clientcore.New(clock.Now(), rand.New(rand.NewPCG(1, 2))), Hooks{
		PrepareConnection: func(bool, protocol.DirectoryPosition) {}, FinishUpdate: flush, FinishReceive: flush, ReportDialFailure: func(error) {},
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { updateLink(l, func() { l.Close(net.ErrClosed) }) })
	return l
}

func (f *fixture) connect() *Link {
	l := f.newLink()
	require.NoError(f.t, l.Connect(f.t.Context(), false))
	return l
}

func (f *fixture) connectWithStandby() *Link {
	l := f.connect()
	time.Sleep(replacementTimeout)
	f.requireGateways(l, "0 1")
	return l
}

func updateLink(l *Link, update func()) {
	l.mutex.Lock()
	update()
	l.mutex.Unlock()
	synctest.Wait()
}

// requireGateways compares the indexes of the connection's gateway and the standby's, with -1 for none.
func (f *fixture) requireGateways(l *Link, expected string) {
	f.t.Helper()
	synctest.Wait()
	indexes := []any{-1, -1}
	updateLink(l, func() {
		for position, c := range []*connection{l.connection, l.standby.connection} {
			if c != nil {
				indexes[position] = slices.Index(f.addresses, c.address.resolved)
			}
		}
	})
	require.Equal(f.t, expected, fmt.Sprint(indexes...))
}
