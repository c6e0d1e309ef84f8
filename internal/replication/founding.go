package replication

import (
	"fmt"
	"hash/fnv"

	"github.com/cinderholt/meridian/internal/peerpb"
)

// Raft assumes that equal log positions hold equal states. Each founder builds
// the state at foundingIndex from its own configuration file, so members compare
// a hash of it before they take part in Raft.

// foundingIndex is the log index of a group's first snapshot.
const foundingIndex = 1

// computeFoundingHash never returns 0, which stands for an empty disk.
func computeFoundingHash(founders *peerpb.Membership, state []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(append(encodeSnapshotHeader(founders), state...))
	return hash.Sum64() | 1
}

// checkFoundingHash reports whether the node called from, which has membership,
// can be in this member's group. If not, a member that has no entry yet stops.
func (m *Member) checkFoundingHash(from string, membership *peerpb.Membership) bool {
	own, other := m.Membership().FoundingHash, membership.GetFoundingHash()
	if own == other || own == 0 || other == 0 {
		return true
	}
	if m.node.LastPosition().Index == foundingIndex {
		m.fail(fmt.Errorf("this node and %s were initialized from different configuration or backup files; "+
			"to join a running group, remove %s and start without init; to found one, initialize every member again from the same files",
			from, m.options.Directory))
	}
	return false
}
