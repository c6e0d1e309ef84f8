package floor

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
)

// startServer runs serve until the test ends, and returns its address.
func startServer(t *testing.T, serve func(net.Listener) error) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() {
		if err := serve(listener); t.Context().Err() == nil {
			t.Errorf("the server at %s stopped: %v", listener.Addr(), err)
		}
	})
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func TestPipelineAnswersEveryRequest(t *testing.T) {
	ctx, directory := t.Context(), t.TempDir()
	serveFollower := func(listener net.Listener) error { return ServeFollower(ctx, listener, directory) }
	followers := []string{startServer(t, serveFollower), startServer(t, serveFollower)}
	leader := startServer(t, func(listener net.Listener) error { return ServeLeader(ctx, listener, directory, followers, 0) })
	serveGateway := func(listener net.Listener) error { return ServeGateway(ctx, listener, leader, time.Millisecond) }

	workload := load.NewPeakWorkload([]string{"east"}).Scale(0.002)
	workload.Traffic.Warmup, workload.Traffic.Duration, workload.Traffic.ElectionCount = 0, time.Second, 0
	worker, err := load.Prepare(ctx, load.Options{
		Population: workload.Population,
		Driver:     &Driver{Endpoints: map[string][]string{"east": {startServer(t, serveGateway), startServer(t, serveGateway)}}},
	})
	require.NoError(t, err)
	defer worker.Close(context.Background())
	measured, err := worker.Run(ctx, workload.Traffic, time.Now().Add(load.StartMargin))
	require.NoError(t, err)

	report := measured.BuildReport(result.ReportOptions{})
	require.NoError(t, report.Err())
	require.Empty(t, report.Total.Errors)
	require.Positive(t, report.Total.GetLatency(result.LocalRelease).Count)
}

// countingConnection counts the bytes that are written to it.
type countingConnection struct {
	net.Conn
	byteCount int
}

func (c *countingConnection) Write(data []byte) (int, error) {
	c.byteCount += len(data)
	return len(data), nil
}

func TestEntryIsAnsweredOnceAMajorityHasSyncedIt(t *testing.T) {
	for replicaCount, majority := range map[int]int{2: 2, 3: 2, 5: 3} {
		gateway, quorum := &countingConnection{}, &quorumTracker{syncedCounts: make([]int, replicaCount)}
		quorum.uncommitted.push([]frame{{gateway, 2 * requestSize}})
		quorum.uncommitted.push([]frame{{gateway, requestSize}})
		for index := range replicaCount {
			quorum.recordSync(index, 1)
			expectedByteCount := 0
			if index+1 >= majority {
				expectedByteCount = headerSize + 2*responseSize
			}
			require.Equal(t, expectedByteCount, gateway.byteCount, "%d of %d replicas have synced", index+1, replicaCount)
		}
	}
}
