package recovery

import "github.com/cinderholt/meridian/internal/consensus/raftlog"

// campaign is the highest term in which a node has asked for a vote, and the start
// of that node that asked first. A candidate with an old disk can campaign twice in
// one term, and a delayed vote for its first campaign may have been forgotten too.
// So a vote names the start that it is for.
type campaign struct {
	term   raftlog.Term
	bootID uint64
	last   raftlog.Position
}

// MayCampaign reports whether the member's own log reaches its vote floor.
func (m *Machine) MayCampaign(local Local) bool { return !local.Last.IsBehind(m.marker.VoteFloor) }

// HasAppliedVoteFloor reports whether the member has applied every entry that an earlier process of its node has.
func (m *Machine) HasAppliedVoteFloor(local Local) bool {
	return !local.Applied.IsBehind(m.marker.VoteFloor) && local.Applied.Index >= m.marker.VoteFloor.Index
}

// LacksAcknowledgedEntries takes the term and commit index of a heartbeat. It reports that the leader
// presumes this member to have the entry at its vote floor, although its log ends in an earlier term.
func (m *Machine) LacksAcknowledgedEntries(last, commit raftlog.Position) bool {
	floor := m.marker.VoteFloor
	return last.Term < floor.Term && commit.Term == floor.Term && commit.Index >= floor.Index
}

// MaySupport reports whether the member may vote for a log that ends at candidate.
func (m *Machine) MaySupport(local Local, candidate raftlog.Position) bool {
	return !local.hasEmptyLog() && !candidate.IsBehind(m.marker.VoteFloor) // Guard VOTE_FLOOR
}

// RecordCampaign reports whether bootID is the start of node that asked first
// for a vote in its highest term.
func (m *Machine) RecordCampaign(node string, term raftlog.Term, bootID uint64, last raftlog.Position) bool {
	if term > m.campaigns[node].term {
		m.campaigns[node] = campaign{term, bootID, last}
	}
	return bootID == m.GetCandidateBootID(node)
}

// GetCandidateBootID returns the start that a vote for node is for.
func (m *Machine) GetCandidateBootID(node string) uint64 { return m.campaigns[node].bootID }

// CountBetterCandidates counts the voters that have recently replied with a longer
// log, or with an equal one and a lower ID. Members that start together campaign in
// that order, which avoids a split vote without a random delay.
func (m *Machine) CountBetterCandidates(local Local) (count int) {
	if m.hasStartedTimeline(local) {
		return 0 // It was winning an election.
	}
	for _, member := range local.Membership.Members {
		reply, hasReply := m.round.replies[member.Node]
		if !hasReply {
			reply = m.round.previousReplies[member.Node]
		}
		if !member.IsLearner && (local.Last.IsBehind(reply.Last) || local.Last == reply.Last && member.ID < local.MemberID) {
			count++
		}
	}
	return count
}
