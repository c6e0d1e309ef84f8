package recovery

// An unproven history replaces the earlier ones, so none of those may still have a majority.
// A node that does not answer may be part of one, and so may another machine with the name
// of a node that does answer. Only an operator can exclude that. spec/duplicates.pml is the model.
//
// Invariant: an unproven history starts only while each node in the membership or in the
// configuration file answers from a verified store, or is attested as stopped. The only exception
// is a majority of the recorded machines (machines.go).

import (
	"cmp"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// AttestationLifetime is within the minute that an attestation covers, even with a ticket's lifetime and clock drift.
const AttestationLifetime = 40 * time.Second

// AttestStopped records that no process of nodes runs, now or in the next minute, apart from
// those that answer. That outlasts their markers, so they cannot resume an earlier history.
func (m *Machine) AttestStopped(nodes []string, now clock.Instant) {
	for _, node := range nodes {
		m.attestedUntil[node] = now.Add(AttestationLifetime)
	}
}

// IsAttested reports whether an attestation covers node.
func (m *Machine) IsAttested(node string, now clock.Instant) bool {
	return now < m.attestedUntil[node]
}

// IsStoreVerified reports whether this member's store shows that no other machine runs under its name.
func (m *Machine) IsStoreVerified(local Local, now clock.Instant) bool {
	return !local.IsStoreForeign || m.IsOnlyProcess(local, now)
}

// IsOnlyProcess reports whether no other process runs under this member's name, whatever its hardware ID shows.
func (m *Machine) IsOnlyProcess(local Local, now clock.Instant) bool {
	// A store that init has just created is the node's first if the group is new, or its leader knows of no other.
	isFounder := local.Last.Index == FoundingIndex && (m.reportedCommitted.Position.Index <= FoundingIndex || m.leaderTerm != 0 && !m.hasPredecessor)
	return isFounder || m.IsAttested(m.options.Node, now)
}

// getJoinID identifies the member's last JoinRequest that the group has committed.
func (m Member) getJoinID() uint64 { return cmp.Or(m.RejoinRequestID, m.ID) }

func (l Local) getJoinID() uint64 {
	if self := l.Membership.findID(l.MemberID); self != nil {
		return self.getJoinID()
	}
	return 0
}

// isStoreReplaced reports whether node has joined the group again since the state of the store that has joinID.
func (m *Machine) isStoreReplaced(local Local, node string, joinID uint64) bool {
	membership := m.getNewestMembership(local)
	return joinID != 0 && membership.hasNode(node) &&
		membership.findMember(func(member Member) bool { return member.getJoinID() == joinID }) == nil // Guard REPLACED_STORE
}

// markReplacedStoreForeign must precede this member's own rejoin, whose entry overwrites the evidence.
func (m *Machine) markReplacedStoreForeign(local *Local) {
	hasOtherMachine := local.HasOtherMachine ||
		!m.getNewestMembership(*local).hasJoinedWith(m.options.Node, local.MachineIDs, local.getStoreID())
	isRecorded := local.IsStoreForeign && local.HasOtherMachine == hasOtherMachine
	if !m.hasMarker && !isRecorded && m.isStoreReplaced(*local, m.options.Node, local.getJoinID()) &&
		(m.joinRequestID == 0 || m.isStoreReplaced(*local, m.options.Node, m.joinRequestID)) {
		local.IsStoreForeign, local.HasOtherMachine = true, hasOtherMachine
		m.addAction(MarkStoreForeign{hasOtherMachine})
	}
}

// listUnattestedNodes returns the sorted nodes of the membership and the configuration file that match.
func (m *Machine) listUnattestedNodes(local Local, now clock.Instant, matches func(node string) bool) []string {
	nodes := slices.Clone(m.options.ListConfiguredNodes())
	for _, member := range m.getNewestMembership(local).Members {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node string) bool { return m.IsAttested(node, now) || !matches(node) })
}

// ListAwaitedNodes returns the nodes that neither answer nor are attested.
func (m *Machine) ListAwaitedNodes(local Local, now clock.Instant) []string {
	return m.listUnattestedNodes(local, now, func(node string) bool { return !m.isResponsive(node, now) })
}

// ListUnverifiedNodes returns the members that answer from a copied or replaced store, and are not attested.
func (m *Machine) ListUnverifiedNodes(local Local, now clock.Instant) []string {
	return m.listUnattestedNodes(local, now, func(node string) bool {
		if node == m.options.Node {
			return !m.isOnLatestMachine(local, now)
		}
		return m.hasRecentReply(node, now) && m.getNewestMembership(local).hasNode(node) && m.isReplyUnverified(local, node)
	})
}

// isReplyUnverified reports whether another store or machine may have replaced that of the last reply of node.
func (m *Machine) isReplyUnverified(local Local, node string) bool {
	reply := m.lastReplies[node]
	return reply.IsStoreUnverified || m.isStoreReplaced(local, node, reply.JoinID) &&
		!m.getNewestMembership(local).hasJoinedWith(node, reply.MachineIDs, reply.StoreID)
}

func (m *Machine) isResponsive(node string, now clock.Instant) bool {
	return node == m.options.Node || m.hasRecentReply(node, now)
}

// hasConfiguredMajority holds even against an attestation. The membership on a
// restored disk may be obsolete, and the unresponsive nodes may have the current one.
func (m *Machine) hasConfiguredMajority(now clock.Instant) bool {
	configured := m.options.ListConfiguredNodes()
	unresponsive := slices.DeleteFunc(slices.Clone(configured), func(node string) bool { return m.isResponsive(node, now) })
	return 2*len(unresponsive) < len(configured)
}

func (m *Machine) mayStartUnprovenHistory(local Local, now clock.Instant) bool {
	return m.isEveryNodeAccountedFor(local, now) || m.MayStartByMachines(local, now)
}

// MayStartByMachines reports whether the member needs neither the missing nodes nor an attestation.
func (m *Machine) MayStartByMachines(local Local, now clock.Instant) bool {
	return m.hasRecordedMajority(local, now) && m.hasConfiguredMajority(now)
}

// HasAccountedForEveryNode reports whether each known node answers from a verified store or is attested, or
// whether that was so before the last election. A new history then needs no evidence of machines.
func (m *Machine) HasAccountedForEveryNode(local Local, now clock.Instant) bool {
	return now < m.accountedUntil || m.isEveryNodeAccountedFor(local, now)
}

func (m *Machine) observeAccountedNodes(local Local, now clock.Instant) {
	if !m.knowsLeader(local, now) && m.isEveryNodeAccountedFor(local, now) {
		m.accountedUntil = now.Add(m.getMissingMemberTimeout())
	}
}

func (m *Machine) isEveryNodeAccountedFor(local Local, now clock.Instant) bool {
	return m.hasConfiguredMajority(now) &&
		len(m.ListAwaitedNodes(local, now)) == 0 && // Guard AWAIT_EVERY_NODE
		len(m.ListUnverifiedNodes(local, now)) == 0 // Guard VERIFIED_STORES
}
