package httpapi_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/protocol"
)

// benchmarkProtocols spreads the callers over clientCount clients. Each has one
// connection, except that HTTP/1.1 opens one for each caller.
var benchmarkProtocols = []struct {
	name        string
	clientCount int
	newClient   func(*cluster) benchmarkClient
}{
	{"native", 1, newNativeClient},
	{"json", 1, func(c *cluster) benchmarkClient { return newHTTPClient(c, c.connect("worker", 0).useJSON()) }},
	{"grpc", 1, func(c *cluster) benchmarkClient { return newHTTPClient(c, c.connectGRPC()) }},
	{"grpc-8-connections", 8, func(c *cluster) benchmarkClient { return newHTTPClient(c, c.connectGRPC()) }},
	{"grpc-net-http", 1, func(c *cluster) benchmarkClient { return newHTTPClient(c, c.connect("worker", 0)) }},
}

// checkedLock checks the answers about one lock.
type checkedLock struct {
	path      string
	value     []byte
	isShared  bool
	isHeld    atomic.Bool
	lastToken atomic.Int64
}

// holdLock acquires the lock, calls whileHeld and releases it.
func (l *checkedLock) holdLock(timed benchmarkClient, whileHeld func()) error {
	token, releaseLock, err := timed.acquireLock(l.path, l.value, l.isShared)
	if err != nil {
		return err
	}
	if l.isHeld.Swap(true) {
		return fmt.Errorf("token %d of lock %q was granted while the lock had a holder", token, l.path)
	}
	if previous := l.lastToken.Swap(token); token <= previous {
		return fmt.Errorf("token (%d) of lock %q must exceed the previous token (%d)", token, l.path, previous)
	}
	whileHeld()
	l.isHeld.Store(false)
	return releaseLock()
}

func (l *checkedLock) readLock(timed benchmarkClient) error {
	token, value, err := timed.getLock(l.path)
	if err == nil && (token != l.lastToken.Load() || !bytes.Equal(value, l.value)) {
		return fmt.Errorf("token (%d) or value (%d bytes) of lock %q differs from that of grant %d", token, len(value), l.path, l.lastToken.Load())
	}
	return err
}

// BenchmarkProtocols times three workloads with TLS and fsync: "cycle" acquires and
// releases a lock for each caller, "handoff" one lock that all callers wait for,
// and "get" reads a held lock. It fails on a wrong answer.
func BenchmarkProtocols(b *testing.B) {
	c := startCluster(b)
	for _, workload := range []string{"cycle", "handoff", "get"} {
		for _, size := range []int{16, protocol.MaxValueSize} {
			value := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			for _, callerCount := range []int{1, 64} {
				for _, timed := range benchmarkProtocols {
					if callerCount == 1 && (timed.clientCount > 1 || workload == "handoff") {
						continue
					}
					b.Run(fmt.Sprintf("%s/size=%d/callers=%d/protocol=%s", workload, size, callerCount, timed.name), func(b *testing.B) {
						clients := make([]benchmarkClient, timed.clientCount)
						for index := range clients {
							clients[index] = timed.newClient(c)
						}
						runWorkload(b, workload, clients, callerCount, value)
					})
				}
			}
		}
	}
}

func runWorkload(b *testing.B, workload string, clients []benchmarkClient, callerCount int, value []byte) {
	locks := make([]checkedLock, 1)
	if workload == "cycle" {
		locks = make([]checkedLock, callerCount)
	}
	for index := range locks {
		locks[index] = checkedLock{path: fmt.Sprintf("orders/%d", index), value: value, isShared: workload == "handoff"}
	}
	if workload == "get" {
		require.NoError(b, locks[0].holdLock(clients[0], func() {
			runCallers(b, callerCount, func(index int) error { return locks[0].readLock(clients[index%len(clients)]) })
		}))
		return
	}
	runCallers(b, callerCount, func(index int) error {
		// Yielding lets a second holder run while this one has the lock.
		return locks[index%len(locks)].holdLock(clients[index%len(clients)], runtime.Gosched)
	})
}

// runCallers times b.N calls of operation.
func runCallers(b *testing.B, callerCount int, operation func(callerIndex int) error) {
	b.ResetTimer()
	initialCPUTime := getCPUTime(b)
	var startedCount atomic.Int64
	var callers errgroup.Group
	for index := range callerCount {
		callers.Go(func() (err error) {
			for err == nil && startedCount.Add(1) <= int64(b.N) {
				err = operation(index)
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
	b.StopTimer()
	b.ReportMetric(float64(getCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

// getCPUTime covers the client and all the servers.
func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
