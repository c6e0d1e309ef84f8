package exclusion

import (
	"cmp"
	"math"
	"slices"
	"sync"
)

// Lock checks the exclusive grants of one lock within one process, in constant space and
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
	// run has the latest grants, which can all join each other. beforeRun has the highest token of the earlier ones.
	run       []monitoredGrant
	beforeRun monitoredGrant
}

type monitoredGrant struct {
	Grant
	mode Mode
}

// CheckGrant is CheckGrantInMode for an exclusive grant.
func (m *Monitor) CheckGrant(grant Grant) (Grant, Kind) { return m.CheckGrantInMode(grant, Mode{}) }

// CheckGrantInMode returns an earlier grant and the kind of its conflict with grant, or nil if there is none.
func (m *Monitor) CheckGrantInMode(grant Grant, mode Mode) (conflicting Grant, kind Kind) {
	for _, previous := range append(m.run, m.beforeRun) {
		if previous.Grant == nil || conflicting != nil {
			continue
		}
		// In logical time, previous started at 0 and grant starts at 1.
		interval := Interval{Token: previous.Token(), Mode: previous.mode}
		if previous.Valid() {
			interval.End = math.MaxInt64
		}
		if violation := checkPair(interval, Interval{Token: grant.Token(), Start: 1, End: math.MaxInt64, Mode: mode}, 0); violation != nil {
			conflicting, kind = previous.Grant, violation.Kind
		}
	}
	if len(m.run) > 0 && !mode.canJoin(m.run[0].mode) {
		m.beforeRun = slices.MaxFunc(m.run, func(a, b monitoredGrant) int { return cmp.Compare(a.Token(), b.Token()) })
		m.run = nil
	}
	if m.run = append(m.run, monitoredGrant{grant, mode}); mode.IsExclusive() {
		m.beforeRun = monitoredGrant{} // The next grant is compared with this one.
	}
	return conflicting, kind
}
