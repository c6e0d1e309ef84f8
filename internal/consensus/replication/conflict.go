package replication

// A group that is rolled back twice uses a timeline's number twice. A disk from the
// other use differs from the group's log at equal positions, so Raft cannot repair it.
// Its member moves the store aside, and rejoins as if its disk were empty.

import (
	"fmt"

	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// resolveTimelineConflict handles a reply from another use of an inactive member's
// timeline. A leader's reply is not enough, because a paused leader may have missed
// a rollback: a majority of its voters must have replied with the same timeline.
func (m *Member) resolveTimelineConflict(from string, reply *peerpb.RecoveryReply) {
	m.conflictingTimelineIDs[from] = reply.Timeline.GetId()
	hasMajority := decodeMembership(reply.Membership).HasMajority(func(node string) bool {
		return m.conflictingTimelineIDs[node] == reply.Timeline.GetId()
	})
	if !reply.IsLeader || !hasMajority || m.pendingDiskWorkCount > 0 || m.hasFailed {
		return
	}
	m.counters.diskRollbacks++
	m.environment.Logger().Error("moving a store from another restore of the group aside to recover from the other members", "leader", from)
	if err := m.replaceStore(); err != nil {
		m.fail(fmt.Errorf("replace the store %s: %w", m.options.Directory, err))
	}
}

// replaceStore leaves the state machine as it is until the leader's snapshot arrives.
func (m *Member) replaceStore() error {
	m.marker.recordRecovery(recovery.Marker{})
	m.node.Clear()
	m.marker.recordSync(m.node.HardState(), m.node.LastPosition(), 0)
	m.setMembership(m.Membership())
	m.writer, m.snapshots, m.sender, m.receiver = writerState{}, snapshotState{}, snapshotSender{}, snapshotReceiver{}
	clear(m.peers)
	clear(m.conflictingTimelineIDs)
	m.startRecovery(recovery.Marker{})

	if err := m.store.Close(); err != nil {
		return err
	}
	if err := storage.Quarantine(m.options.buildStoreOptions()); err != nil {
		return err
	}
	store, _, err := storage.Open(m.options.buildStoreOptions())
	if err == nil {
		m.store = store
	}
	return err
}
