package recovery

// A member defers to a newer membership that another node reports. After a restore, that membership
// may survive only on nodes that cannot elect a leader for it, and the member would wait forever.
// So if all of its voters answer and still elect nobody, the member resumes under its own
// membership. The history is then unproven, which is safe even if that membership is obsolete.

import (
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// abandonedTimeoutFactor lets the reported membership recover by a majority first.
const abandonedTimeoutFactor = 3

func (m *Machine) isReportAbandoned(local Local, now clock.Instant) bool {
	if !m.IsRecovering(local) || m.knowsLeader(local, now) || !m.usesReportedMembership(local) ||
		local.Last.Index <= FoundingIndex || local.Membership.findID(local.MemberID) == nil || !m.mayStartUnprovenHistory(local, now) {
		return false
	}
	isUnresponsive := func(node string) bool { return !m.isResponsive(node, now) }
	return local.Membership.HasMajority(func(node string) bool { return !isUnresponsive(node) }) &&
		!slices.ContainsFunc(m.reportedMembership.Members, func(member Member) bool { return !member.IsLearner && isUnresponsive(member.Node) })
}

func (m *Machine) recoverFromAbandonedReport(local Local, now clock.Instant) {
	if m.abandonment.measure(m.isReportAbandoned(local, now), now, m.getMaxReplyAge()) >= abandonedTimeoutFactor*m.getMissingMemberTimeout() {
		m.activateWithoutMissingMembers(RuleAbandonedReport, local, now)
	}
}

// ObserveOtherInitialization handles a reply from an initialization of the group that takes precedence over this
// member's. It discards the store once such replies have outlasted a deposed leader, while this member had none.
func (m *Machine) ObserveOtherInitialization(local Local, now clock.Instant) []Action {
	if m.lineageConflict.measure(!m.knowsLeader(local, now), now, m.getMaxReplyAge()) >= m.getMissingMemberTimeout() {
		m.addAction(DiscardStore{})
	}
	return m.takeActions()
}

// YieldTo must be called at each tick while this member's membership is known to be obsolete. The member then
// recovers again if one of nodes leads another timeline. Two disjoint majorities would otherwise never meet.
func (m *Machine) YieldTo(nodes []string, now clock.Instant) []Action {
	m.preferredLeaders, m.yieldsUntil = nodes, now.Add(m.getMaxReplyAge())
	return m.QueryMembers(now)
}

func (m *Machine) yieldToLeader(local Local, now clock.Instant, leader string, term raftlog.Term) {
	if now < m.yieldsUntil && slices.Contains(m.preferredLeaders, leader) && term.Timeline() != local.Term.Timeline() {
		m.endIncarnation(Deactivate{})
	}
}

// expireYieldedReport returns a member that has yielded to its own membership once no node reports the other one.
// recordReport does that only on a reply, and a sole voter may get none.
func (m *Machine) expireYieldedReport(local Local, now clock.Instant) {
	if now < m.yieldsUntil && m.usesReportedMembership(local) && m.hasReportExpired(local, now) {
		m.reportedCommitted, m.reportedMembership = CommittedEntry{local.Applied, local.Term}, local.Membership
	}
}
