package flowcontrol

import "time"

const (
	minLogWindow = 8 << 10
	maxLogWindow = 2 << 20
	// minBulkRate, in bytes per second, takes under 2% of a leader's time, so it cannot be the cause of a high latency.
	minBulkRate = 2 << 20
	// The window holds minWindowEntryCount entries of the length that an overheadMeter gives, so that the leader applies one
	// while the next commits. A larger window has longer entries once it would need more than a Pacer lets be uncommitted.
	minWindowEntryCount, maxWindowEntryCount = 3, 2 * maxPipelineDepth
	// The minimal window is spread over probeWindowEntryCount entries.
	probeWindowEntryCount = 3
	// The window also holds what the leader applies in windowLatencyFactor times an entry's normal latency.
	windowLatencyFactor = 3
	// A sample moves a movingMedian toward itself by 1/medianStepDivisor of that.
	medianStepDivisor = 16
	// During a flood, the log is drained for one such sample after every probeEntryCount entries.
	probeEntryCount = 256
	// Writes that bypass the window may never let the log drain. A probe is abandoned after maxBypassCount entries with many of those.
	maxBypassCount = maxWindowEntryCount
	// A follower learns of a commit from a later entry, and its apply then delays the next one. A sample that
	// included that delay would grow with the window, and enlarge it further. So it follows drainingEntryCount light entries.
	drainingEntryCount = 3
	// The minimal window covers at most floorApplyTime of the leader's work.
	floorApplyTime = time.Millisecond
)

// logWindow bounds the bulk writes that a leader has logged and not yet committed. Its size follows from three measurements,
// the leader's speed, its overhead and the normal latency, so it suits any kind of request (journal/window-by-service-time.md).
type logWindow struct {
	// pendingSize is taken for the next entry, and unappliedSize is in proposed ones.
	pendingSize, unappliedSize int
	// unloadedLatency is of the entries that no bulk writes delayed, and overallLatency of all.
	unloadedLatency, overallLatency movingMedian
	// loadedEntryCount is the number of entries since the last of those, or the last abandoned probe.
	loadedEntryCount int
	// bypassCount is the number of entries that have prolonged the current probe.
	bypassCount int
	// lightEntryCount is the number of consecutive applied entries that were light.
	lightEntryCount int
	speed           ApplyMeter
	overhead        overheadMeter
	stalls          stallMeter
	// lastLatency is that of the last applied entry.
	lastLatency time.Duration
}

// LoggedEntry describes an entry between its proposal and its apply.
type LoggedEntry struct {
	bulkSize int
	// bulkDelay is the apply time of its bulk writes and of the unapplied ones before it.
	bulkDelay time.Duration
	// isLight is set if the entry and the unapplied ones before it have too few bulk writes to delay it, and it is not long itself.
	// isUnloaded adds that the followers have applied all others too.
	isLight, isUnloaded bool
}

// HasBulk reports whether the entry uses the window.
func (e LoggedEntry) HasBulk() bool { return e.bulkSize > 0 }

// getMinSize allows about minBulkRate at once if commits become slow. The normal latency needs dozens of them to follow.
func (w *logWindow) getMinSize() int {
	return min(w.scaleToSpeed(minLogWindow+int(minBulkRate*max(w.lastLatency-maxCommitDelay/2, 0).Seconds())), maxLogWindow)
}

// scaleToSpeed reduces a minimum for a leader that needs more than floorApplyTime for minLogWindow.
// The minimum would otherwise cause a latency that enlarges it.
func (w *logWindow) scaleToSpeed(size int) int {
	return size * min(w.speed.getSize(floorApplyTime), minLogWindow) / minLogWindow
}

// isProbing reports whether the window is at its minimum, so that entries show the normal latency or the first speed.
func (w *logWindow) isProbing() bool {
	return w.loadedEntryCount >= probeEntryCount || w.speed == (ApplyMeter{}) || w.getFullSize() <= w.getMinSize()
}

func (w *logWindow) getFullSize() int {
	return min(w.speed.getSize(w.getBaseTime()+w.stalls.stallTime), maxLogWindow)
}

// getBaseTime returns the apply time of a full window while commits do not stall.
func (w *logWindow) getBaseTime() time.Duration {
	return max(windowLatencyFactor*w.getNormalLatency(), minWindowEntryCount*w.overhead.getBulkApplyTime())
}

// getFreeSize returns the bytes that the next entry may add.
func (w *logWindow) getFreeSize() int {
	size := w.getFullSize()
	entrySize := max(w.speed.getSize(w.overhead.getBulkApplyTime()), size/maxWindowEntryCount, (size-w.unappliedSize)/maxPipelineDepth)
	if w.isProbing() {
		size = w.getMinSize()
		entrySize = size / probeWindowEntryCount
	}
	return min(size-w.unappliedSize, entrySize+1) - w.pendingSize
}

func (w *logWindow) recordProposal(size, bulkSize int) LoggedEntry {
	w.pendingSize, w.unappliedSize = w.pendingSize-bulkSize, w.unappliedSize+bulkSize
	w.overhead.recordProposal(bulkSize > 0)
	isMinimal := w.isProbing() && w.unappliedSize <= w.getMinSize()+maxQueuedRunSize
	isLong := size-bulkSize >= w.speed.getSize(entryApplyTime/2)
	isLight := (w.unappliedSize == 0 || isMinimal) && !isLong
	if w.loadedEntryCount >= probeEntryCount && !isLight && (isLong || bulkSize > 0) {
		if w.bypassCount++; w.bypassCount >= maxBypassCount {
			w.loadedEntryCount, w.bypassCount = 0, 0
		}
	}
	bulkDelay := time.Duration(float64(w.unappliedSize) * w.speed.getCost())
	return LoggedEntry{bulkSize: bulkSize, bulkDelay: bulkDelay, isLight: isLight, isUnloaded: isLight && w.lightEntryCount >= drainingEntryCount}
}

func (w *logWindow) recordApply(entry LoggedEntry, latency time.Duration) {
	w.unappliedSize, w.lastLatency = w.unappliedSize-entry.bulkSize, latency
	if w.lightEntryCount++; !entry.isLight {
		w.lightEntryCount = 0
	}
	if w.loadedEntryCount++; entry.isUnloaded {
		w.loadedEntryCount, w.bypassCount = 0, 0
	}
	if w.overallLatency.addSample(latency, latency); entry.isUnloaded {
		w.unloadedLatency.addSample(latency-entry.bulkDelay, latency) // Even one run takes a slow leader longer than a commit.
	}
	w.stalls.recordLatency(latency, w.getBaseTime())
}

// getNormalLatency follows a fall sooner than the few unloaded entries of a flood would. A lower
// quantile would not cover the jitter of commits, so the leader would idle while writes wait.
func (w *logWindow) getNormalLatency() time.Duration {
	return min(w.unloadedLatency.value, w.overallLatency.value)
}

// movingMedian follows the median of its samples. The zero value has none.
type movingMedian struct{ value time.Duration }

// addSample takes one that lies between lowerBound and upperBound.
func (m *movingMedian) addSample(lowerBound, upperBound time.Duration) {
	switch {
	case m.value == 0:
		m.value = upperBound
	case lowerBound > m.value:
		m.value += m.value/medianStepDivisor + 1
	case upperBound < m.value:
		m.value -= m.value / medianStepDivisor
	}
}
