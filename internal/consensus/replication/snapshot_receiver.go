package replication

// A member holds Raft's snapshot message back while it requests the snapshot's chunks,
// one at a time. It writes each to a temporary file and decodes it in the background,
// while the next is in transit. After the last chunk it gives Raft the message, which
// to Raft was merely delayed. If Raft accepts it, the decoded state replaces the
// current one, and the next disk write renames the file.

import (
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/invariant"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

type snapshotReceiver struct {
	// incoming is nil unless a snapshot is arriving or being installed.
	incoming *incomingSnapshot
	// isStoring may be set for a snapshot that incoming has replaced.
	isStoring bool
}

type incomingSnapshot struct {
	*stagedSnapshot
	from    string
	message *peerpb.RaftMessage
	// request identifies the next chunk to arrive, and unstored is the last that did.
	request, unstored *peerpb.SnapshotChunk
	// retryAt is 0 unless request is outstanding.
	retryAt, deadline     clock.Instant
	isStepped, isRestored bool
}

func (m *Member) startIncomingSnapshot(from string, message *peerpb.RaftMessage) {
	snapshot := message.Snapshot
	if current := m.receiver.incoming; current != nil && (current.isStepped || message.Term < current.message.Term ||
		message.Term == current.message.Term && snapshot.Index <= current.message.Snapshot.Index) {
		return
	}
	chunk := snapshot.FirstChunk
	if chunk == nil {
		chunk = storage.NewWholeChunk(snapshot.Data)
	}
	m.receiver.incoming = &incomingSnapshot{
		stagedSnapshot: m.stageSnapshot(raftlog.NewPosition(snapshot.Term, snapshot.Index)), from: from, message: message, request: chunk,
	}
	m.receiveChunk(chunk)
}

func (m *Member) receiveChunk(chunk *peerpb.SnapshotChunk) {
	incoming := m.receiver.incoming
	if incoming == nil || incoming.unstored != nil {
		return
	}
	if expected := incoming.request; chunk.TotalSize == expected.TotalSize && chunk.Checksum == expected.Checksum && chunk.Offset == expected.Offset {
		incoming.unstored, incoming.retryAt = chunk, 0
		incoming.request = &peerpb.SnapshotChunk{TotalSize: chunk.TotalSize, Checksum: chunk.Checksum, Offset: getChunkEnd(chunk)}
		m.storeChunk()
	}
}

func (m *Member) storeChunk() {
	incoming := m.receiver.incoming
	if m.receiver.isStoring || incoming == nil || incoming.unstored == nil {
		return
	}
	chunk := incoming.unstored
	m.receiver.isStoring, incoming.unstored = true, nil
	isLast := getChunkEnd(chunk) == chunk.TotalSize
	if !isLast {
		incoming.deadline = m.getChunkDeadline(len(chunk.Data))
		m.requestChunk()
	}
	m.runSnapshotWork("receive a snapshot", func() error {
		if err := m.store.WriteIncomingChunk(chunk); err != nil {
			return err
		}
		return incoming.decodeChunk(chunk.Data)
	}, func(corruption error) {
		m.receiver.isStoring = false
		if corruption != nil && m.receiver.incoming == incoming {
			m.environment.Logger().Error("discarding a corrupt snapshot", "sender", incoming.from, "error", corruption)
			m.receiver.incoming = nil
		}
		if isLast && m.receiver.incoming == incoming {
			incoming.isStepped = true
			// The member may have been deactivated, or the sender superseded, since the message arrived.
			if m.admitRaftMessage(incoming.from, incoming.message) {
				m.node.Step(incoming.message, incoming.membership)
			}
		}
		m.storeChunk()
	})
}

func (m *Member) requestChunk() {
	incoming := m.receiver.incoming
	incoming.retryAt = m.environment.Now().Add(m.options.ElectionTimeout)
	m.sendMessage(incoming.from, peerpb.Lane_LANE_CONTROL,
		&peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_SnapshotChunkRequest{SnapshotChunkRequest: incoming.request}})
}

func (m *Member) retryChunkRequest(now clock.Instant) {
	switch incoming := m.receiver.incoming; {
	case incoming == nil || incoming.retryAt == 0:
	case now > incoming.deadline:
		m.receiver.incoming = nil
	case now > incoming.retryAt:
		m.requestChunk()
	}
}

func (m *Member) restoreIncomingSnapshot(position raftlog.Position) error {
	incoming := m.receiver.incoming
	if incoming == nil || !incoming.isStepped || incoming.position != position {
		invariant.Failf("Raft restores the snapshot at index %d, which has not been received", position.Index)
	}
	incoming.isRestored = true
	return m.restoreSnapshot(incoming.stagedSnapshot)
}

// releaseIncomingSnapshot drops a snapshot that Raft has ignored. Raft must have no pending work.
func (m *Member) releaseIncomingSnapshot() {
	if incoming := m.receiver.incoming; incoming != nil && incoming.isStepped && !incoming.isRestored {
		m.receiver.incoming = nil
	}
}
