package recovery

// If the members that cannot prove their disks current form a majority, an entry
// that only they had may be lost, and nothing in the group can tell. The group then
// resumes with an unproven history, until a leader's state machine has committed an
// entry that makes such a loss harmless.
//
//   - A member that recovers in that situation is unproven, and starts a new timeline.
//     That deposes every leader from before, which may have missed the lost entries.
//   - Each majority has an unproven member, whose vote makes its candidate unproven.
//   - A follower takes over its leader's state. An unproven leader's entry can lift a
//     log above a vote floor without the entries that the floor stood for.
//   - The marker keeps the state through restarts. A member that loses its marker
//     counts as one that cannot prove its disk, and so does an unproven one.
//   - A proof does not cover a log of a later timeline. That log may be from before a
//     restore that its member missed, and then lacks what the group has committed since.

import "github.com/cinderholt/meridian/internal/consensus/raftlog"

// maxTimelineOffset leaves about half of the terms of a timeline for its elections.
const maxTimelineOffset = 1 << 29

// IsHistoryProven is false while the member is inactive.
func (m *Machine) IsHistoryProven() bool { return m.isActive && !m.marker.IsHistoryUnproven }

// ObserveUnprovenVote must be called before a candidate counts the vote of an unproven member.
func (m *Machine) ObserveUnprovenVote() []Action {
	m.setHistoryUnproven(true) // Guard UNPROVEN_VOTE
	return m.takeActions()
}

// CheckCampaignTimeline must be called before a candidate counts any vote. A candidate
// without an entry of its term's timeline may have that term from a member that missed
// a restore. It starts another timeline, so that the two logs are compared. It does so
// once for each unproven history, or the members could start timelines forever.
func (m *Machine) CheckCampaignTimeline(local Local) []Action {
	if !m.hasStartedTimeline && local.Term.Timeline() > local.Last.Term.Timeline() {
		m.activateUnproven(RuleUnknownTimeline, local, m.marker.VoteFloor)
	}
	return m.takeActions()
}

// ObserveLeader records the state of the leader of term, which may be this member.
// term must not precede the member's own.
func (m *Machine) ObserveLeader(term raftlog.Term, isProven bool) []Action {
	if isProven {
		m.provenTerm, m.hasStartedTimeline = term, false
	}
	// A leader's earlier message may arrive after one that it sent once it was proven.
	m.setHistoryUnproven(term != m.provenTerm) // Guard UNPROVEN_FOLLOWER
	return m.takeActions()
}

func (m *Machine) setHistoryUnproven(isUnproven bool) {
	if m.marker.IsHistoryUnproven != isUnproven {
		m.marker.IsHistoryUnproven = isUnproven
		m.saveMarker()
	}
}

// activateUnproven starts the timeline after those of the member and of the replies.
func (m *Machine) activateUnproven(rule Rule, local Local, floor raftlog.Position) {
	m.marker.IsHistoryUnproven, m.hasStartedTimeline = true, true
	m.activate(rule, local.MemberID, m.drawNextTimelineTerm(local), floor)
}

// drawNextTimelineTerm returns a random term, because a restored group may have used
// the next timeline before, and Raft takes entries with equal positions to be equal.
func (m *Machine) drawNextTimelineTerm(local Local) raftlog.Term {
	term, _ := m.summarizeReplies()
	offset := raftlog.Term(m.options.Random.Uint64N(maxTimelineOffset))
	return max(term, local.Term).GetNextTimelineStart() + offset // Guard UNPROVEN_TERM
}

func (m *Machine) getProof(local Local) Proof {
	switch {
	case !m.hasMarker:
		return ProofNone
	case m.marker.IsHistoryUnproven || !m.MayCampaign(local): // Guard UNPROVEN_FLOOR
		return ProofIncarnations
	default:
		return ProofCurrent
	}
}

// isAheadOfTimeline reports whether the disk is from a timeline after that of groupTerm.
// The group has then been restored to before this disk, whose higher terms would win an
// election without the entries that were committed since.
func (l Local) isAheadOfTimeline(groupTerm raftlog.Term) bool {
	return l.Term.Timeline() > groupTerm.Timeline()
}

func isLaterTimeline(position, other raftlog.Position) bool {
	return position.Term.Timeline() > other.Term.Timeline()
}

// IsVoteProven reports whether this member's vote shows that the log of the candidate
// called node has every entry that this member has helped to commit.
func (m *Machine) IsVoteProven(local Local, node string) bool {
	candidate := m.campaigns[node].last
	return m.IsHistoryProven() && (!isLaterTimeline(candidate, local.Last) || !isLaterTimeline(candidate, m.marker.VoteFloor))
}

// lacksProof reports whether the replies of a complete round, whose highest position
// is floor, may omit a committed entry. Logs without any entry count as a new group:
// its state machine must tell such a log from an earlier one in any case.
func (m *Machine) lacksProof(local Local, floor raftlog.Position) bool {
	if term, _ := m.summarizeReplies(); local.isAheadOfTimeline(term) {
		return true
	}
	return max(floor.Index, local.Last.Index) > FoundingIndex && m.getNewestMembership(local).HasMajority(func(node string) bool {
		proof, last := m.round.replies[node].Proof, m.round.replies[node].Last
		if node == m.options.Node {
			proof, last = m.getProof(local), local.Last
		}
		if isLaterTimeline(floor, last) {
			return true
		}
		return proof != ProofCurrent && proof != ProofUnknown // Guard UNPROVEN_MAJORITY
	})
}
