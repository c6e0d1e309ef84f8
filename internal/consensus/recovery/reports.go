package recovery

// Each reply reports a committed entry and the membership at that entry. A member with an
// old disk learns from them whose replies it needs, and that its rejoin entry is committed.

import "github.com/cinderholt/meridian/internal/platform/clock"

func (m *Machine) recordReport(local Local, now clock.Instant, reply Reply) {
	if m.forgetErasedLog(local, now) {
		return
	}
	isNewer := m.reportedCommitted.Position.IsBehind(reply.Committed.Position)
	if m.reportedCommitted.Position.Term.Timeline() != reply.Committed.Position.Term.Timeline() && m.knowsLeader(local, now) {
		isNewer = reply.IsLeader // A higher timeline may be an abandoned one.
	}
	// A node without a log passes on what it has heard, possibly from an earlier initialization.
	correctsLineage := reply.Membership.Lineage != m.reportedMembership.Lineage && (reply.IsLeader || local.Membership.Lineage != 0 && reply.Membership.Lineage != 0)
	if isNewer || correctsLineage || m.hasReportExpired(local, now) {
		m.reportedCommitted, m.reportedMembership = reply.Committed, reply.Membership
	}
	if reply.Committed.Position == m.reportedCommitted.Position {
		m.reportedAt = now
	}
	if reply.IsLeader {
		m.leaderTerm = reply.Term
	}
}

// hasReportExpired is true of a removal of this member that no node reports any more.
// The group may have been restored to before it, and then needs this member.
func (m *Machine) hasReportExpired(local Local, now clock.Instant) bool {
	return m.FindSelf(local) == nil && now.Sub(m.reportedAt) > MissingMemberTimeout
}

func (m *Machine) isReportInOwnTimeline(local Local) bool {
	return m.reportedCommitted.Position.Term.Timeline() == max(local.Last.Term, m.marker.VoteFloor.Term).Timeline()
}

// isReportNewer reports whether reportedCommitted continues or replaces the member's own log.
func (m *Machine) isReportNewer(local Local) bool {
	reported, lineage := m.reportedCommitted.Position, local.Membership.Lineage
	switch {
	case lineage != 0 && lineage != m.reportedMembership.Lineage:
		return false
	case m.isReportInOwnTimeline(local):
		return local.Applied.IsBehind(reported)
	case m.isActive && local.HasLeader && local.Term.Timeline() != reported.Term.Timeline():
		return false // Such a member sends no query that could correct the report.
	default:
		isFromLeader := m.leaderTerm != 0 && m.leaderTerm.Timeline() == reported.Term.Timeline()
		return isFromLeader && !m.isActive || local.Applied.IsBehind(reported) && (isFromLeader || !m.isActive)
	}
}

func (m *Machine) usesReportedMembership(local Local) bool {
	// Indexes of different timelines are not comparable.
	isOtherTimeline := m.reportedCommitted.Position.Term.Timeline() != local.Applied.Term.Timeline()
	return (isOtherTimeline || m.reportedMembership.Index > local.Membership.Index) && m.isReportNewer(local)
}

func (m *Machine) getNewestMembership(local Local) Membership {
	if m.usesReportedMembership(local) {
		return m.reportedMembership
	}
	return local.Membership
}

// buildReport passes on nothing of another timeline, nor this member's removal. Either
// would outlive the last disk that has it.
func (m *Machine) buildReport(local Local) (Membership, CommittedEntry) {
	if !m.isReportInOwnTimeline(local) || !m.isReportNewer(local) || m.FindSelf(local) == nil {
		return local.Membership, CommittedEntry{local.Applied, local.Term}
	}
	membership := m.getNewestMembership(local)
	if !local.hasEmptyLog() {
		membership.Lineage = local.Membership.Lineage
	}
	return membership, m.reportedCommitted
}

// adoptCommitIndex lets a leaderless member apply a membership change that another
// node has applied. It could otherwise wait forever for the vote of a member that
// knows of its own removal.
func (m *Machine) adoptCommitIndex(local Local) {
	if !local.HasLeader && m.getNewestMembership(local).Index > local.Membership.Index && m.reportedCommitted.Position.Index > local.Commit {
		m.addAction(AdoptCommit{m.reportedCommitted})
	}
}
