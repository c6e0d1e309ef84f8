package lockstate

// A leader counts a table's grants and waits only during a sampling window, which a query starts or
// extends (contention_reads.go). That is local knowledge, and ends with the leader's term.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/contention"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// maxSamplerCount bounds the memory of a group's sampling windows.
	maxSamplerCount = 32
	// timedRevisionCount is the number of recent revisions whose times a sampler has.
	timedRevisionCount = 1 << 14
)

// contentionSampler implements locktable.ContentionObserver.
type contentionSampler struct {
	table  *Table
	window *contention.Window
	term   uint64
	// creator is the identity whose query has started the window.
	creator           protocol.IdentityID
	startedAt, endsAt clock.Instant
	// revisionTimes has the starts of recent waits and grants, because the ages in records have a resolution of 100 ms.
	revisionTimes [timedRevisionCount]revisionTime
}

type revisionTime struct {
	revision protocol.Token
	time     clock.Instant
}

// ensureSampler returns the table's sampler for the term of c, or nil if the group has maxSamplerCount others.
func (t *Table) ensureSampler(c *call) *contentionSampler {
	t.shared.stopSamplers(func(s *contentionSampler) bool { return s.term != c.Term || s.endsAt <= c.Now })
	if s, isRunning := t.current.records.ContentionObserver.(*contentionSampler); isRunning {
		return s
	}
	if len(t.shared.samplers) == maxSamplerCount && !t.shared.stopExcessSampler(c.identity) {
		return nil
	}
	s := &contentionSampler{table: t, window: contention.NewWindow(c.Now), term: c.Term, creator: c.identity, startedAt: c.Now}
	t.current.records.ContentionObserver, t.shared.samplers = s, append(t.shared.samplers, s)
	return s
}

// stopExcessSampler ends the newest window of the identity with the most, if that has two more than requester.
func (s *sharedState) stopExcessSampler(requester protocol.IdentityID) (hasStopped bool) {
	var excess *contentionSampler
	counts := map[protocol.IdentityID]int{}
	for _, sampler := range s.samplers {
		if counts[sampler.creator]++; excess == nil || counts[sampler.creator] >= counts[excess.creator] {
			excess = sampler
		}
	}
	if hasStopped = counts[excess.creator] >= counts[requester]+2; hasStopped {
		s.stopSamplers(func(sampler *contentionSampler) bool { return sampler == excess })
	}
	return hasStopped
}

// StopExpiredSamplers frees the sampling windows that have ended. Every replica calls it in each tick.
func (s *State) StopExpiredSamplers(now clock.Instant) {
	s.stopSamplers(func(sampler *contentionSampler) bool { return sampler.endsAt <= now })
}

func (s *sharedState) stopSamplers(shouldStop func(*contentionSampler) bool) {
	s.samplers = slices.DeleteFunc(s.samplers, func(sampler *contentionSampler) bool {
		if !shouldStop(sampler) {
			return false
		}
		sampler.table.current.records.ContentionObserver = nil
		return true
	})
}

// ObserveHoldStart implements locktable.ContentionObserver.
func (s *contentionSampler) ObserveHoldStart(index lockstore.LockSlot) {
	t := s.table
	s.recordRevisionTime()
	holder := t.Sessions.Get(t.Locks.Get(index).Holder)
	s.window.RecordGrant(t.GetLockName(index), getSource(holder), func() string { return t.GetIdentityName(holder) })
}

// ObserveHoldEnd implements locktable.ContentionObserver.
func (s *contentionSampler) ObserveHoldEnd(index lockstore.LockSlot) {
	record := s.table.Locks.Get(index)
	s.window.RecordHold(s.table.GetLockName(index), s.getTimeSince(record.Token, record.StartAge, s.table.Age))
}

// ObserveWaitStart implements locktable.ContentionObserver.
func (s *contentionSampler) ObserveWaitStart() { s.recordRevisionTime() }

// ObserveWaitEnd implements locktable.ContentionObserver.
func (s *contentionSampler) ObserveWaitEnd(index lockstore.WaiterSlot) {
	record := s.table.Waiters.Get(index)
	s.window.RecordWait(s.table.GetLockName(record.Lock), s.getTimeSince(record.Revision, record.StartAge, s.table.Age))
}

// ObserveRejection implements locktable.ContentionObserver.
func (s *contentionSampler) ObserveRejection(sessionIndex lockstore.SessionSlot, index lockstore.LockSlot) {
	t := s.table
	sender := t.Sessions.Get(sessionIndex)
	s.window.RecordRejection(t.GetLockName(index), getSource(sender), func() string { return t.GetIdentityName(sender) })
}

func getSource(session *lockstore.Session) contention.Source {
	return contention.Source{Identity: session.Identity, Region: session.Region}
}

func (s *contentionSampler) recordRevisionTime() {
	s.revisionTimes[uint64(s.table.Revision)%timedRevisionCount] = revisionTime{s.table.Revision, s.table.getContext().Now}
}

// getTimeSince returns the time since revision. If that is not recent, it is the time from startAge to currentAge.
func (s *contentionSampler) getTimeSince(revision protocol.Token, startAge lockstore.ShortAge, currentAge time.Duration) time.Duration {
	context := s.table.getContext()
	if known := &s.revisionTimes[uint64(revision)%timedRevisionCount]; known.revision == revision {
		return max(context.Now.Sub(known.time), 0)
	}
	return context.Drift.AddMargin(startAge.GetTimeUntil(currentAge))
}
