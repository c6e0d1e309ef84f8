package lockstate

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// This test is not parallel, because it measures the whole heap.
func TestSmallNamespacesFitTheDocumentedMemory(t *testing.T) {
	// 65,536 namespaces must fit in 1 GiB, of which the garbage collector needs half.
	const fixtureCount, maxSize = 500, 1 << 30 / 2 / 65536
	fixtures := make([]*fixture, fixtureCount)
	for index := range fixtures {
		fixtures[index] = newFixture(t)
	}
	measureGrowth := func(name string) int {
		initialSize := measureLiveHeap()
		for _, f := range fixtures {
			require.Equal(t, statusOK, f.acquire(1, name).Status)
			require.Equal(t, statusQueued, f.write(buildAcquire(2, true, name)).Status)
		}
		return (measureLiveHeap() - initialSize) / fixtureCount
	}
	firstSize, secondSize := measureGrowth("first"), measureGrowth("second")
	runtime.KeepAlive(fixtures)
	t.Logf("the first lock and waiter take %d bytes, and a further pair %d", firstSize, secondSize)
	require.LessOrEqual(t, max(firstSize, secondSize), maxSize)
}
