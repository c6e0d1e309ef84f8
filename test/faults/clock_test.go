package main

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/history"
)

func TestProbesAlignClocksThatDifferByHours(t *testing.T) {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	reference := history.NewClock()
	go func() { _ = history.ServeClock(socket, reference) }()

	instant := reference.Now()
	var paths []string
	for _, skew := range []time.Duration{-time.Hour, 3 * time.Hour} {
		paths = append(paths, filepath.Join(t.TempDir(), "history.jsonl"))
		writer, err := history.CreateFile(paths[len(paths)-1])
		require.NoError(t, err)
		stop, err := history.StartClockProbes(socket.LocalAddr().String(), history.Clock{Offset: reference.Offset + skew}, writer.WriteRecord)
		require.NoError(t, err)
		writer.WriteRecord(&history.Record{Kind: history.Fault, Call: instant.Add(skew), Return: instant.Add(skew)})
		stop()
		require.NoError(t, writer.Close())
	}
	records, tolerance, err := history.MergeFiles(paths...)
	require.NoError(t, err)
	require.Less(t, tolerance, 2*time.Second)
	for _, record := range records {
		if record.Kind == history.Fault {
			require.LessOrEqual(t, record.Call.Sub(instant).Abs(), tolerance)
		}
	}
}
