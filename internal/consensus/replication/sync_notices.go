package replication

// A gateway can count the majority for an entry itself, and so learn of the commit one hop before the leader
// could tell it (spec/early.pml). The leader's early reply stands for the leader's sync, and a notice for a follower's.
//
// Invariant: the members that sent them under one quorum key are a majority of the voters, each has synced the entry in the term
// of its proposal, and none knew then of a later incarnation of another. A member that has lost the entry with
// its disk thus learns of it from the others as it recovers, even if the leader has lost it too.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

type noticeState struct {
	// quorum has no gateways. It is nil until a leader needs it.
	quorum *peerpb.SyncNoticeRequest
	// barrierIndex is the last entry that may have an early reply under an earlier key of the term.
	barrierIndex raftlog.Index
	// pending are the requests that a follower has not answered, all from term.
	pending []pendingNotice
	term    uint64
}

type pendingNotice struct {
	lastIndex uint64
	request   *peerpb.SyncNoticeRequest
}

// SyncQuorum says how a gateway may count the majority for the leader's entries up to SyncedIndex.
type SyncQuorum struct {
	Key           uint64
	SyncedIndex   uint64
	FollowerCount int
}

// GetSyncQuorum returns the zero value until the entries of earlier keys are committed.
func (m *Member) GetSyncQuorum() SyncQuorum {
	key := m.refreshQuorum().QuorumKey
	if m.node.Applied().Index < m.notices.barrierIndex || m.writer.durable.Term != m.node.HardState().Term {
		return SyncQuorum{}
	}
	return SyncQuorum{Key: key, SyncedIndex: uint64(m.writer.durable.Index), FollowerCount: len(m.voters) / 2} // Guard NOTICE_LEADER_SYNC
}

func (m *Member) refreshQuorum() *peerpb.SyncNoticeRequest {
	quorum := m.notices.quorum
	if quorum == nil || !m.isQuorumCurrent(quorum) { // Guard NOTICE_KEY
		quorum = &peerpb.SyncNoticeRequest{QuorumKey: m.environment.Random().Uint64() | 1, MembershipIndex: m.Membership().Index}
		for _, node := range m.voters {
			quorum.Incarnations = append(quorum.Incarnations, m.GetIncarnation(node))
		}
		if m.notices.quorum != nil {
			m.notices.barrierIndex = m.GetStatePosition().Index
		}
		m.notices.quorum = quorum
	}
	return quorum
}

// isQuorumCurrent reports whether this member has the membership of quorum, and knows of no later incarnation of a voter.
func (m *Member) isQuorumCurrent(quorum *peerpb.SyncNoticeRequest) bool {
	return quorum.MembershipIndex == m.Membership().Index &&
		slices.EqualFunc(m.voters, quorum.Incarnations, func(node string, number uint64) bool { return m.GetIncarnation(node) <= number })
}

// requestNotices completes an append for node, if this leader would count its acknowledgement.
func (m *Member) requestNotices(node string, message *peerpb.RaftMessage) {
	if !m.isLeader || m.options.EarlyApply == nil {
		return
	}
	var gateways []string
	for _, entry := range message.Entries {
		gateways = m.options.EarlyApply.AppendSyncObservers(gateways, entry.Index)
	}
	if len(gateways) == 0 {
		return
	}
	claim, hasClaim := m.findClaim(node)
	member := raftadapter.FindMember(m.Membership(), message.To)
	if member == nil || member.Learner || !hasClaim || !m.admitsMachine(node, claim.machineIDs) { // Guard NOTICE_VOTER
		return
	}
	quorum := m.refreshQuorum()
	message.SyncNoticeRequest = &peerpb.SyncNoticeRequest{
		QuorumKey: quorum.QuorumKey, MembershipIndex: quorum.MembershipIndex, Incarnations: quorum.Incarnations, Gateways: gateways,
	}
}

func (m *Member) recordNoticeRequest(message *peerpb.RaftMessage) {
	state := &m.notices
	if message.SyncNoticeRequest == nil {
		return
	}
	if message.Term != state.term || len(state.pending) > 0 && state.pending[0].request.QuorumKey != message.SyncNoticeRequest.QuorumKey {
		state.term, state.pending = message.Term, nil
	}
	state.pending = append(state.pending, pendingNotice{message.Index + uint64(len(message.Entries)), message.SyncNoticeRequest})
}

// sendNotices accompanies each response to an append. An acknowledgement leaves only after its sync.
func (m *Member) sendNotices(response *peerpb.RaftMessage) {
	state := &m.notices
	if len(state.pending) == 0 || response.Reject || response.Term != state.term { // Guard NOTICE_TERM
		return
	}
	quorum := state.pending[0].request
	var gateways []string
	state.pending = slices.DeleteFunc(state.pending, func(notice pendingNotice) bool {
		if notice.lastIndex <= response.Index {
			gateways = append(gateways, notice.request.Gateways...)
		}
		return notice.lastIndex <= response.Index
	})
	if !m.isQuorumCurrent(quorum) { // Guard NOTICE_INCARNATIONS
		return
	}
	slices.Sort(gateways)
	body := &peerpb.Envelope_SyncNotice{SyncNotice: &peerpb.LogProgress{QuorumKey: quorum.QuorumKey, Index: response.Index}}
	for _, gateway := range slices.Compact(gateways) {
		m.environment.Send(&peerpb.Envelope{To: gateway, ToRole: meridianv1.Role_ROLE_GATEWAY, Lane: peerpb.Lane_LANE_DATA, Body: body})
	}
}
