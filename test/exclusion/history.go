package exclusion

import (
	"cmp"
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
	lastEndingIndex := 0
	for index := 1; index < len(intervals); index++ {
		// The second comparison keeps the tolerance from accumulating along a chain of holders.
		if violation := cmp.Or(
			checkPair(intervals[index-1], intervals[index], tolerance),
			checkPair(intervals[lastEndingIndex], intervals[index], tolerance)); violation != nil {
			violations = append(violations, violation)
		}
		if intervals[index].End > intervals[lastEndingIndex].End {
			lastEndingIndex = index
		}
	}
	return violations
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
		previous = interval
	}
	return data, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (intervals *Intervals) UnmarshalBinary(data []byte) error {
	*intervals = nil
	var interval Interval
	for len(data) > 0 {
		var deltas [3]int64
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
		*intervals = append(*intervals, interval)
	}
	return nil
}
