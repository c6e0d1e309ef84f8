package wanproxy

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testTimeout = time.Minute
	// inactivityDuration is how long a test observes that nothing arrives.
	inactivityDuration = 100 * time.Millisecond
)

// fixture is a route from site "a" to a listener in site "b".
type fixture struct {
	*Network
	listener *net.TCPListener
	address  string
}

func newFixture(t testing.TB, delay time.Duration) fixture {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	network := NewNetwork(func(_, _ string) time.Duration { return delay })
	t.Cleanup(func() {
		network.Close()
		listener.Close()
	})
	address, err := network.AddRoute(Route{From: "a", To: "b", ListenAddress: "127.0.0.1:0", TargetAddress: listener.Addr().String()})
	require.NoError(t, err)
	return fixture{network, listener, address}
}

func (f fixture) dialRoute(t testing.TB) *net.TCPConn {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection.(*net.TCPConn)
}

func (f fixture) connectPair(t testing.TB) (source, target *net.TCPConn) {
	source = f.dialRoute(t)
	target, err := f.listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { target.Close() })
	return source, target
}

func sendText(t testing.TB, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t testing.TB, connection net.Conn, expected string) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireReadError(t *testing.T, connection net.Conn, timeout time.Duration, expected error) {
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
}

func TestRoundTripIsDelayed(t *testing.T) {
	source, target := newFixture(t, 30*time.Millisecond).connectPair(t)
	start := time.Now()
	sendText(t, source, "request")
	requireText(t, target, "request")
	sendText(t, target, "response")
	requireText(t, source, "response")
	require.GreaterOrEqual(t, time.Since(start), 60*time.Millisecond)
}

func TestOneWayCutHidesDataAndClose(t *testing.T) {
	f := newFixture(t, time.Millisecond)
	source, target := f.connectPair(t)
	f.Link("b", "a").Cut()
	sendText(t, target, "held")
	sendText(t, source, "delivered")
	requireText(t, target, "delivered")
	require.NoError(t, target.Close())
	for range 3 { // These writes make the target's kernel reset the proxy's connection.
		sendText(t, source, "discarded")
		requireReadError(t, source, inactivityDuration, os.ErrDeadlineExceeded)
	}
	f.Link("b", "a").Restore()
	requireText(t, source, "held")
	requireReadError(t, source, testTimeout, io.EOF)
}

func TestConnectionAbandonedDuringCutIsDropped(t *testing.T) {
	f := newFixture(t, 0)
	f.Link("a", "b").Cut()
	abandoned := f.dialRoute(t)
	sendText(t, abandoned, "abandoned")
	requireReadError(t, abandoned, inactivityDuration, os.ErrDeadlineExceeded)
	require.NoError(t, abandoned.CloseWrite())
	requireReadError(t, abandoned, testTimeout, io.EOF)
	f.Link("a", "b").Restore()
	source, target := f.connectPair(t)
	sendText(t, source, "second")
	requireText(t, target, "second")
}

func TestRefusedTargetClosesConnection(t *testing.T) {
	f := newFixture(t, 0)
	require.NoError(t, f.listener.Close())
	requireReadError(t, f.dialRoute(t), testTimeout, io.EOF)
}

func TestCutAppliesBackpressure(t *testing.T) {
	f := newFixture(t, 0)
	source, _ := f.connectPair(t)
	f.Link("a", "b").Cut()
	require.NoError(t, source.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err := source.Write(make([]byte, 8*maxBufferedBytes))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestStreamIsIntactUnderFaults(t *testing.T) {
	f := newFixture(t, 0)
	source, target := f.connectPair(t)
	generator := rand.NewChaCha8([32]byte{1})
	expected := make([]byte, 2*maxBufferedBytes)
	_, _ = generator.Read(expected)
	go func() {
		defer source.Close()
		random, link := rand.New(generator), f.Link("a", "b")
		for reader := bytes.NewReader(expected); reader.Len() > 0; {
			link.SetConditions(Conditions{Jitter: time.Duration(random.IntN(20)) * time.Millisecond, LossRate: 0.0001})
			link.Cut()
			time.AfterFunc(time.Millisecond, link.Restore)
			_, _ = io.CopyN(source, reader, random.Int64N(1<<20))
		}
	}()
	require.NoError(t, target.SetReadDeadline(time.Now().Add(testTimeout)))
	actual, err := io.ReadAll(target)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkThroughput's CPU time includes that of the sender and the receiver.
func BenchmarkThroughput(b *testing.B) {
	for _, delay := range []time.Duration{0, 40 * time.Millisecond, 125 * time.Millisecond} {
		b.Run(fmt.Sprint("delay=", delay), func(b *testing.B) {
			source, target := newFixture(b, delay).connectPair(b)
			block := make([]byte, 1<<20)
			b.SetBytes(int64(len(block)))
			startCPUTime := getCPUTime(b)
			go func() {
				defer source.Close()
				for range b.N {
					_, _ = source.Write(block)
				}
			}()
			size, err := io.Copy(io.Discard, target)
			require.NoError(b, err)
			require.EqualValues(b, b.N*len(block), size)
			b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/MiB")
		})
	}
}

func BenchmarkRoundTrip80ms(b *testing.B) {
	source, target := newFixture(b, 40*time.Millisecond).connectPair(b)
	go func() { _, _ = io.Copy(target, target) }()
	for b.Loop() {
		sendText(b, source, "request")
		requireText(b, source, "request")
	}
}
