package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/test/exclusion"
	"github.com/cinderholt/meridian/test/history"
)

func TestHistoryMovesToTheReferenceClock(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	go func() { _ = history.ServeClock(socket, history.Clock{Offset: history.NewClock().Offset + time.Hour}) }()

	alignResult, err := startClockAlignment(socket.LocalAddr().String())
	require.NoError(t, err)
	measured := &result.Result{Workers: []result.Worker{{}}, History: exclusion.History{"a/b": {{Token: 1, End: time.Minute}}}}
	require.NoError(t, alignResult(measured))
	interval := measured.History["a/b"][0]
	require.InDelta(t, time.Hour, interval.Start, float64(5*time.Second))
	require.Equal(t, time.Minute, interval.End-interval.Start)
	require.Positive(t, measured.Workers[0].ClockError)
}
