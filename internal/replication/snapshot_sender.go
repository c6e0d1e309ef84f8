package replication

// For a member that is too far behind, a leader saves a new snapshot, so that the
// log before it need not stay in memory. Raft's snapshot message carries the first
// chunk of that file, and the member requests the others (snapshot_receiver.go).

import (
	"errors"
	"math"
	"time"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// minSnapshotBytesPerSecond is the slowest transfer that is not repeated.
const minSnapshotBytesPerSecond = 512 << 10

type snapshotSender struct {
	// capture is being saved for a lagging member, or has been offered to Raft.
	capture *capture
	// firstChunk is set once capture has been offered.
	firstChunk *peerpb.SnapshotChunk
	// fileInUseUntil postpones the next snapshot, which would replace the file.
	fileInUseUntil clock.Instant
}

func (m *Member) isSnapshotFileInUse() bool {
	if m.sender.fileInUseUntil != 0 && m.environment.Now() > m.sender.fileInUseUntil {
		m.sender.fileInUseUntil = 0
	}
	return m.sender.fileInUseUntil != 0
}

func (m *Member) prepareOutgoingSnapshot() {
	switch sender := &m.sender; {
	case sender.firstChunk != nil && (!m.node.HasOfferedSnapshot() || !m.isSnapshotFileInUse()):
		sender.capture, sender.firstChunk = nil, nil
		m.node.DropOfferedSnapshot()
	case sender.capture == nil && m.node.IsSnapshotRequested() && !m.snapshots.isSaving && !m.isSnapshotFileInUse():
		sender.capture = m.captureState()
		m.snapshots.unsaved, m.snapshots.unsavedLogSize = sender.capture, 0
	}
}

// offerSnapshot follows each save.
func (m *Member) offerSnapshot(saved *capture) {
	if m.sender.capture != saved {
		return
	}
	size := len(encodeSnapshotHeader(saved.membership)) + m.options.Tuning.SnapshotChunkSize
	for _, member := range m.Membership().Members {
		if m.peers[member.Id].needsWholeSnapshot {
			size = math.MaxInt
		}
	}
	m.sender.fileInUseUntil = clock.Never
	m.readChunk(m.store.DescribeSnapshot(), size, func(chunk *peerpb.SnapshotChunk) {
		switch {
		case m.sender.capture != saved: // An incoming snapshot has replaced it.
		case chunk == nil:
			m.fail(errors.New("the snapshot file has changed since it was saved"))
		default:
			m.sender.firstChunk, m.sender.fileInUseUntil = chunk, m.getChunkDeadline(0)
			m.node.OfferSnapshot(saved.position, saved.membership, nil)
		}
	})
}

func (m *Member) readChunk(request *peerpb.SnapshotChunk, maxSize int, done func(*peerpb.SnapshotChunk)) {
	var chunk *peerpb.SnapshotChunk
	m.runDiskWork("read the snapshot", func() (err error) {
		chunk, err = m.store.ReadSnapshotChunk(request, maxSize)
		return err
	}, func() { done(chunk) })
}

// getChunkDeadline returns when a transfer fails unless size more bytes have arrived.
func (m *Member) getChunkDeadline(size int) clock.Instant {
	return m.environment.Now().Add(4*m.options.ElectionTimeout + time.Duration(size)*time.Second/minSnapshotBytesPerSecond)
}

func getChunkEnd(chunk *peerpb.SnapshotChunk) int64 { return chunk.Offset + int64(len(chunk.Data)) }

func (m *Member) attachFirstChunk(destination *peer, snapshot *peerpb.RaftSnapshot) {
	chunk := m.sender.firstChunk
	if getChunkEnd(chunk) == chunk.TotalSize {
		snapshot.Data = chunk.Data
	} else {
		snapshot.FirstChunk = chunk
	}
	m.recordSentChunk(destination, chunk)
}

func (m *Member) recordSentChunk(destination *peer, chunk *peerpb.SnapshotChunk) {
	destination.snapshotDeadline = m.getChunkDeadline(len(chunk.Data))
	m.sender.fileInUseUntil = destination.snapshotDeadline
	if getChunkEnd(chunk) == chunk.TotalSize {
		m.sender.fileInUseUntil = 0
	}
}

func (m *Member) answerChunkRequest(from string, request *peerpb.SnapshotChunk) {
	for _, member := range m.Membership().Members {
		destination := m.peers[member.Id]
		if destination.node != from || destination.snapshotDeadline == 0 {
			continue
		}
		m.readChunk(request, m.options.Tuning.SnapshotChunkSize, func(chunk *peerpb.SnapshotChunk) {
			if chunk == nil {
				return
			}
			// A repeated request for an earlier snapshot must not release the file of the next.
			if m.sender.capture == nil {
				m.recordSentChunk(destination, chunk)
			}
			m.sendMessage(from, peerpb.Lane_LANE_BULK, &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_SnapshotChunk{SnapshotChunk: chunk}})
		})
	}
}

func (m *Member) expireSnapshotTransfers(now clock.Instant) {
	for _, member := range m.Membership().Members {
		if destination := m.peers[member.Id]; destination.snapshotDeadline != 0 && now > destination.snapshotDeadline {
			destination.snapshotDeadline = 0
			m.node.ReportSnapshotLost(member.Id)
		}
	}
}
