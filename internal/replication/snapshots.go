package replication

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol/raftlog"
	"github.com/cinderholt/meridian/internal/replication/raftadapter"
)

const (
	// logToSnapshotRatio keeps snapshots to a fraction of the disk's writes.
	logToSnapshotRatio = 4
	// Each member extends its snapshot interval by up to maxJitterPercent. Otherwise
	// all would save at the same index, and no quorum would have idle disks.
	maxJitterPercent   = 50
	maxRetentionFactor = 32
	// minSnapshotBytesPerSecond is the slowest transfer that is not repeated.
	minSnapshotBytesPerSecond = 4 << 20
)

// capture is the state at one log position, not yet encoded.
type capture struct {
	position   raftlog.Position
	membership *peerpb.Membership
	writeState func(io.Writer) error
}

func (c *capture) write(writer io.Writer) error {
	if _, err := writer.Write(encodeSnapshotHeader(c.membership)); err != nil {
		return err
	}
	return c.writeState(writer)
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// encode measures the snapshot first. Growing a large buffer is one copy that the
// runtime cannot preempt, so a garbage collection would stop the process until it ends.
func (c *capture) encode() ([]byte, error) {
	var size byteCounter
	if err := c.write(&size); err != nil {
		return nil, err
	}
	buffer := bytes.NewBuffer(make([]byte, 0, size))
	err := c.write(buffer)
	return buffer.Bytes(), err
}

type snapshotState struct {
	savedIndex     raftlog.Index
	savedSize      int
	unsavedLogSize int
	// unsaved waits for the local log to be durable up to its position.
	unsaved  *capture
	isSaving bool
	// outgoingIndex is the index of the snapshot that is being built or held for
	// a lagging member, or 0. outgoingDeadline is when an unused one is dropped.
	outgoingIndex    raftlog.Index
	outgoingDeadline clock.Instant
}

func (m *Member) captureState() *capture {
	return &capture{m.node.Applied(), m.Membership(), m.options.StateMachine.CaptureSnapshot()}
}

func (m *Member) restoreSnapshot(position raftlog.Position, data []byte) error {
	membership, state, err := decodeSnapshotHeader(data)
	if err == nil {
		err = m.options.StateMachine.RestoreSnapshot(state)
	}
	if err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", position.Index, err)
	}
	m.node.ResetLog(position, membership)
	m.setMembership(membership)
	m.snapshots.savedIndex, m.snapshots.savedSize = position.Index, len(data)
	m.snapshots.unsaved, m.snapshots.unsavedLogSize = nil, 0
	return nil
}

func (m *Member) maintainSnapshots() {
	m.saveSnapshot()
	m.buildOutgoingSnapshot()
	m.compactMemoryLog()
}

func (m *Member) saveSnapshot() {
	state := &m.snapshots
	if state.isSaving {
		return
	}
	interval := max(m.options.Tuning.SnapshotInterval, logToSnapshotRatio*state.savedSize)
	interval += interval / 100 * int(m.recovery.StartID()%maxJitterPercent)
	if state.unsaved == nil && state.unsavedLogSize > interval {
		state.unsaved, state.unsavedLogSize = m.captureState(), 0
	}
	unsaved, durable := state.unsaved, m.writer.durable
	if unsaved == nil || durable.Index < unsaved.position.Index || durable.Term < unsaved.position.Term {
		return
	}
	state.unsaved, state.isSaving = nil, true
	var size int64
	m.runDiskWork("save a snapshot", func() (err error) {
		size, err = m.store.SaveSnapshot(unsaved.position, unsaved.write)
		return err
	}, func() {
		state.isSaving = false
		state.savedIndex, state.savedSize = max(state.savedIndex, unsaved.position.Index), int(size)
		m.counters.snapshots++
	})
}

// buildOutgoingSnapshot encodes the current state rather than reading the saved
// snapshot, so the log between the two need not stay in memory.
func (m *Member) buildOutgoingSnapshot() {
	state := &m.snapshots
	if state.outgoingIndex != 0 {
		isBuilt := state.outgoingDeadline != clock.Never
		if isBuilt && (!m.node.HasOfferedSnapshot() || m.environment.Now() > state.outgoingDeadline) {
			state.outgoingIndex = 0
			m.node.DropOfferedSnapshot()
		}
		return
	}
	if !m.node.IsSnapshotRequested() {
		return
	}
	captured := m.captureState()
	state.outgoingIndex, state.outgoingDeadline = captured.position.Index, clock.Never
	var data []byte
	m.runDiskWork("encode a snapshot", func() (err error) {
		data, err = captured.encode()
		return err
	}, func() {
		m.node.OfferSnapshot(captured.position, captured.membership, data)
		state.outgoingDeadline = m.environment.Now().Add(4 * m.options.ElectionTimeout)
	})
}

func (m *Member) getSnapshotTimeout(snapshot *peerpb.RaftSnapshot) time.Duration {
	return 4*m.options.ElectionTimeout + time.Duration(len(snapshot.GetData()))*time.Second/minSnapshotBytesPerSecond
}

func (m *Member) expireSnapshotTransfers(now clock.Instant) {
	for _, member := range m.Membership().Members {
		if destination := m.peers[member.Id]; destination.snapshotDeadline != 0 && now > destination.snapshotDeadline {
			destination.snapshotDeadline = 0
			m.node.ReportSnapshotLost(member.Id)
		}
	}
}

func (m *Member) compactMemoryLog() {
	retainedSize := m.options.Tuning.RetainedLogSize
	if m.node.LogSize() <= retainedSize+retainedSize/8 {
		return
	}
	unneededIndex := m.node.Applied().Index
	if m.snapshots.outgoingIndex != 0 {
		unneededIndex = min(unneededIndex, m.snapshots.outgoingIndex)
	}
	if m.node.Role() == raftadapter.RoleLeader {
		now := m.environment.Now()
		m.node.VisitProgress(func(progress raftadapter.Progress) {
			// A member is silent while it restores a large snapshot.
			if progress.PendingSnapshot != 0 || m.isResponsive(progress.MemberID, now) {
				unneededIndex = min(unneededIndex, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	m.node.CompactLog(unneededIndex, retainedSize)
	m.node.CompactLog(m.node.Applied().Index, maxRetentionFactor*retainedSize)
}
