package replication

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// logToSnapshotRatio keeps snapshots to a fraction of the disk's writes.
	logToSnapshotRatio = 4
	// A snapshot delays the requests that it meets, so a busy member spaces them by up to minSnapshotPeriod.
	minSnapshotPeriod = 30 * time.Second
	// Each member extends its snapshot interval by up to maxJitterPercent. Otherwise
	// all would save at the same index, and no quorum would have idle disks.
	maxJitterPercent   = 50
	maxRetentionFactor = 12
	// The log that is written during a snapshot's transfer is kept up to
	// maxBacklogRatio times the size of that snapshot, and at most maxBacklogSize.
	maxBacklogRatio = 8
	maxBacklogSize  = 256 << 20
)

// capture is the state at one log position, not yet encoded.
type capture struct {
	position   raftlog.Position
	membership *peerpb.Membership
	writeState func(io.Writer) error
	// These are only for a capture from the log (rollback.go).
	isRollback   bool
	replaceState func()
}

func (c *capture) write(writer io.Writer) error {
	if _, err := writer.Write(encodeSnapshotHeader(c.membership)); err != nil {
		return err
	}
	return c.writeState(writer)
}

type snapshotState struct {
	savedIndex     raftlog.Index
	savedSize      int
	unsavedLogSize int
	// periodEndsAt follows the last save by minSnapshotPeriod and the jitter.
	periodEndsAt clock.Instant
	// unsaved waits for the local log to be durable up to its position.
	unsaved *capture
	// isSaving is also set while the log is read for unsaved (rollback.go).
	isSaving bool
	// isRequested is set from RequestSnapshot until the next capture.
	isRequested bool
	// backlogSize is the log that the last transfer left in memory. It falls as the
	// member catches up, and does not rise again if the member falls further behind.
	backlogSize int
}

// captureState returns nil while the state machine has uncommitted entries that may commit soon.
func (m *Member) captureState() *capture {
	if m.HasUncommittedState() { // Guard EARLY_NO_CAPTURE
		return m.postponeCapture()
	}
	return &capture{position: m.node.Applied(), membership: m.Membership(), writeState: m.options.StateMachine.CaptureSnapshot()}
}

// stagedSnapshot is a snapshot that is decoded beside the current state.
type stagedSnapshot struct {
	position     raftlog.Position
	size         int
	membership   *peerpb.Membership
	decoder      io.Writer
	replaceState func() error
}

func (m *Member) stageSnapshot(position raftlog.Position) *stagedSnapshot {
	staged := &stagedSnapshot{position: position}
	staged.decoder, staged.replaceState = m.options.StateMachine.StartRestore()
	return staged
}

// decodeChunk may run in the background. The first chunk has the whole membership.
func (s *stagedSnapshot) decodeChunk(data []byte) (err error) {
	if s.size += len(data); s.membership == nil {
		s.membership, data, err = decodeSnapshotHeader(data)
	}
	if err == nil {
		_, err = s.decoder.Write(data)
	}
	if err != nil {
		return fmt.Errorf("decode the snapshot at index %d: %w", s.position.Index, err)
	}
	return nil
}

func (m *Member) loadSnapshot(position raftlog.Position, data []byte) error {
	staged := m.stageSnapshot(position)
	if err := staged.decodeChunk(data); err != nil {
		return err
	}
	return m.restoreSnapshot(staged)
}

func (m *Member) restoreSnapshot(staged *stagedSnapshot) error {
	if err := staged.replaceState(); err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", staged.position.Index, err)
	}
	m.node.ResetLog(staged.position, staged.membership)
	m.setMembership(staged.membership)
	m.snapshots.savedIndex, m.snapshots.savedSize = staged.position.Index, staged.size
	m.snapshots.unsaved, m.snapshots.unsavedLogSize, m.sender, m.early = nil, 0, snapshotSender{}, earlyState{}
	return nil
}

