// Package contention finds the busiest and most contended locks of a namespace in bounded memory.
package contention

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	maxSegmentCount = 8
	// SegmentCost is about the number of records that closing a segment visits.
	SegmentCost = 4 * counterCapacity
)

// Window counts the events of one namespace. Each query closes a segment, and sums the segments
// since its caller's previous query. So the cost of an event does not depend on the number of callers.
type Window struct {
	grants, rejections, waits, holds sketch
	// open has the start and the sources of the segment that the sketches count.
	open   *Summary
	closed []*Summary
	// lastCounts is nil, or the entry of lastSource in open.
	lastSource Source
	lastCounts *meridianv1.TrafficSource
}

// NewWindow returns a window that starts at now.
func NewWindow(now clock.Instant) *Window { return &Window{open: newSummary(now)} }

// RecordGrant counts a grant of the lock name. It calls getIdentityName only for a new source.
func (w *Window) RecordGrant(name []byte, source Source, getIdentityName func() string) {
	w.grants.addValue(name, 1)
	w.ensureSource(source, getIdentityName).GrantCount++
}

// RecordRejection is like RecordGrant, for a try that found the lock unavailable.
func (w *Window) RecordRejection(name []byte, source Source, getIdentityName func() string) {
	w.rejections.addValue(name, 1)
	w.ensureSource(source, getIdentityName).RejectionCount++
}

// RecordWait counts a wait that has ended. duration must not be negative.
func (w *Window) RecordWait(name []byte, duration time.Duration) {
	w.waits.addValue(name, uint64(duration.Microseconds()))
}

// RecordHold counts a grant that has ended. duration must not be negative.
func (w *Window) RecordHold(name []byte, duration time.Duration) {
	w.holds.addValue(name, uint64(duration.Microseconds()))
}

func (w *Window) ensureSource(source Source, getIdentityName func() string) *meridianv1.TrafficSource {
	if w.lastCounts == nil || source != w.lastSource {
		w.lastSource, w.lastCounts = source, w.open.ensureSource(source, getIdentityName)
	}
	return w.lastCounts
}

// CloseSegment makes the events up to now available to Summarize.
func (w *Window) CloseSegment(now clock.Instant) {
	segment := w.open
	segment.End, w.open, w.lastCounts = now, newSummary(now), nil
	w.grants.drainCounters(func(c *counter) { segment.EnsureLock(string(c.name)).GrantCount = c.count })
	w.rejections.drainCounters(func(c *counter) { segment.EnsureLock(string(c.name)).RejectionCount = c.count })
	w.waits.drainCounters(func(c *counter) {
		lock := segment.EnsureLock(string(c.name))
		lock.WaitCount, lock.TotalWaitUs, lock.MaxWaitUs = c.count, c.total, c.maxValue
	})
	w.holds.drainCounters(func(c *counter) {
		lock := segment.EnsureLock(string(c.name))
		lock.HoldCount, lock.TotalHoldUs, lock.MaxHoldUs = c.count, c.total, c.maxValue
	})
	segment.trimLocks()
	w.closed = slices.DeleteFunc(append(w.closed, segment), func(s *Summary) bool { return now.Sub(s.End) > protocol.MaxSamplingWindow })
	if len(w.closed) > maxSegmentCount {
		w.mergeShortestSegments()
	}
}

// mergeShortestSegments joins the two adjacent segments with the least duration, which moves a caller's start the least.
func (w *Window) mergeShortestSegments() {
	getDuration := func(index int) time.Duration { return w.closed[index+1].End.Sub(w.closed[index].Start) }
	shortest := 0
	for index := range len(w.closed) - 1 {
		if getDuration(index) < getDuration(shortest) {
			shortest = index
		}
	}
	w.closed[shortest].addSummary(w.closed[shortest+1])
	w.closed[shortest].trimLocks()
	w.closed = slices.Delete(w.closed, shortest+1, shortest+2)
}

// Summarize returns a new sum of the closed segments that end after since.
func (w *Window) Summarize(since clock.Instant) *Summary {
	sum := newSummary(w.open.Start)
	for _, segment := range w.closed {
		if segment.End > since {
			sum.Start = min(sum.Start, segment.Start)
			sum.addSummary(segment)
		}
	}
	return sum
}
