package recovery

// A member that cannot hear from every other one, or whose disk is empty, asks
// the leader to commit a rejoin entry: a membership that names a random request
// ID. The entry is created after the member's start, and the member is inactive
// until it is committed, so a majority Q has it that does not include the member.
// Let T be the term of that commit, which may follow the entry's own.
//
//   - A vote that the member cast before its start, in a term after T, went to a
//     candidate without the entry. That candidate also needs a vote from Q, whose
//     members had the entry before they left T, and therefore reject.
//   - So no term after T had a leader before the start, and the member acknowledged
//     only entries up to term T. Each of them either precedes the rejoin entry, and
//     is on Q, or can never commit.
//   - A leader of a term before T could still add the member's acknowledgement to
//     one that a member of Q gave earlier. Adopting T rejects that leader.
//
// So the member adopts T without a vote, and the rejoin entry as its vote floor.
// The floor keeps an old disk from forming a quorum of an earlier membership.

import (
	"math"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const (
	// A request ID may become a member ID. The range excludes the IDs of founding
	// members, and the reserved ID.
	minJoinRequestID = 1 << 32
	maxJoinRequestID = math.MaxInt64 - 1
	// rejoinDelay is how long a starting member waits for every answer, beyond
	// one election timeout, before it asks for a rejoin entry.
	rejoinDelay = time.Second
)

func (m *Machine) needsRejoin(local Local, now clock.Instant) bool {
	if m.isActive {
		return m.FindSelf(local) == nil
	}
	hasTimedOut := now.Sub(m.round.firstQueryAt) > m.options.ElectionTimeout+rejoinDelay
	return m.IsJoining(local) || hasTimedOut ||
		!m.hasMarker && (!m.IsStoreVerified(local, now) || m.isOnOtherMachine(local, m.leaderTerm))
}

// requestRejoin first makes sure that the leader knows this incarnation, which it
// passes on with the rejoin entry. A leader knows every incarnation that was active.
func (m *Machine) requestRejoin(local Local, now clock.Instant, leader string, term raftlog.Term) {
	if m.marker.Incarnation == 0 {
		m.beginIncarnation(term)
		m.sendQuery(now)
	}
	if !m.hasReplied(leader) {
		return
	}
	if m.joinRequestID == 0 {
		m.joinRequestID = minJoinRequestID + m.options.Random.Uint64N(maxJoinRequestID-minJoinRequestID)
	}
	request := JoinRequest{m.joinRequestID, m.getNewestMembership(local).Index, m.marker.Incarnation, local.MachineIDs, 0}
	if !local.HasOtherMachine {
		request.StoreID = local.getStoreID()
	}
	m.addAction(SendJoinRequest{leader, request})
}

// completeRejoin acts, and reports true, once some member has applied the
// outstanding request. It keeps the log: any valid log is valid for a lagging member.
func (m *Machine) completeRejoin(local Local) bool {
	membership := m.getNewestMembership(local)
	self := membership.findMember(func(member Member) bool {
		return member.ID == m.joinRequestID || member.RejoinRequestID == m.joinRequestID
	})
	if m.joinRequestID == 0 || self == nil {
		return false
	}
	// A reply's committed entry is no older than its membership.
	commitTerm := max(self.RejoinTerm, m.reportedCommitted.CommitTerm)
	// This rule assumes nothing of the disk, so the member may forget a timeline that the group did not follow.
	if local.Last.Term.Timeline() > commitTerm.Timeline() {
		m.addAction(DiscardStore{})
		return true
	}
	if local.isAheadOfTimeline(commitTerm) {
		m.marker.AdoptedTerm = 0
		m.addAction(LowerTerm{commitTerm})
	}
	// The leader that created the entry may have missed what the group lost afterwards.
	m.marker.IsHistoryUnproven = self.RejoinTerm != 0 && commitTerm.Timeline() != self.RejoinTerm.Timeline()
	// A committed entry reaches this floor, so it cannot block an election.
	m.activate(RuleRejoin, self.ID, commitTerm, raftlog.Position{Term: self.RejoinTerm, Index: membership.Index})
	return true
}

// CancelRejoin must be called when an active member's term changes. It may then
// acknowledge entries again, and must not rely on a rejoin entry that it may have
// helped to commit.
func (m *Machine) CancelRejoin() { m.joinRequestID = 0 }
