package flowcontrol

import (
	"cmp"
	"time"
)

const (
	minLogWindow = 8 << 10
	maxLogWindow = 2 << 20
	// minBulkRate, in bytes per second, takes under 2% of a leader's time, so it cannot be the cause of a high latency.
	minBulkRate = 2 << 20
	// The window is spread over logWindowEntryCount entries, so that the leader applies one while the next commits.
	logWindowEntryCount = 3
	// Bulk writes may multiply an entry's latency by loadedLatencyFactor. A higher one gives
	// larger entries and so more throughput, and delays the sparse writes more.
	loadedLatencyFactor = 3
	// A sample moves logWindow.normalLatency toward itself by 1/normalLatencyDivisor of that.
	normalLatencyDivisor = 16
	// During a flood, the log is drained for one such sample after every probeEntryCount entries.
	probeEntryCount = 256
	// A follower learns of a commit from a later entry, and its apply then delays the next one. A sample that
	// included that delay would grow with the window, and enlarge it further. So it follows drainingEntryCount light entries.
	drainingEntryCount = 3
	// The window covers at least floorApplyTime of the leader's work. A latency that stays high with it has another
	// cause, such as a busy machine, and a smaller one would only starve the bulk writes. Probes are then more frequent.
	floorApplyTime       = time.Millisecond
	floorProbeEntryCount = 64
)

// logWindow bounds the bulk writes that a leader has logged and not yet applied. Its size follows the
// latency of entries, so it suits any disk, network and kind of request (journal/write-queue.md).
type logWindow struct {
	size int
	// pendingSize is taken for the next entry, and unappliedSize is in proposed ones.
	pendingSize, unappliedSize int
	// normalLatency follows the median of the entries that no bulk writes delayed.
	normalLatency time.Duration
	// loadedEntryCount is the number of entries since the last of those.
	loadedEntryCount int
	// lightEntryCount is the number of consecutive applied entries that were light.
	lightEntryCount int
	// floorSize follows the median of the bytes that the leader applies in floorApplyTime.
	floorSize int
	// lastLatency is that of the last applied entry.
	lastLatency time.Duration
}

// LoggedEntry describes an entry between its proposal and its apply.
type LoggedEntry struct {
	bulkSize int
	// isLight is set if the entry and the unapplied ones before it have too few bulk writes to delay it.
	// isUnloaded adds that the followers have applied all others too.
	isLight, isUnloaded bool
	// isProbe is set if a probe has limited the entry. Its latency then says nothing about the window's size.
	isProbe bool
}

// getMinSize allows about minBulkRate at once if commits take longer than maxCommitDelay. normalLatency needs dozens of them to follow.
func (w *logWindow) getMinSize() int {
	return min(w.scaleToSpeed(minLogWindow+int(minBulkRate*max(w.lastLatency-maxCommitDelay, 0).Seconds())), maxLogWindow)
}

// scaleToSpeed reduces a minimum for a leader that needs more than floorApplyTime for minLogWindow.
// The minimum would otherwise cause a latency that enlarges it.
func (w *logWindow) scaleToSpeed(size int) int {
	return size * min(cmp.Or(w.floorSize, minLogWindow), minLogWindow) / minLogWindow
}

// isProbing reports whether the window is at its minimum, so that entries show the normal latency.
func (w *logWindow) isProbing() bool {
	return w.isProbeDue() || w.size <= w.getMinSize()
}

func (w *logWindow) isProbeDue() bool {
	return w.loadedEntryCount >= probeEntryCount || w.loadedEntryCount >= floorProbeEntryCount && w.size <= w.floorSize
}

// recordApplyTime ignores a duration that the clock has not resolved.
func (w *logWindow) recordApplyTime(size int, duration time.Duration) {
	if duration <= 0 {
		return
	}
	w.floorSize = cmp.Or(w.floorSize, int(time.Duration(size)*floorApplyTime/duration))
	step := w.floorSize/normalLatencyDivisor + 1
	if time.Duration(size)*floorApplyTime < time.Duration(w.floorSize)*duration {
		step = -step
	}
	w.floorSize = min(max(w.floorSize+step, 1), maxLogWindow)
}

// getFreeSize returns the bytes that the next entry may add.
func (w *logWindow) getFreeSize() int {
	size := w.size
	if w.isProbing() {
		size = w.getMinSize()
	}
	return min(size-w.unappliedSize, size/logWindowEntryCount) - w.pendingSize
}

func (w *logWindow) recordProposal(bulkSize int) LoggedEntry {
	w.pendingSize, w.unappliedSize = w.pendingSize-bulkSize, w.unappliedSize+bulkSize
	isMinimal := w.isProbing() && w.unappliedSize <= w.getMinSize()+maxQueuedRunSize
	isLight := w.unappliedSize == 0 || isMinimal
	return LoggedEntry{
		bulkSize: bulkSize, isLight: isLight, isUnloaded: isLight && w.lightEntryCount >= drainingEntryCount, isProbe: w.isProbeDue(),
	}
}

// recordApply lets the window grow only if isLimiting, which says that writes wait for it.
func (w *logWindow) recordApply(entry LoggedEntry, latency time.Duration, isLimiting bool) {
	w.unappliedSize, w.lastLatency = w.unappliedSize-entry.bulkSize, latency
	if w.lightEntryCount++; !entry.isLight {
		w.lightEntryCount = 0
	}
	if w.loadedEntryCount++; entry.isUnloaded {
		w.loadedEntryCount = 0
	}
	switch {
	case entry.isUnloaded && w.normalLatency == 0:
		w.normalLatency = latency
	case entry.isUnloaded && latency > w.normalLatency:
		w.normalLatency += w.normalLatency/normalLatencyDivisor + 1
	case latency < w.normalLatency:
		w.normalLatency -= w.normalLatency / normalLatencyDivisor
	}
	if target := loadedLatencyFactor * w.normalLatency; entry.bulkSize > 0 && (isLimiting && !entry.isProbe || latency > target) {
		// The bounds keep one stalled entry from emptying the window.
		ratio := min(max(float64(target)/float64(max(latency, 1)), 0.5), 2)
		w.size = min(max(w.size+int(float64(w.size)*(ratio-1)/averagingDivisor), w.scaleToSpeed(minLogWindow), w.floorSize), maxLogWindow)
	}
}
