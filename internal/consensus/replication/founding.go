package replication

import (
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Raft assumes that equal log positions hold equal states. Each founder builds
// the state at foundingIndex from its own configuration file, so members compare
// a hash of it before they take part in Raft.

const (
	foundingIndex          = recovery.FoundingIndex
	conflictReportInterval = time.Minute
)

// computeFoundingHash never returns 0, which stands for an empty disk.
func computeFoundingHash(founders *peerpb.Membership, state []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(append(encodeSnapshotHeader(founders), state...))
	return hash.Sum64() | 1
}

// checkFoundingHash reports whether the node called from, which sent reply,
// can be in this member's group. If not, a replica joins the other group once that has a leader.
// Otherwise a member that has no entry yet stops, or founds the group again. A voter with entries stops once the other group has replaced its own.
func (m *Member) checkFoundingHash(from string, reply *peerpb.RecoveryReply) bool {
	own, other := m.Membership().FoundingHash, reply.Membership.GetFoundingHash()
	if own == other || own == 0 || other == 0 {
		return true
	}
	switch isReplica := m.options.Role == meridianv1.Role_ROLE_REPLICA; {
	case isReplica && reply.IsLeader:
		m.observeOtherInitialization()
	case isReplica && reply.Membership.GetLineage() != 0: // That store has run, so it is not that of a fellow founder.
		m.reportOtherInitialization(from)
	case m.node.LastPosition().Index != foundingIndex && !m.isReplacedByLeader(reply):
		m.reportOtherInitialization(from)
		if isReplica && reply.LastIndex == uint64(foundingIndex) {
			m.observeOtherFounder(from)
		}
	case m.options.IsFoundingFinal != nil && !m.options.IsFoundingFinal():
		m.observeOtherInitialization()
	default:
		restoreAdvice := ""
		if !reply.IsLeader && reply.Membership.GetLineage() != 0 {
			restoreAdvice = fmt.Sprintf("; if only %s has missed a restore, stop it and repeat the restore there", from)
		}
		m.fail(fmt.Errorf("this node and %s were initialized from different configuration or backup files; "+
			"to join a running group, remove %s and start without init; to found one, initialize every member again from the same files%s",
			from, m.options.Directory, restoreAdvice))
	}
	return false
}

// isReplacedByLeader reports whether reply is from the leader of a group that has this node, or most of its voters.
// Any other leader may be one node that was initialized by mistake.
func (m *Member) isReplacedByLeader(reply *peerpb.RecoveryReply) bool {
	isMember := func(node string) bool {
		return slices.ContainsFunc(reply.Membership.GetMembers(), func(member *peerpb.Member) bool { return member.Node == node })
	}
	return reply.IsLeader && (isMember(m.environment.Node().Name) || m.recoveryMembership.HasMajority(isMember))
}

// foundingConflicts has, by node, the last evidence of a store from another initialization.
type foundingConflicts struct{ reportedAt, foundingAt map[string]clock.Instant }

func (m *Member) reportOtherInitialization(from string) {
	if now := m.environment.Now(); m.conflicts.reportedAt[from] == 0 || now.Sub(m.conflicts.reportedAt[from]) >= conflictReportInterval {
		m.conflicts.reportedAt[from] = now
		m.environment.Logger().Warn("another node's store is from a different initialization, so its replies do not count; "+
			"if the group stays leaderless, stop the node that has missed a restore, and repeat the restore there", "other_node", from)
	}
}

// observeOtherFounder gives up a log whose voters have mostly been initialized again. It can elect no leader, and they await this node.
func (m *Member) observeOtherFounder(from string) {
	now := m.environment.Now()
	m.conflicts.foundingAt[from] = now
	isFounding := func(node string) bool {
		return m.conflicts.foundingAt[node] != 0 && now.Sub(m.conflicts.foundingAt[node]) <= recovery.MissingMemberTimeout
	}
	if m.recoveryMembership.HasMajority(isFounding) {
		m.observeOtherInitialization()
	}
}

// isOtherLineage reports whether a node's log is from another initialization. Such logs
// differ at equal positions.
func (m *Member) isOtherLineage(lineage uint64) bool {
	own := m.Membership().Lineage
	return own != lineage && own != 0 && lineage != 0
}

// checkLineage reports whether reply is from this member's own group. If the other group has a leader, a replica joins
// it. A voter whose group it has replaced stops instead, because its store may have the only copy of the directory.
func (m *Member) checkLineage(from string, reply *peerpb.RecoveryReply) bool {
	isOther := m.isOtherLineage(reply.Membership.GetLineage())
	switch {
	case !isOther:
	case reply.IsLeader && m.options.Role == meridianv1.Role_ROLE_REPLICA:
		m.observeOtherInitialization()
	case !m.isReplacedByLeader(reply):
		m.reportOtherInitialization(from)
	default:
		m.fail(fmt.Errorf("this node and the leader, %s, are from different initializations of the group; remove %s and start without init",
			from, m.options.Directory))
	}
	return !isOther
}

func (m *Member) observeOtherInitialization() {
	if m.options.IsStoreNeeded == nil || !m.options.IsStoreNeeded() {
		m.performActions(m.recovery.ObserveOtherInitialization(m.describeLocal(), m.environment.Now()))
	}
}

// proposeLineage lets a leader name a log that has no name yet.
func (m *Member) proposeLineage() {
	if m.Membership().Lineage == 0 {
		membership := m.Membership().CloneVT()
		membership.Lineage = m.environment.Random().Uint64() | 1
		m.proposeMembershipChange(raftadapter.ChangeMetadata, 0, membership)
	}
}
