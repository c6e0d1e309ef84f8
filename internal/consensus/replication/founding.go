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

// checkFoundingHash reports whether the node called from, which sent reply, can be in this member's group.
// A store gives way to another initialization that has replaced it, and ignores an earlier log that has no leader.
// Only a new store stops its server, because then the operator has just run init with the wrong files.
func (m *Member) checkFoundingHash(from string, reply *peerpb.RecoveryReply) bool {
	own, other := m.Membership().FoundingHash, reply.Membership.GetFoundingHash()
	if own == other || own == 0 || other == 0 {
		return true
	}
	isNew, isReplica := m.node.LastPosition().Index == foundingIndex, m.options.Role == meridianv1.Role_ROLE_REPLICA
	switch {
	case reply.IsLeader && isReplica, !isNew && m.isReplacedByLeader(reply):
		m.observeOtherInitialization()
	case !isNew, !reply.IsLeader && reply.Membership.GetLineage() != 0: // One store has run, so these are no fellow founders.
		m.reportOtherInitialization(from)
		if isReplica && !isNew && reply.LastIndex == uint64(foundingIndex) {
			m.observeOtherFounder(from)
		}
	case m.options.IsFoundingFinal != nil && !m.options.IsFoundingFinal():
		m.observeOtherInitialization()
	default:
		m.fail(fmt.Errorf("this node and %s were initialized from different configuration or backup files, or with other flags; "+
			"to join a running group, remove %s and start without init; to found one, initialize every member again in the same way",
			from, m.options.Directory))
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
			"if the group stays leaderless, follow the advice of `meridian status`", "other_node", from)
	}
}

// observeOtherFounder gives up a log once most of its voters, or of the configured nodes, have been initialized again.
// A restore may have replaced voters in the file, so the log's own membership need not show that.
func (m *Member) observeOtherFounder(from string) {
	m.conflicts.foundingAt[from] = m.environment.Now()
	configured := m.listConfiguredNodes()
	otherCount := len(slices.DeleteFunc(slices.Clone(configured), m.isOtherFounder))
	if m.recoveryMembership.HasMajority(m.isOtherFounder) || 2*otherCount < len(configured) {
		m.observeOtherInitialization()
	}
}

func (m *Member) isOtherFounder(node string) bool {
	foundingAt := m.conflicts.foundingAt[node]
	return foundingAt != 0 && m.environment.Now().Sub(foundingAt) <= recovery.MissingMemberTimeout
}

// HasLostMajority reports whether this member has a log and no leader, and the voters that may still have that log are no majority.
func (m *Member) HasLostMajority() bool {
	return m.Leader() == "" && m.node.LastPosition().Index > foundingIndex && !m.recoveryMembership.HasMajority(func(node string) bool {
		return !m.isOtherFounder(node) && !m.recovery.HasEmptyLog(node, m.environment.Now())
	})
}

// isOtherLineage reports whether a node's log is from another initialization. Such logs
// differ at equal positions.
func (m *Member) isOtherLineage(lineage uint64) bool {
	own := m.Membership().Lineage
	return own != lineage && own != 0 && lineage != 0
}

// checkLineage reports whether reply is from this member's own group. It gives way as checkFoundingHash does.
func (m *Member) checkLineage(from string, reply *peerpb.RecoveryReply) bool {
	isOther := m.isOtherLineage(reply.Membership.GetLineage())
	switch {
	case !isOther:
	case reply.IsLeader && m.options.Role == meridianv1.Role_ROLE_REPLICA, m.isReplacedByLeader(reply):
		m.observeOtherInitialization()
	default:
		m.reportOtherInitialization(from)
	}
	return !isOther
}

// observeOtherInitialization moves the store aside, and keeps its files, once the conflict has lasted without a leader.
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
