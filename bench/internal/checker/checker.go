// Package checker verifies mutual exclusion and token order from the intervals
// during which clients held locks.
package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"
)

// maxExampleCount bounds the violations that are kept with their description.
const maxExampleCount = 20

// Interval is a period throughout which a client had a valid grant. Times are
// offsets from the start of the run.
type Interval struct {
	// Token is 0 for a system that has no fencing tokens.
	Token      int64
	Start, End time.Duration
}

func compareIntervals(a, b Interval) int {
	return cmp.Or(cmp.Compare(a.Token, b.Token), cmp.Compare(a.Start, b.Start))
}

// checkPair verifies two intervals of one lock, given in compareIntervals order.
func checkPair(first, second Interval, tolerance time.Duration) error {
	var violation string
	switch {
	case first.Token != 0 && first.Token == second.Token:
		violation = "duplicate token"
	case first.End <= second.Start+tolerance:
		return nil
	case second.End < first.Start:
		violation = "decreasing token"
	default:
		violation = "two holders"
	}
	return fmt.Errorf("%s: token %d held from %v to %v, token %d held from %v to %v",
		violation, first.Token, first.Start, first.End, second.Token, second.Start, second.End)
}

// Lock checks the grants of one lock within one process, in constant space and
// with no clock tolerance. The zero value is ready for concurrent use.
type Lock struct {
	mutex  sync.Mutex
	latest Interval
}

// CheckInterval compares interval with the latest one so far. The caller passes
// each interval before it sends the release, so that no successor can be passed
// earlier and one comparison suffices.
func (l *Lock) CheckInterval(interval Interval) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.latest
	if previous == (Interval{}) {
		l.latest = interval
		return nil
	}
	if compareIntervals(interval, previous) < 0 {
		return checkPair(interval, previous, 0)
	}
	l.latest = interval
	return checkPair(previous, interval, 0)
}

// Violations counts violations and describes the first few.
type Violations struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// Add records a violation on the lock at path.
func (v *Violations) Add(path string, violation error) {
	v.Merge(Violations{Count: 1, Examples: []string{fmt.Sprintf("%s: %v", path, violation)}})
}

// Merge adds other to v.
func (v *Violations) Merge(other Violations) {
	v.Count += other.Count
	v.Examples = append(v.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(v.Examples))]...)
}

// CheckHistory verifies intervals from clocks that differ by at most tolerance.
// It sorts the intervals of each lock.
func CheckHistory(history History, tolerance time.Duration) Violations {
	var violations Violations
	for path, intervals := range history {
		slices.SortFunc(intervals, compareIntervals)
		lastEndingIndex := 0
		for index := 1; index < len(intervals); index++ {
			err := cmp.Or(
				checkPair(intervals[index-1], intervals[index], tolerance),
				checkPair(intervals[lastEndingIndex], intervals[index], tolerance))
			if err != nil {
				violations.Add(path, err)
			}
			if intervals[index].End > intervals[lastEndingIndex].End {
				lastEndingIndex = index
			}
		}
	}
	return violations
}
