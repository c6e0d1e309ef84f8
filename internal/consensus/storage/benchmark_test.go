package storage

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
)

// BenchmarkAppend reports latency percentiles on the disk that holds TMPDIR.
// "growing" has no spares. "snapshotting" saves 64 MiB snapshots continuously.
func BenchmarkAppend(b *testing.B) {
	for _, dataSize := range []int{4 << 10, 64 << 10} {
		for _, mode := range []string{"growing", "zeroed", "snapshotting"} {
			b.Run(fmt.Sprintf("%s/%dKiB", mode, dataSize>>10), func(b *testing.B) {
				store, _ := openStore(b, newDiskOptions(b, 0))
				if mode == "snapshotting" {
					startSnapshotLoop(b, store)
				}
				entries := makeEntries(1, dataSize, 1)
				var latencies []time.Duration
				for b.Loop() {
					if mode != "growing" {
						require.NoError(b, store.PrepareSpareSegment())
					}
					start := time.Now()
					require.NoError(b, store.Append(HardState{}, entries))
					latencies = append(latencies, time.Since(start))
					entries[0].Index++
				}
				slices.Sort(latencies)
				for _, percentile := range []int{50, 99, 100} {
					b.ReportMetric(float64(latencies[(len(latencies)-1)*percentile/100].Microseconds()), fmt.Sprintf("p%d-µs", percentile))
				}
			})
		}
	}
}

func startSnapshotLoop(b *testing.B, store *Store) {
	var isDone atomic.Bool
	data, result := slices.Repeat([]byte{1}, 64<<20), make(chan error)
	go func() {
		var err error
		for err == nil && !isDone.Load() {
			_, err = store.SaveSnapshot(raftlog.Position{}, writeBytes(data))
		}
		result <- err
	}()
	b.Cleanup(func() {
		isDone.Store(true)
		require.NoError(b, <-result)
	})
}

func BenchmarkSaveSnapshot(b *testing.B) {
	store, _ := openStore(b, newDiskOptions(b, 0))
	writeData := writeBytes(slices.Repeat([]byte{1}, 64<<20))
	for b.Loop() {
		size, err := store.SaveSnapshot(raftlog.Position{}, writeData)
		require.NoError(b, err)
		b.SetBytes(size)
	}
}

func BenchmarkOpenNewStore(b *testing.B) {
	for b.Loop() {
		store, _ := openStore(b, newDiskOptions(b, 0))
		require.NoError(b, store.Close())
	}
}
