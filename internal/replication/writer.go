package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
)

// logWrite is everything that arrived during the previous write.
type logWrite struct {
	snapshot *raftpb.Snapshot
	entries  []*peerpb.RaftEntry
	// needsSync is false if only the commit index changed.
	needsSync bool
	// responses are acknowledgements and votes. They are delivered only once
	// this write and every earlier one is durable.
	responses []*raftpb.Message
}

type writerState struct {
	pending logWrite
	// startedAt is zero unless a write is in progress.
	startedAt          clock.Instant
	durable            storage.Position
	isPreparingSegment bool
}

// queueWrite adds a MsgStorageAppend to the memory log and to the next write.
//
// The library applies an entry only after MsgStorageAppendResp, which says no
// more than that raft.Storage has the entry. It is delivered at once, so a slow
// local disk does not delay an entry that a majority of other members has
// synced. The member's own acknowledgement still waits for its sync.
func (m *Member) queueWrite(message *raftpb.Message) {
	write := &m.writer.pending
	if message.Term != nil {
		if message.GetTerm() != m.hardState.Term {
			m.cancelRejoin()
		}
		if message.GetTerm() != m.hardState.Term || message.GetVote() != m.hardState.Vote {
			write.needsSync = true
		}
		m.hardState.Term, m.hardState.Vote, m.hardState.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		if err := m.restoreSnapshot(getSnapshotPosition(snapshot), snapshot.GetData()); err != nil {
			m.fail(err)
			return
		}
		write.snapshot, write.entries, write.needsSync = snapshot, nil, true
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		m.log.appendEntries(entries)
		write.entries = append(write.entries, encodeEntries(entries)...)
		write.needsSync = true
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			m.stepRaft(response)
			continue
		}
		write.responses = slices.DeleteFunc(write.responses, func(earlier *raftpb.Message) bool {
			return supersedesResponse(response, earlier)
		})
		write.responses = append(write.responses, response)
	}
}

func supersedesResponse(response, earlier *raftpb.Message) bool {
	return response.GetType() == earlier.GetType() && response.GetTo() == earlier.GetTo() &&
		response.GetTerm() == earlier.GetTerm() && response.GetReject() == earlier.GetReject() &&
		(response.GetIndex() == earlier.GetIndex() || response.GetIndex() > earlier.GetIndex() && !response.GetReject())
}

// startWrite starts the pending write unless one is in progress.
func (m *Member) startWrite() {
	write := m.writer.pending
	if m.hasFailed || m.writer.startedAt != 0 || write.snapshot != nil && m.snapshots.isSaving {
		return
	}
	m.writer.pending = logWrite{}
	if !write.needsSync {
		m.deliverResponses(write.responses)
		return
	}

	m.counters.logSyncs++
	m.counters.logEntries += uint64(len(write.entries))
	for _, entry := range write.entries {
		m.counters.logBytes += uint64(len(entry.Data))
	}
	m.writer.startedAt = m.environment.Now()
	hardState, last := m.hardState, m.log.getLastPosition()
	m.runDiskWork("write the log", func() error {
		if write.snapshot != nil {
			if err := m.store.InstallSnapshot(hardState, getSnapshotPosition(write.snapshot), write.snapshot.GetData()); err != nil {
				return err
			}
		}
		return m.store.Append(hardState, write.entries)
	}, func() {
		m.writer.startedAt, m.writer.durable = 0, last
		m.deliverResponses(write.responses)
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

// runDiskWork stops the node if work fails: after a failed sync the kernel may
// have dropped the dirty pages, so a retry could report success for lost data.
func (m *Member) runDiskWork(description string, work func() error, done func()) {
	m.environment.RunInBackground(work, func(err error) {
		if err != nil {
			m.fail(fmt.Errorf("%s: %w", description, err))
			return
		}
		done()
	})
}

func (m *Member) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == m.hardState.MemberID {
			m.stepRaft(response)
		} else {
			m.sendRaftMessage(response)
		}
	}
}
