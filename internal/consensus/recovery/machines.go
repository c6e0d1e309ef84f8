package recovery

// One machine runs one process of a node. So if a history counts each voter on only one machine, a majority
// of those machines can end it, whatever their disks contain. Package machines has the record that names them.
//
// Invariant: a member on another machine than its timeline's membership names gives no proof, and gets none.
// Such a member could otherwise help a history that has lost its majority to regain one.

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/machines"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Record is the group's record, as the other tier has confirmed it. It decides only whether an unproven history
// is worth starting. That history's leader checks the machines again before it has any effect.
type Record struct {
	Members *meridianv1.GroupMembers
	// MinLastIndex is the least length of a log for which the record is current.
	MinLastIndex raftlog.Index
}

func (r Record) identifies(node string, machineIDs []uint64) bool {
	return machines.Identifies(machines.Find(r.Members, node), machineIDs)
}

// GetMachineID returns the machine on which a leader of term counts node.
func (m Membership) GetMachineID(node string, term raftlog.Term) uint64 {
	member := m.findMember(func(member Member) bool { return member.Node == node && !member.IsLearner })
	if member == nil || m.MachinesTerm == 0 || m.MachinesTerm.Timeline() != term.Timeline() {
		return machines.Any
	}
	return member.MachineID
}

// AdmitsMachine reports whether a leader of term counts node on the machine that has machineIDs.
func (m Membership) AdmitsMachine(node string, machineIDs []uint64, term raftlog.Term) bool {
	return machines.Matches(m.GetMachineID(node, term), machineIDs)
}

// hasJoinedOn reports whether node was last named, or has last rejoined, on the machine that has machineIDs.
func (m Membership) hasJoinedOn(node string, machineIDs []uint64) bool {
	member := m.findMember(func(member Member) bool { return member.Node == node && !member.IsLearner })
	return member != nil && len(machineIDs) > 0 && member.MachineID == machineIDs[0] && machines.IsUnique(member.MachineID)
}

// hasJoinedWith also requires that node has kept the store with storeID, perhaps in a later state. A replacement
// machine that was given its predecessor's hardware ID starts with an empty disk, which still tells the two apart.
func (m Membership) hasJoinedWith(node string, machineIDs []uint64, storeID uint64) bool {
	hasStore := func(member Member) bool { return member.Node == node && member.StoreID == storeID }
	return storeID != 0 && m.hasJoinedOn(node, machineIDs) && m.findMember(hasStore) != nil // Guard SAME_STORE
}

func (l Local) getStoreID() uint64 {
	if self := l.Membership.findID(l.MemberID); self != nil {
		return cmp.Or(self.StoreID, self.getJoinID()) // A leader gives that ID to a store without one.
	}
	return 0
}

// isOnLatestMachine reports whether nothing shows that this member's node has moved to another machine. A store
// that merely lacks a rejoin on the same machine, as after a power failure during that rejoin, shows no move.
func (m *Machine) isOnLatestMachine(local Local, now clock.Instant) bool {
	// The original of one clone is a majority only if it is the sole voter.
	if local.MayBeClone && m.IsSoleVoter(m.getNewestMembership(local)) && !m.IsAttested(m.options.Node, now) { // Guard SOLE_CLONE
		return false
	}
	return m.IsStoreVerified(local, now) ||
		!local.HasOtherMachine && m.getNewestMembership(local).hasJoinedOn(m.options.Node, local.MachineIDs)
}

func (m *Machine) isOnOtherMachine(local Local, term raftlog.Term) bool {
	return !m.getNewestMembership(local).AdmitsMachine(m.options.Node, local.MachineIDs, term)
}

// leaveOtherMachine makes a member rejoin if it has entered its timeline before that named another machine for it.
// A membership before the vote floor may name the machine that this one has replaced.
func (m *Machine) leaveOtherMachine(local Local) {
	floor := m.marker.VoteFloor
	isCurrent := m.HasAppliedVoteFloor(local) || m.getNewestMembership(local).Index >= floor.Index ||
		local.Term.Timeline() != floor.Term.Timeline()
	if m.isActive && isCurrent && m.isOnOtherMachine(local, local.Term) {
		m.endIncarnation(Deactivate{IsOnOtherMachine: true})
	}
}

// hasRecordedMajority reports whether a leaderless majority of the record, with this member, answers from
// its machines, with stores that no other has replaced.
func (m *Machine) hasRecordedMajority(local Local, now clock.Instant) bool {
	record := local.Record
	if !record.identifies(m.options.Node, local.MachineIDs) || m.knowsLeader(local, now) || !m.isOnLatestMachine(local, now) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(record.Members.Nodes), func(node string) bool {
		reply := m.lastReplies[node]
		return !m.hasRecentReply(node, now) || !reply.IsLeaderless || !record.identifies(node, reply.MachineIDs) ||
			m.isReplyUnverified(local, node)
	})
	hasLongLog := local.Last.Index >= record.MinLastIndex ||
		slices.ContainsFunc(others, func(node string) bool { return m.lastReplies[node].Last.Index >= record.MinLastIndex })
	return hasLongLog && 2*(len(others)+1) > len(record.Members.Nodes)
}

// QueryMembers keeps the replies that HasAccountedForEveryNode reads recent, although the member has a leader.
func (m *Machine) QueryMembers(now clock.Instant) []Action {
	if m.isActive && now.Sub(m.round.lastQueryAt) >= m.options.QueryInterval {
		m.sendQuery(now)
	}
	return m.takeActions()
}
