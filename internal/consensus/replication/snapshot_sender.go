package replication

// For a member that is too far behind, a leader saves a new snapshot, so that the
// log before it need not stay in memory. Raft's snapshot message carries the first
// chunk of that file, and the member requests the others (snapshot_receiver.go).
// The next save would replace the file, so it waits until no transfer is left. Other
// members that need a snapshot meanwhile receive the same file.

import (
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// minChunkBytesPerSecond is the rate below which a chunk counts as lost.
const minChunkBytesPerSecond = 512 << 10

type snapshotSender struct {
	// capture is being saved for a lagging member, or is in the file that is being sent.
	capture *capture
	// file identifies the snapshot file, once capture is saved.
	file *peerpb.SnapshotChunk
	// offerExpiresAt is when a snapshot that Raft has sent to no member is dropped.
	offerExpiresAt clock.Instant
}

func (m *Member) prepareOutgoingSnapshot() {
	switch sender := &m.sender; {
	case sender.capture == nil && m.node.IsSnapshotRequested() && !m.snapshots.isSaving:
		if sender.capture = m.captureState(); sender.capture != nil {
			m.snapshots.unsaved, m.snapshots.unsavedLogSize = sender.capture, 0
		}
	case sender.file == nil:
	case !m.isSnapshotFileNeeded():
		*sender = snapshotSender{}
		m.node.DropOfferedSnapshot()
	case m.node.IsSnapshotRequested() && m.isCaptureReusable(sender.capture):
		m.offerSnapshot()
	}
}

func (m *Member) isSnapshotFileNeeded() bool {
	isNeeded := m.node.HasOfferedSnapshot() && m.environment.Now() <= m.sender.offerExpiresAt
	m.node.VisitProgress(func(progress raftadapter.Progress) { isNeeded = isNeeded || progress.PendingSnapshot != 0 })
	return isNeeded
}

// isCaptureReusable reports whether every member would accept captured, and could
// continue with the log after it.
func (m *Member) isCaptureReusable(captured *capture) bool {
	return captured.membership.Index == m.Membership().Index && captured.position.Term == m.node.Applied().Term && m.node.HasEntry(captured.position)
}

// offerSnapshot requires that sender.capture is the snapshot that was last saved.
func (m *Member) offerSnapshot() {
	sender := &m.sender
	sender.capture.writeState, sender.capture.replaceState = nil, nil // They retain the state's replaced pages.
	sender.file, sender.offerExpiresAt = m.store.DescribeSnapshot(), m.getChunkDeadline(0)
	m.node.OfferSnapshot(sender.capture.position, sender.capture.membership)
}

// getChunkDeadline returns when a transfer fails unless size more bytes have arrived.
func (m *Member) getChunkDeadline(size int) clock.Instant {
	duration := time.Duration(size) * time.Second / minChunkBytesPerSecond
	return m.environment.Now().Add(4*m.options.ElectionTimeout + duration)
}

func getChunkEnd(chunk *peerpb.SnapshotChunk) int64 { return chunk.Offset + int64(len(chunk.Data)) }

// sendSnapshotMessage delays message until its first chunk has been read.
func (m *Member) sendSnapshotMessage(destination *peer, message *peerpb.RaftMessage) {
	if m.sender.file == nil {
		return // The member was deposed, and has restored its successor's snapshot.
	}
	size := len(encodeSnapshotHeader(m.sender.capture.membership)) + m.options.Tuning.SnapshotChunkSize
	m.sendChunk(destination, m.sender.file, size, func(chunk *peerpb.SnapshotChunk) *peerpb.ReplicationMessage {
		message.Snapshot.FirstChunk = chunk
		return &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_Raft{Raft: message}}
	})
}

func (m *Member) answerChunkRequest(from string, request *peerpb.SnapshotChunk) {
	for _, member := range m.Membership().Members {
		if destination := m.peers[member.Id]; destination.node == from && destination.snapshotDeadline != 0 {
			m.sendChunk(destination, request, m.options.Tuning.SnapshotChunkSize, func(chunk *peerpb.SnapshotChunk) *peerpb.ReplicationMessage {
				return &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_SnapshotChunk{SnapshotChunk: chunk}}
			})
		}
	}
}

// sendChunk sends nothing if the file that request identifies has been replaced.
func (m *Member) sendChunk(destination *peer, request *peerpb.SnapshotChunk, maxSize int, buildMessage func(*peerpb.SnapshotChunk) *peerpb.ReplicationMessage) {
	destination.snapshotDeadline = m.getChunkDeadline(min(maxSize, int(request.TotalSize)))
	var chunk *peerpb.SnapshotChunk
	file := m.sender.file
	m.runSnapshotWork("read the snapshot", func() (err error) {
		chunk, err = m.store.ReadSnapshotChunk(request, maxSize)
		return err
	}, func(corruption error) {
		if corruption != nil && file != nil && file == m.sender.file {
			m.replaceCorruptSnapshot(corruption)
		} else if chunk != nil {
			destination.snapshotDeadline = m.getChunkDeadline(len(chunk.Data))
			m.sendMessage(destination.node, peerpb.Lane_LANE_BULK, buildMessage(chunk))
		}
	})
}

// replaceCorruptSnapshot saves the state in memory again, and lets a member with another disk send the next snapshot.
// A stop would leave the group without this copy while the receiver lacks one too.
func (m *Member) replaceCorruptSnapshot(corruption error) {
	m.environment.Logger().Error("the snapshot file is corrupt, so it is saved again; replace this node's disk", "error", corruption)
	m.sender, m.snapshots.isRequested = snapshotSender{}, true
	m.node.DropOfferedSnapshot()
	m.TransferLeadership(m.IsCaughtUp)
}

func (m *Member) expireSnapshotTransfers(now clock.Instant) {
	for _, member := range m.Membership().Members {
		if destination := m.peers[member.Id]; destination.snapshotDeadline != 0 && now > destination.snapshotDeadline {
			destination.snapshotDeadline = 0
			m.node.ReportSnapshotLost(member.Id)
		}
	}
}
