package exclusion

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// History holds the intervals of the locks that several processes use, by path.
type History map[string]Intervals

// Intervals are the intervals of one lock. They encode as deltas, with times
// truncated to microseconds.
type Intervals []Interval

// CheckIntervals sorts intervals, whose clocks differ by at most tolerance, and returns
// at most one violation for each.
func CheckIntervals(intervals Intervals, tolerance time.Duration) (violations []*Violation) {
	slices.SortFunc(intervals, compareIntervals)
	// A run is a sequence of intervals that can join each other. Any interval of an earlier run must have ended
	// before it. Comparing with the last to end keeps the tolerance from accumulating along a chain of holders.
	var lastEnding, lastEndingBeforeRun *Interval
	lastEndingBySlot := map[int]*Interval{}
	for index := range intervals {
		interval, previous := &intervals[index], &intervals[max(index-1, 0)]
		if !interval.Mode.canJoin(previous.Mode) {
			lastEndingBeforeRun = lastEnding
			clear(lastEndingBySlot)
		}
		for _, earlier := range []*Interval{previous, lastEndingBeforeRun, lastEndingBySlot[interval.Mode.Slot], lastEnding} {
			if earlier == nil || earlier == interval {
				continue
			}
			if violation := checkPair(*earlier, *interval, tolerance); violation != nil {
				violations = append(violations, violation)
				break
			}
		}
		if lastEnding = selectLastEnding(lastEnding, interval); interval.Mode.Permits > 0 {
			lastEndingBySlot[interval.Mode.Slot] = selectLastEnding(lastEndingBySlot[interval.Mode.Slot], interval)
		}
	}
	return violations
}

// selectLastEnding accepts nil as earlier.
func selectLastEnding(earlier, later *Interval) *Interval {
	if earlier == nil || later.End > earlier.End {
		return later
	}
	return earlier
}

// CheckHistory applies CheckIntervals to each lock.
func CheckHistory(history History, tolerance time.Duration) Violations {
	var violations Violations
	for path, intervals := range history {
		for _, violation := range CheckIntervals(intervals, tolerance) {
			violations.Add(path, violation)
		}
	}
	return violations
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (intervals Intervals) MarshalBinary() ([]byte, error) {
	var data []byte
	var previous Interval
	for _, interval := range intervals {
		data = binary.AppendVarint(data, interval.Token-previous.Token)
		data = binary.AppendVarint(data, interval.Start.Microseconds()-previous.End.Microseconds())
		data = binary.AppendVarint(data, interval.End.Microseconds()-interval.Start.Microseconds())
		permitCount := int64(interval.Mode.Permits)
		if interval.Mode.Shared {
			permitCount = -1
		}
		data = binary.AppendVarint(binary.AppendVarint(data, permitCount), int64(interval.Mode.Slot))
		previous = interval
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (intervals *Intervals) UnmarshalBinary(data []byte) error {
	*intervals = nil
	var interval Interval
	for len(data) > 0 {
		var deltas [5]int64
		for index := range deltas {
			delta, size := binary.Varint(data)
			if size <= 0 {
				return errors.New("invalid varint in holder intervals")
			}
			deltas[index], data = delta, data[size:]
		}
		interval.Token += deltas[0]
		interval.Start = interval.End + time.Duration(deltas[1])*time.Microsecond
		interval.End = interval.Start + time.Duration(deltas[2])*time.Microsecond
		interval.Mode = Mode{Shared: deltas[3] < 0, Permits: int(max(deltas[3], 0)), Slot: int(deltas[4])}
		*intervals = append(*intervals, interval)
	}
	return nil
}
