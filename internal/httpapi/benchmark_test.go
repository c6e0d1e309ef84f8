package httpapi_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/protocol"
)

// benchmarkClient is one protocol's way to perform the timed operations.
type benchmarkClient struct {
	name        string
	acquireLock func(path string, value []byte) (releaseLock func() error, err error)
	getLock     func(path string) error
}

func newNativeClient(b *testing.B, c *cluster) benchmarkClient {
	ctx := b.Context()
	native, err := client.Connect(ctx, client.Config{Endpoints: []string{c.config.Nodes[0].ClientAddress}, TLS: c.loadCredentials("worker").DialConfig("")})
	require.NoError(b, err)
	b.Cleanup(func() { _ = native.Close() })
	session, err := native.NewSession(client.WithTTL(sessionTTLMs * time.Millisecond))
	require.NoError(b, err)
	return benchmarkClient{
		name: "native",
		acquireLock: func(path string, value []byte) (func() error, error) {
			grant, err := session.TryAcquire(ctx, path, client.WithValue(value))
			return func() error { return grant.Release(ctx) }, err
		},
		getLock: func(path string) error {
			_, err := native.Get(ctx, path)
			return err
		},
	}
}

func newHTTPClient(name string, api *caller, session string) benchmarkClient {
	ctx := api.t.Context()
	return benchmarkClient{
		name: name,
		acquireLock: func(path string, value []byte) (func() error, error) {
			grant, err := api.Acquire(ctx, &meridianv1.AcquireRequest{Session: session, Lock: path, Value: value})
			return func() error {
				_, err := api.Release(ctx, &meridianv1.ReleaseRequest{Session: session, Lock: path, Token: grant.Token})
				return err
			}, err
		},
		getLock: func(path string) error {
			_, err := api.Get(ctx, &meridianv1.GetRequest{Lock: path})
			return err
		},
	}
}

// BenchmarkProtocols times an acquire with its release, and a read, with TLS and fsync.
func BenchmarkProtocols(b *testing.B) {
	c := startCluster(b)
	for _, size := range []int{16, protocol.MaxValueSize} {
		value := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		for _, callerCount := range []int{1, 64} {
			session := c.connect("worker", 0).openSession("")
			for _, timed := range []benchmarkClient{
				newNativeClient(b, c), newHTTPClient("grpc", c.connect("worker", 0), session), newHTTPClient("json", c.connect("worker", 0).useJSON(), session),
			} {
				name := fmt.Sprintf("/size=%d/callers=%d/protocol=%s", size, callerCount, timed.name)
				runCallers(b, "cycle"+name, callerCount, func(path string) error {
					releaseLock, err := timed.acquireLock(path, value)
					if err != nil {
						return err
					}
					return releaseLock()
				})
				_, err := timed.acquireLock("orders"+name, value)
				require.NoError(b, err)
				runCallers(b, "get"+name, callerCount, func(string) error { return timed.getLock("orders" + name) })
			}
		}
	}
}

// runCallers gives each caller the path of its own lock.
func runCallers(b *testing.B, name string, callerCount int, operation func(path string) error) {
	b.Run(name, func(b *testing.B) {
		initialCPUTime := getCPUTime(b)
		var startedCount atomic.Int64
		var callers errgroup.Group
		for index := range callerCount {
			path := fmt.Sprintf("orders/%d", index)
			callers.Go(func() (err error) {
				for err == nil && startedCount.Add(1) <= int64(b.N) {
					err = operation(path)
				}
				return err
			})
		}
		require.NoError(b, callers.Wait())
		b.ReportMetric(float64(getCPUTime(b)-initialCPUTime)/float64(b.N), "cpu-ns/op")
	})
}

// getCPUTime covers the client and all the servers.
func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
