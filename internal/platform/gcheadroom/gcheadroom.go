// Package gcheadroom sizes the garbage that a server may accumulate by the cost of collecting it.
//
// The runtime's default allows as much garbage as the live heap. Most of a server's heap has no pointers,
// such as lock tables and log entries, so the collector does not scan it (journal/server-memory.md).
package gcheadroom

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// garbagePerScannedByte bounds the collector's work for each allocated byte.
	garbagePerScannedByte = 4
	// minGarbageSize keeps the fixed cost of a collection rare in a small heap.
	minGarbageSize = 48 << 20
	// minPercent covers the sweep, whose cost follows the whole heap. maxPercent is the runtime's default.
	minPercent, maxPercent = 30, 100
	// GOGC changes in multiples of percentStep, because each change briefly stops the process.
	percentStep = 10
)

// Start adjusts GOGC after each collection, for the life of the process, unless the GOGC variable is set.
func Start() {
	if os.Getenv("GOGC") == "" {
		adjustPercent(maxPercent)
	}
}

func adjustPercent(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := selectPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*int), adjustPercent, percent) // The next collection frees that object.
}

func selectPercent(liveSize, scannedSize uint64) int {
	percent := 100 * max(garbagePerScannedByte*scannedSize, minGarbageSize) / max(liveSize, 1)
	return int(min(max(percent, minPercent), maxPercent)) / percentStep * percentStep
}
