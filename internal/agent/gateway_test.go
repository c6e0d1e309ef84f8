package agent

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

const hostClientCount = 41

// gatewayProxy is one address of the fixture's gateway. It delays responses, and can add one.
type gatewayProxy struct {
	address           string
	requestFrameCount atomic.Int64
	agentSocket       atomic.Pointer[net.TCPConn]
}

func (f *fixture) startProxy(endpoint string, delay time.Duration) *gatewayProxy {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(f.t, err)
	context.AfterFunc(f.ctx, func() { listener.Close() })
	p := &gatewayProxy{address: listener.Addr().String()}
	f.goroutines.Go(func() {
		for agentSocket, err := listener.AcceptTCP(); err == nil; agentSocket, err = listener.AcceptTCP() {
			if gatewaySocket, err := net.Dial("tcp", endpoint); err == nil {
				p.agentSocket.Store(agentSocket)
				f.goroutines.Go(func() { copyFrames(gatewaySocket, agentSocket, 0, &p.requestFrameCount) })
				f.goroutines.Go(func() { copyFrames(agentSocket, gatewaySocket, delay, new(atomic.Int64)) })
			}
		}
	})
	return p
}

func copyFrames(destination, source net.Conn, delay time.Duration, frameCount *atomic.Int64) {
	writes := make(chan func(), 1024)
	go func() {
		defer destination.Close()
		for write := range writes {
			write()
		}
	}()
	defer close(writes)
	_, _ = io.CopyN(destination, source, protocol.PrefaceSize)
	frames := protocol.NewFrameReader(source, protocol.MaxFrameSize)
	for payload, err := frames.ReadFrame(); err == nil; payload, err = frames.ReadFrame() {
		frameCount.Add(1)
		frame, dueAt := protocol.AppendFrame(nil, payload), time.Now().Add(delay)
		writes <- func() {
			time.Sleep(time.Until(dueAt))
			_, _ = destination.Write(frame)
		}
	}
}

func (f *fixture) cycleLock(session *client.Session, index int) {
	grant, err := session.Acquire(f.ctx, fmt.Sprint("test/cycled-", index))
	if assert.NoError(f.t, err) {
		assert.NoError(f.t, grant.Release(f.ctx))
	}
}

func TestSlowAnswersLimitTheRateOfWrites(t *testing.T) {
	f := newFixture(t)
	proxy := f.startProxy(f.startServer(), 20*time.Millisecond)
	f.startAgent(proxy.address)
	session := f.openSession()
	for range 8 {
		f.cycleLock(session, 0)
	}
	startedAt, initialCount := time.Now(), proxy.requestFrameCount.Load()
	var callers sync.WaitGroup
	for index := range 500 {
		callers.Go(func() { f.cycleLock(session, index) })
		time.Sleep(100 * time.Microsecond)
	}
	callers.Wait()
	require.Less(t, proxy.requestFrameCount.Load()-initialCount, int64(time.Since(startedAt)/(2*time.Millisecond))+10)
}

// redirectAgent returns once the agent uses the address of destination.
func (f *fixture) redirectAgent(source, destination *gatewayProxy) {
	f.agent.mutex.Lock()
	connected := f.agent.nextConnection
	f.agent.mutex.Unlock()
	event := &meridianv1.Response{Event: meridianv1.Event_EVENT_REDIRECT, GatewayAddress: destination.address}
	_, err := source.agentSocket.Load().Write(protocol.AppendFrame(nil, protocol.AppendItem(nil, event)))
	require.NoError(f.t, err)
	select {
	case <-connected:
	case <-f.ctx.Done():
		f.t.Fatal("the agent did not follow the redirect")
	}
}

func startRedirectFixture(t testing.TB) (f *fixture, proxies []*gatewayProxy, sessions []*client.Session) {
	f = newFixture(t)
	endpoint := f.startServer()
	proxies = []*gatewayProxy{f.startProxy(endpoint, 0), f.startProxy(endpoint, 0)}
	f.startAgent(proxies[0].address)
	for index := range hostClientCount {
		sessions = append(sessions, f.openSession())
		f.cycleLock(sessions[index], index)
	}
	return f, proxies, sessions
}

func TestChangeOfGatewayKeepsLocksAndWaiters(t *testing.T) {
	f, proxies, sessions := startRedirectFixture(t)
	held, acquired := f.holdLock("held"), make(chan error, 1)
	go func() {
		_, err := sessions[0].Acquire(f.ctx, "test/held")
		acquired <- err
	}()
	for range 3 {
		var callers sync.WaitGroup
		for index, session := range sessions {
			callers.Go(func() { f.cycleLock(session, index) })
		}
		f.redirectAgent(proxies[0], proxies[1])
		slices.Reverse(proxies)
		callers.Wait()
	}
	require.Empty(t, acquired)
	require.NoError(t, held.Release(f.ctx))
	require.NoError(t, <-acquired)
}

// BenchmarkChangeOfGateway times one acquisition and release by every client of a host.
func BenchmarkChangeOfGateway(b *testing.B) {
	f, proxies, sessions := startRedirectFixture(b)
	for _, isRedirected := range []bool{false, true} {
		b.Run(fmt.Sprint("redirected=", isRedirected), func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				if time.Sleep(time.Second / 2); isRedirected {
					f.redirectAgent(proxies[0], proxies[1])
					slices.Reverse(proxies)
				}
				startedAt := time.Now()
				var callers sync.WaitGroup
				for index, session := range sessions {
					callers.Go(func() { f.cycleLock(session, index) })
				}
				callers.Wait()
				durations = append(durations, time.Since(startedAt))
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
			b.ReportMetric(float64(slices.Max(durations)), "max-ns")
		})
	}
}

func TestChangeOfGatewayLetsAProcessAtItsConnectionLimitReconnect(t *testing.T) {
	f, proxies, sessions := startRedirectFixture(t)
	var grants []*client.Grant
	for index, session := range sessions {
		grant, err := session.Acquire(f.ctx, fmt.Sprint("test/held-", index))
		require.NoError(t, err)
		grants = append(grants, grant)
	}
	f.agent.mutex.Lock()
	f.agent.connectionLimit = hostClientCount
	f.agent.mutex.Unlock()
	_, err := client.Connect(f.ctx, client.Config{Endpoints: []string{"unix:" + f.socketPath}, DialContext: func(context.Context, string, string) (net.Conn, error) {
		defer time.Sleep(100 * time.Millisecond) // The rejection precedes the client's handshake.
		return f.dialSocket(), nil
	}})
	require.ErrorContains(t, err, "must not have more than")

	f.redirectAgent(proxies[0], proxies[1])
	for index, session := range sessions {
		f.cycleLock(session, index)
		require.True(t, grants[index].Valid())
	}
}
