package replication

// While the state machine has uncommitted entries, the state at Member.Applied exists only as the stored snapshot and log.
// The member reads those between two writes, replays them in the background, and saves the result as its next snapshot.

import (
	"cmp"
	"fmt"
	"io"

	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// postponeCapture returns nil until a capture has waited for an election timeout. The commit may need the member that waits for that snapshot.
func (m *Member) postponeCapture() *capture {
	now := m.environment.Now()
	m.early.capturePostponedAt = cmp.Or(m.early.capturePostponedAt, now)
	if m.early.isCaptureDue = now.Sub(m.early.capturePostponedAt) < m.options.ElectionTimeout; m.early.isCaptureDue {
		return nil
	}
	return m.captureFromLog() // Guard EARLY_STALLED_CAPTURE
}

// captureFromLog returns the state at Applied, without a writeState until startLogRead.
func (m *Member) captureFromLog() *capture {
	return &capture{position: m.node.Applied(), membership: m.Membership()}
}

// startLogRead takes the place of a log write if the capture that is to be saved needs the stored log.
func (m *Member) startLogRead() (hasStarted bool) {
	unsaved := m.snapshots.unsaved
	if !m.maySaveCapture() || unsaved.writeState != nil {
		return false
	}
	m.writer.startedAt = m.environment.Now()
	m.snapshots.isSaving = true // Another save would recycle the segments that are being read. Guard LOG_READ_EXCLUDES_SAVE
	var snapshot []byte
	var entries []*peerpb.RaftEntry
	m.runDiskWork("read the log", func() error {
		recovered, err := m.store.ReadLog()
		if err == nil {
			snapshot, entries, err = selectLogPrefix(recovered, unsaved.position)
		}
		return err
	}, func() {
		replay, replaceState := m.options.EarlyApply.StartReplay()
		m.writer.startedAt, m.snapshots.isSaving, unsaved.replaceState = 0, false, replaceState
		unsaved.writeState = func(writer io.Writer) error {
			return replay(snapshot, entries, writer)
		}
	})
	return true
}

// selectLogPrefix returns the state machine's part of recovered, up to last.
func selectLogPrefix(recovered storage.Recovered, last raftlog.Position) (snapshot []byte, entries []*peerpb.RaftEntry, err error) {
	position := recovered.Snapshot
	for _, entry := range recovered.Entries {
		if raftlog.Index(entry.Index) > last.Index {
			break
		}
		if position = raftlog.NewPosition(entry.Term, entry.Index); raftadapter.IsCommand(entry) {
			entries = append(entries, entry)
		}
	}
	if position != last {
		return nil, nil, fmt.Errorf("%w: the stored log has position %+v, expected %+v", storage.ErrCorrupt, position, last)
	}
	_, snapshot, err = decodeSnapshotHeader(recovered.SnapshotData)
	return snapshot, entries, err
}

// prepareRollback makes the next snapshot that is saved replace a contradicted state.
func (m *Member) prepareRollback() {
	state := &m.snapshots
	if m.HasUncommittedState() && !m.node.HasEntry(m.early.last) {
		m.early.isContradicted = true // The member would otherwise find out only at the commit, possibly as the leader.
	}
	if !m.early.isContradicted || state.isSaving || state.unsaved != nil && state.unsaved.isRollback || m.node.Applied().Index == 0 {
		return
	}
	m.environment.Logger().Info("restoring the state from the log, because another leader has replaced entries that this one had applied",
		"index", m.node.Applied().Index)
	state.unsaved, state.unsavedLogSize, m.sender = m.captureFromLog(), 0, snapshotSender{}
	state.unsaved.isRollback = true
	m.node.DropOfferedSnapshot()
}

// finishRollback follows the save of each capture. The leader's snapshot may have replaced the state meanwhile.
func (m *Member) finishRollback(saved *capture) {
	if saved.isRollback && m.early.isContradicted && m.node.Applied() == saved.position {
		saved.replaceState()
		m.early = earlyState{}
		m.counters.stateRollbacks++
		m.node.ResumeApply()
		m.environment.Logger().Info("restored the state from the log", "index", saved.position.Index)
	}
}
