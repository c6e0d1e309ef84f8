package cohort

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/cinderholt/meridian/bench/internal/load"
	"github.com/cinderholt/meridian/bench/internal/result"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/test/exclusion"
)

// The measurements of overload. An offered try counts as two operations, as in the
// rate. Completed operations are counted only while the overload lasts.
const (
	OverloadGrantLatency        = "overload_grant"
	OverloadRejectionLatency    = "overload_refusal"
	OverloadOfferedOperations   = "overload_offered_operations"
	OverloadCompletedOperations = "overload_completed_operations"
	OverloadErrors              = "overload_errors"
)

const (
	overloadConnectionCount = 48
	// maxOutstandingTries bounds one connection's tries in flight. Together the
	// connections can fill the windows of three gateways several times.
	maxOutstandingTries = 16384
	// One in connectionsPerRetrier connections retries rejected tries until they succeed.
	connectionsPerRetrier = 8
	sendInterval          = time.Millisecond
)

// overload is a cohort of pipelined connections that try free locks in an open
// loop, and release them at once.
type overload struct {
	Options
	senders []*sender
	// standingGrants has one grant per sender, whose loss marks its session as lost.
	standingGrants []*client.Grant
}

// sender is one connection of an overload.
type sender struct {
	session    *client.Session
	options    []client.CallOption
	start, end time.Time
	// idleSlots holds the slots that have no request in flight.
	idleSlots chan *slot

	mutex          sync.Mutex
	completedCount int64
	measurements   result.CohortMeasurements
	violations     exclusion.Violations
}

// slot is one lock, which has at most one request in flight.
type slot struct {
	sender    *sender
	path      string
	sentAt    time.Time
	intervals exclusion.Lock
	// The method values are bound once, because binding allocates.
	onAcquire func(*client.Grant, error)
	onRelease func(error)
}

func (o *overload) prepare(ctx context.Context, set *Set) error {
	pool, err := set.openPool(ctx, overloadConnectionCount, overloadConnectionCount)
	if err != nil {
		return err
	}
	for index, session := range pool.Sessions {
		s := &sender{session: session, idleSlots: make(chan *slot, maxOutstandingTries)}
		if index%connectionsPerRetrier == 0 {
			s.options = append(s.options, client.WithWaitForAvailability())
		}
		for _, lock := range NewLocks(o.newPathPrefix(), maxOutstandingTries, 0) {
			idle := &slot{sender: s, path: lock.Path}
			idle.onAcquire, idle.onRelease = idle.handleAcquire, idle.handleRelease
			s.idleSlots <- idle
		}
		o.senders = append(o.senders, s)
	}
	o.standingGrants, err = pool.AcquireLocks(ctx, NewLocks(o.newPathPrefix(), len(pool.Sessions), 0))
	return err
}

func (o *overload) run(ctx context.Context, end time.Time) {
	var tasks sync.WaitGroup
	for _, s := range o.senders {
		s.start, s.end = time.Now(), end
		tasks.Go(func() { s.sendTries(ctx, o.OverloadRate/2/float64(len(o.senders))) })
	}
	tasks.Wait()
}

// sendTries skips the tries that are due while no slot is idle.
func (s *sender) sendTries(ctx context.Context, tryRate float64) {
	var scheduledCount, sentCount int
	for load.SleepUntil(ctx, time.Now().Add(sendInterval)) && time.Now().Before(s.end) {
		now := time.Now()
		dueCount := int(now.Sub(s.start).Seconds()*tryRate) - scheduledCount
		scheduledCount += dueCount
		for range min(dueCount, len(s.idleSlots)) {
			next := <-s.idleSlots
			next.sentAt = now
			s.session.TryAcquireAsync(context.Background(), next.path, next.onAcquire, s.options...)
			sentCount++
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.measurements.AddCount(OverloadOfferedOperations, 2*int64(sentCount))
}

func (l *slot) handleAcquire(grant *client.Grant, err error) {
	s, now := l.sender, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		s.countOperation(now)
		s.measurements.RecordLatency(OverloadGrantLatency, now.Sub(l.sentAt))
		offset := now.Sub(s.start)
		if err := l.intervals.CheckInterval(exclusion.Interval{Token: grant.Token(), Start: offset, End: offset}); err != nil {
			s.violations.Add(l.path, err)
		}
		grant.ReleaseAsync(l.onRelease)
		return
	case errors.Is(err, client.ErrResourceExhausted):
		s.measurements.RecordLatency(OverloadRejectionLatency, now.Sub(l.sentAt))
	default:
		s.measurements.AddCount(OverloadErrors, 1)
	}
	s.idleSlots <- l
}

func (l *slot) handleRelease(err error) {
	s := l.sender
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.countOperation(time.Now())
	} else {
		s.measurements.AddCount(OverloadErrors, 1)
	}
	s.idleSlots <- l
}

func (s *sender) countOperation(now time.Time) {
	if now.Before(s.end) {
		s.completedCount++
	}
}

func (o *overload) addMeasurements(outcome *result.Result) {
	for index, s := range o.senders {
		if !o.standingGrants[index].Valid() {
			recordLostGrant(outcome)
		}
		s.mutex.Lock()
		outcome.Cohorts.Merge(s.measurements)
		outcome.Cohorts.AddCount(OverloadCompletedOperations, s.completedCount)
		outcome.Violations.Merge(s.violations)
		s.mutex.Unlock()
	}
}
