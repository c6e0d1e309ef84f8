package electionset

// A new or failed member earns its share in steps, so that a bad one harms few elections.
// It gets none in step 0, one in step 1, and growthFactor times as many in each later step.
// A failure returns it to step 0, and doubles the length of that step for its label.
//
// An election can be the cause too. So only its first failure in a row counts against a
// member, and after several the election itself is retried with a backoff.

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// minBackoff is the length of step 0 without a failure. It doubles up to maxDoublings times.
	minBackoff   = 2 * time.Second
	maxDoublings = 6
	// stepDuration is how long a member must keep the elections of each later step.
	stepDuration = time.Second
	growthFactor = 4
	// After a failure, step 1 lasts trialPerBackoff times as long as step 0. So an instance that
	// crashes some time after each start soon does so while it has one election.
	trialPerBackoff = 2
	// historyRetention is how long failures and moves are remembered after the last one.
	historyRetention = 10 * time.Minute

	// An election is assigned at once after up to immediateRetryCount failures in a row. Then
	// the delay doubles from minRetryDelay, maxRetryDoublings times. A term of stableTerm ends the row.
	immediateRetryCount = 2
	minRetryDelay       = 250 * time.Millisecond
	maxRetryDoublings   = 5
	stableTerm          = 5 * time.Second
	maxAvoidedMembers   = 4
)

type probation struct {
	step int
	// allowance is the load up to which the member is given elections.
	allowance int64
	startedAt clock.Instant
}

// failureHistory is the recent failures of one instance.
type failureHistory struct {
	failureCount int
	failedAt     clock.Instant
}

func (h failureHistory) getBackoff() time.Duration {
	return minBackoff << min(h.failureCount, maxDoublings)
}

// electionFailures is the recent failures of one election.
type electionFailures struct {
	// count is the number of failures since the last stable term.
	count    int
	failedAt clock.Instant
	// avoidedHashes has member.hash of the last members that failed. Other candidates are preferred.
	avoidedHashes []uint64
}

func (m *member) startProbation(now clock.Instant) { m.probation = &probation{startedAt: now} }

func (m *member) getProbationStep() int {
	if m.probation == nil {
		return math.MaxInt
	}
	return m.probation.step
}

// hasAllowance reports whether the member's probation allows it one more election.
func (m *member) hasAllowance() bool {
	return m.probation == nil || m.load < m.probation.allowance
}

// isFailing reports whether the member has yet to pass probation after a failure.
func (m *member) isFailing() bool { return m.probation != nil && m.history.failureCount > 0 }

func (m *member) getStepEnd() clock.Instant {
	backoff, duration := m.history.getBackoff(), stepDuration
	switch {
	case m.probation.step == 0:
		duration = backoff
	case m.probation.step == 1 && m.isFailing():
		duration = trialPerBackoff * backoff
	}
	return m.probation.startedAt.Add(duration)
}

// recordFailure does not lengthen a backoff that has kept the member from every election.
// So an instance whose fast crash loop was fixed soon gets its share. Processes with one
// label that end together count once.
func (m *member) recordFailure(now clock.Instant) {
	histories := m.set.histories
	history, isKnown := histories[m.instanceKey]
	if !isKnown || m.getProbationStep() > 0 && now.Sub(history.failedAt) >= history.getBackoff() {
		history.failureCount++
	}
	history.failedAt = now
	if isKnown || len(histories) < maxMembersPerSet {
		histories[m.instanceKey] = history
	}
	m.startProbation(now)
}

func (p *planningRound) advanceProbations() {
	maps.DeleteFunc(p.histories, func(_ instanceKey, history failureHistory) bool {
		return p.now.Sub(history.failedAt) > historyRetention
	})
	// Members that start a set together have no leader to displace.
	isColdStart := !p.hasPlan && !slices.ContainsFunc(p.elections, func(e *election) bool { return e.holder != nil })
	for _, m := range p.members {
		m.history = p.histories[m.instanceKey]
		switch {
		case m.probation == nil:
		case isColdStart && !m.isFailing():
			m.probation = nil
		case !m.isAvailable: // A late poll does not restart the step, or a distant member would never pass a long one.
		// The time to prepare does not count, nor that of a pause.
		case m.load-m.unreadyCount < min(m.load, m.probation.allowance), m.probation.step > 0 && !p.checkTimeout(p.pausedUntil):
			m.probation.startedAt = p.now
		case p.checkTimeout(m.getStepEnd()):
			if m.probation.step > 1 && m.hasAllowance() {
				m.probation = nil
			} else {
				m.probation = &probation{m.probation.step + 1, max(growthFactor*m.probation.allowance, 1), p.now}
				p.checkTimeout(m.getStepEnd())
			}
			p.requestFullBalancing()
		}
	}
}

func (s *set) recordElectionFailure(e *election, m *member, now clock.Instant) {
	if e.failures.count == 0 {
		m.recordFailure(now)
	}
	s.failureTotal++
	e.failures.count++
	e.failures.failedAt, s.needsPass = now, true
	e.avoidMember(m)
	s.markElection(e)
	if e.target == m {
		s.setTarget(e, nil, now)
	}
}

func (e *election) avoidMember(m *member) {
	hashes := append(slices.DeleteFunc(e.failures.avoidedHashes, func(hash uint64) bool { return hash == m.hash }), m.hash)
	e.failures.avoidedHashes, e.standbyVersion = hashes[max(len(hashes)-maxAvoidedMembers, 0):], 0
}

// getAvoidance is 0 for a member that has not failed e, and highest for the one that did so last.
func (e *election) getAvoidance(m *member) int {
	return 1 + slices.Index(e.failures.avoidedHashes, m.hash)
}

func (e *election) isFailingRepeatedly() bool { return e.failures.count > immediateRetryCount }

// checkRetryDue reports whether the backoff of e, if it has one, allows a new target.
func (p *planningRound) checkRetryDue(e *election) bool {
	return !e.isFailingRepeatedly() ||
		p.checkTimeout(e.failures.failedAt.Add(minRetryDelay<<min(e.failures.count-immediateRetryCount-1, maxRetryDoublings)))
}

func (p *planningRound) expireElectionHistory(e *election) {
	quietPeriod := p.now.Sub(max(e.termSeenAt, e.failures.failedAt))
	if e.isHeld && len(e.failures.avoidedHashes) > 0 && quietPeriod >= stableTerm {
		e.failures, e.standbyVersion = electionFailures{}, 0
		p.requestFullBalancing()
	}
	if e.isHeld && quietPeriod > historyRetention {
		e.moveCount = 0
	}
}