// runSnapshotWork is runDiskWork for a transfer, which can be repeated: done receives an error that matches storage.ErrCorrupt.
func (m *Member) runSnapshotWork(description string, work func() error, done func(corruption error)) {
	var corruption error
	m.runDiskWork(description, func() error {
		err := work()
		if errors.Is(err, storage.ErrCorrupt) {
			corruption, err = err, nil
		}
		return err
	}, func() { done(corruption) })
}

func (m *Member) maintainSnapshots() {
	if !m.early.isCaptureDue {
		m.early.capturePostponedAt = 0
	}
	m.early.isCaptureDue = false
	m.prepareRollback()
	m.prepareOutgoingSnapshot()
	m.saveSnapshot()
	m.compactMemoryLog()
}

// RequestSnapshot makes the member save a snapshot soon, however short its log is.
func (m *Member) RequestSnapshot() { m.snapshots.isRequested = true }

func (m *Member) isSnapshotDue() bool {
	state, tuning := &m.snapshots, m.options.Tuning
	exceedsInterval := func(interval int) bool {
		return state.unsavedLogSize > interval+interval/100*int(m.recovery.BootID()%maxJitterPercent)
	}
	return exceedsInterval(max(tuning.SnapshotInterval, logToSnapshotRatio*state.savedSize)) &&
		(exceedsInterval(tuning.BusySnapshotInterval) || m.environment.Now() >= state.periodEndsAt)
}

// startSnapshotPeriod is jittered like the interval.
func (m *Member) startSnapshotPeriod() {
	m.snapshots.periodEndsAt = m.environment.Now().Add(minSnapshotPeriod / 100 * time.Duration(100+m.recovery.BootID()%maxJitterPercent))
}

func (m *Member) maySaveCapture() bool {
	unsaved, durable := m.snapshots.unsaved, m.writer.durable
	return unsaved != nil && !m.snapshots.isSaving && durable.Index >= unsaved.position.Index && durable.Term >= unsaved.position.Term
}

func (m *Member) saveSnapshot() {
	state := &m.snapshots
	if state.isSaving || m.sender.file != nil {
		return
	}
	if state.unsaved == nil && (m.isSnapshotDue() || state.isRequested) {
		if state.unsaved = m.captureState(); state.unsaved != nil {
			state.unsavedLogSize, state.isRequested = 0, false
		}
	}
	unsaved := state.unsaved
	if !m.maySaveCapture() || unsaved.writeState == nil {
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
		m.startSnapshotPeriod()
		if m.sender.capture == unsaved {
			m.offerSnapshot()
		}
		m.finishRollback(unsaved)
	})
}

func (m *Member) compactMemoryLog() {
	state, retainedSize := &m.snapshots, m.options.Tuning.RetainedLogSize
	if m.node.LogSize() <= retainedSize+retainedSize/8 {
		state.backlogSize = 0
		return
	}
	unneededIndex := m.node.Applied().Index
	if outgoing := m.sender.capture; outgoing != nil {
		unneededIndex = min(unneededIndex, outgoing.position.Index)
	}
	if m.node.Role() == raftadapter.RoleLeader {
		now := m.environment.Now()
		m.node.VisitProgress(func(progress raftadapter.Progress) {
			if progress.PendingSnapshot != 0 || m.isResponsive(progress.MemberID, now) {
				unneededIndex = min(unneededIndex, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	m.node.CompactLog(unneededIndex, retainedSize)
	if m.sender.capture != nil {
		state.backlogSize = min(maxBacklogRatio*state.savedSize, maxBacklogSize)
	}
	// A member that lags by more than the size of a snapshot catches up faster from one.
	// But without the backlog, each transfer under a high load would end in another.
	limit := max(maxRetentionFactor*retainedSize, state.savedSize)
	m.node.CompactLog(m.node.Applied().Index, limit+state.backlogSize)
	state.backlogSize = min(state.backlogSize, m.node.LogSize())
}
