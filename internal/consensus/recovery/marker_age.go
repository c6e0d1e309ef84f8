package recovery

// Release 0.5.0 recorded no expiry in its markers, so another history may have served since one was written.
// Only a voter whose own marker cannot have expired excludes that. A starting process of 0.5.0
// claims a proof at any age, so it counts only once it is seen to be active.

import "slices"

// IsMarkerAgeUnknown returns Marker.IsAgeUnknown.
func (m *Machine) IsMarkerAgeUnknown() bool { return m.marker.IsAgeUnknown }

// ObserveProvenSender records that an incarnation of node has sent a Raft message of a proven history.
func (m *Machine) ObserveProvenSender(node string, incarnation Incarnation) {
	m.provenSenders[node] = incarnation
}

// IsLogComplete reports whether the history is unproven only because a sole voter's marker had no expiry.
// The log then has every entry of its history, which may continue unless another has replaced it.
func (m *Machine) IsLogComplete() bool { return m.isLogComplete }

// IsSoleVoter reports whether this member alone is a majority of membership.
func (m *Machine) IsSoleVoter(membership Membership) bool {
	return membership.HasMajority(func(node string) bool { return node == m.options.Node })
}

func (m *Machine) hasUnexpiredPeer(local Local) bool {
	return slices.ContainsFunc(m.getNewestMembership(local).Members, func(member Member) bool {
		reply := m.round.replies[member.Node]
		checksExpiry := reply.JoinID != 0 // Release 0.5.0 sends no JoinID.
		isActive := reply.IsLeader || m.provenSenders[member.Node] == m.marker.Incarnations[member.Node]
		return !member.IsLearner && m.hasReplied(member.Node) && reply.Proof == ProofCurrent && (checksExpiry || isActive)
	})
}

// isAwaitingActivePeer is true only for a while: an active peer campaigns, and an inactive one gives up its proof.
func (m *Machine) isAwaitingActivePeer(local Local) bool {
	return m.marker.IsAgeUnknown && !m.IsSoleVoter(m.getNewestMembership(local)) && m.hasMarkerMajority(local)
}
