package replication

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// fileCheckInterval bounds how long a member takes part after a file of its store was deleted.
const fileCheckInterval = time.Second

type writerState struct {
	// startedAt is zero unless a write is in progress.
	startedAt          clock.Instant
	durable            raftlog.Position
	isPreparingSegment bool
	// fileCheckAt is clock.Never while a check is in progress.
	fileCheckAt  clock.Instant
	commitSample commitSample
}

// IsWriting reports whether a log write is in progress. Flush follows its end.
func (m *Member) IsWriting() bool { return m.writer.startedAt != 0 }

// startWrite starts the pending write unless one is in progress.
func (m *Member) startWrite() {
	if m.hasFailed || m.IsWriting() || m.node.HasPendingSnapshot() && m.snapshots.isSaving || m.startLogRead() {
		return
	}
	write := m.node.TakeWrite()
	if !write.NeedsSync {
		m.node.CompleteWrite(write)
		return
	}

	m.counters.logSyncs++
	m.counters.logEntries += uint64(len(write.Entries))
	for _, entry := range write.Entries {
		m.counters.logBytes += uint64(len(entry.Data))
	}
	m.writer.startedAt = m.environment.Now()
	hardState, last, lineage := m.node.HardState(), m.node.LastPosition(), m.Membership().Lineage
	m.marker.recordWriteStart(hardState.Term)
	m.runDiskWork("write the log", func() error {
		if snapshot := write.Snapshot; snapshot != nil {
			if err := m.store.InstallIncomingSnapshot(hardState, raftlog.NewPosition(snapshot.Term, snapshot.Index)); err != nil {
				return err
			}
		}
		return m.store.Append(hardState, write.Entries)
	}, func() {
		latency := m.getWriteAge(m.environment.Now())
		m.counters.syncDuration += latency
		m.node.RecordWriteLatency(latency)
		m.writer.startedAt, m.writer.durable = 0, last
		if write.Snapshot != nil {
			m.receiver.incoming = nil
		}
		m.marker.recordSync(hardState, last, lineage)
		m.node.CompleteWrite(write)
		m.prepareSpareSegment()
	})
}

func (m *Member) prepareSpareSegment() {
	if m.writer.isPreparingSegment || !m.store.NeedsSpareSegment() {
		return
	}
	m.writer.isPreparingSegment = true
	m.runDiskWork("prepare a log segment", m.store.PrepareSpareSegment, func() { m.writer.isPreparingSegment = false })
}

func (m *Member) checkStoreFiles(now clock.Instant) {
	if now >= m.writer.fileCheckAt {
		m.writer.fileCheckAt = clock.Never
		m.runDiskWork("check the store", m.store.CheckFiles, func() { m.writer.fileCheckAt = m.environment.Now().Add(fileCheckInterval) })
	}
}

// runDiskWork stops the node if work fails: after a failed sync the kernel may
// have dropped the dirty pages, so a retry could report success for lost data.
func (m *Member) runDiskWork(description string, work func() error, done func()) {
	m.pendingDiskWorkCount++
	m.environment.RunInBackground(work, func(err error) {
		m.pendingDiskWorkCount--
		if err != nil {
			m.fail(fmt.Errorf("%s: %w", description, err))
			return
		}
		done()
	})
}
