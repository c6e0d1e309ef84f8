package exclusion

import (
	"math"
	"sync"
)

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
	if compareIntervals(interval, previous) >= 0 {
		l.latest = interval
	}
	if violation := checkPair(previous, interval, 0); violation != nil {
		return violation
	}
	return nil
}

// Grant is a grant that has started. Valid reports whether a client may now rely on it.
type Grant interface {
	Token() int64
	Valid() bool
}

// Monitor checks each grant of one lock at its start. The zero value is ready for use.
// Calls must not be concurrent.
type Monitor struct {
	latest Grant
}

// CheckGrant returns the previous grant and the kind of its conflict with grant, or nil if there is none.
func (m *Monitor) CheckGrant(grant Grant) (Grant, Kind) {
	previous := m.latest
	if m.latest = grant; previous == nil {
		return nil, ""
	}
	// In logical time, previous started at 0 and grant starts at 1.
	interval := Interval{Token: previous.Token()}
	if previous.Valid() {
		interval.End = math.MaxInt64
	}
	if violation := checkPair(interval, Interval{Token: grant.Token(), Start: 1, End: math.MaxInt64}, 0); violation != nil {
		return previous, violation.Kind
	}
	return nil, ""
}
