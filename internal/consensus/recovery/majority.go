package recovery

// The other rules need every member, or a majority with markers. If a majority has had no
// leader for a while and neither applies, its members resume with an unproven history, once
// the missing members are attested as stopped. attestation.go and history.go make that safe.
// The conditions here only avoid its cost where waiting would do.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// MissingMemberTimeout is how long a majority waits for members whose return would prove the history.
	MissingMemberTimeout = 5 * time.Second
	// forgottenIncarnationMargin exceeds the numbers that only a missing member may remember.
	forgottenIncarnationMargin = 1 << 52
)

// stall is an interval in which a condition was true at every tick.
type stall struct{ since, until clock.Instant }

// measure returns the length of the interval. A gap above maxGap starts a new one: after a pause
// of the process, its replies are older than they seem.
func (s *stall) measure(isStalled bool, now clock.Instant, maxGap time.Duration) time.Duration {
	if !isStalled {
		*s = stall{}
		return 0
	}
	if s.since == 0 || now.Sub(s.until) > maxGap {
		s.since = now
	}
	s.until = now
	return now.Sub(s.since)
}

type timedReply struct {
	Reply
	receivedAt clock.Instant
}

func (m *Machine) knowsLeader(local Local, now clock.Instant) bool {
	return local.HasLeader || now < m.leaderExpiresAt
}

func (m *Machine) isLeaderless(local Local, now clock.Instant) bool {
	return m.knowsMembership(local) && !m.knowsLeader(local, now) && m.isOnLatestMachine(local, now)
}

// hasRecentMajority reports whether the voters with a recent reply that matches are a
// majority, together with this member if includesSelf is set.
func (m *Machine) hasRecentMajority(local Local, now clock.Instant, includesSelf bool, matches func(Reply) bool) bool {
	return m.getNewestMembership(local).HasMajority(func(node string) bool {
		if node == m.options.Node {
			return includesSelf
		}
		return m.hasRecentReply(node, now) && matches(m.lastReplies[node].Reply)
	})
}

// getMaxReplyAge allows for machines that are overloaded after a power failure.
func (m *Machine) getMaxReplyAge() time.Duration { return max(m.options.ElectionTimeout, time.Second) }

func (m *Machine) hasRecentReply(node string, now clock.Instant) bool {
	reply, hasReply := m.lastReplies[node]
	return hasReply && now.Sub(reply.receivedAt) <= m.getMaxReplyAge()
}

// canOthersElect reports whether a majority can vote without this member. One with an empty log cannot.
func (m *Machine) canOthersElect(local Local, now clock.Instant) bool {
	return m.hasRecentMajority(local, now, false, func(reply Reply) bool { return reply.Proof != ProofNone && reply.Last.Index > 0 })
}

// isStalled reports whether a leaderless majority needs this member, which cannot help it.
func (m *Machine) isStalled(local Local, now clock.Instant) bool {
	if !m.IsRecovering(local) || !m.isLeaderless(local, now) ||
		!m.hasRecentMajority(local, now, true, func(reply Reply) bool { return reply.IsLeaderless }) {
		return false
	}
	if !m.isActive {
		return !m.canOthersElect(local, now)
	}
	for _, member := range m.getNewestMembership(local).Members {
		if reply := m.lastReplies[member.Node]; !member.IsLearner && m.hasRecentReply(member.Node, now) && reply.Proof != ProofNone && m.MaySupport(local, reply.Last) {
			return false
		}
	}
	return !m.hasRecentMajority(local, now, false, func(reply Reply) bool { return reply.Proof == ProofCurrent })
}

func (m *Machine) getMissingMemberTimeout() time.Duration {
	return max(MissingMemberTimeout, 2*m.options.ElectionTimeout)
}

func (m *Machine) recoverByMajority(local Local, now clock.Instant) {
	isStalled := m.isStalled(local, now)
	lacksMember := isStalled && slices.ContainsFunc(m.getNewestMembership(local).Members, func(member Member) bool { return !m.isResponsive(member.Node, now) })
	absentTime := m.absence.measure(lacksMember, now, m.getMaxReplyAge()) // It includes the time before the attestation.
	stalledTime := m.stall.measure(isStalled && m.mayStartUnprovenHistory(local, now), now, m.getMaxReplyAge())
	if stalledTime == 0 {
		return
	}
	timeout := m.getMissingMemberTimeout()
	if m.hasRecentMajority(local, now, m.getProof(local) != ProofCurrent, func(reply Reply) bool { return reply.Proof != ProofCurrent }) {
		timeout = m.options.ElectionTimeout // The missing members could prove nothing.
	}
	if max(stalledTime, absentTime) >= timeout {
		m.activateWithoutMissingMembers(RuleMajority, local, now)
	}
}

// activateWithoutMissingMembers sets no vote floor: the log that reaches it may be gone.
func (m *Machine) activateWithoutMissingMembers(rule Rule, local Local, now clock.Instant) {
	m.beginIncarnation(m.getHighestTerm(local) + forgottenIncarnationMargin)
	m.activateUnproven(rule, local, raftlog.Position{}) // Guard MAJORITY_UNPROVEN
	m.sendQuery(now)
}
