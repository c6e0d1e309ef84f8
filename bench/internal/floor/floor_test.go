package floor

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProbeIsTwoRoundTripsAndOneSync(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- ServeEcho(ctx, listener) }()

	report, err := MeasureFloor(ctx, Options{
		EchoAddress: listener.Addr().String(), Directory: t.TempDir(), Duration: 300 * time.Millisecond, Interval: 5 * time.Millisecond,
	})
	cancel()
	require.NoError(t, err)
	require.NoError(t, <-served)
	require.Positive(t, report.Floor.Count)
	require.Equal(t, 2*report.Floor.Count, report.RoundTrip.Count)
	require.Equal(t, report.Floor.Count, report.Sync.Count)
	require.GreaterOrEqual(t, report.Floor.Max, report.Sync.Max)
}
