// Package replication runs one member of a Raft group inside an actor. It adds
// what the Raft library leaves out: durable storage, snapshots, election timers,
// membership, and safe recovery from an old or empty disk. Both tiers use it.
package replication

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/storage"
	"github.com/cinderholt/meridian/internal/vfs"
)

const (
	maxAppendSize      = 1 << 20
	maxInflightAppends = 1024
	// maxInflightBytes bounds the burst to a member that catches up, which delays
	// everything else on the leader's network link.
	maxInflightBytes    = 4 << 20
	maxUncommittedBytes = 64 << 20
	// maxApplySize bounds one Flush, so that a backlog delays neither heartbeats
	// nor the proposals that keep the disks and the followers busy.
	maxApplySize = 64 << 10
)

// StateMachine is the replicated state. It is called on the actor's thread.
type StateMachine interface {
	// Apply applies a committed entry. data may be retained but not modified.
	Apply(index uint64, data []byte)
	// CaptureSnapshot returns a function that writes the current state. That
	// function runs in the background, possibly twice, while later entries are applied.
	CaptureSnapshot() func(io.Writer) error
	// RestoreSnapshot replaces the state.
	RestoreSnapshot(data []byte) error
	// SetLeadership reports that the member leads and has applied every entry
	// of earlier terms, or that it no longer leads, which leaves the outcome of
	// its pending proposals unknown.
	SetLeadership(isLeader bool)
}

// Tuning trades memory, disk writes and messages. The zero value suits a small,
// quiet log.
type Tuning struct {
	// SnapshotInterval is the least log size between snapshots, in bytes.
	SnapshotInterval int
	// RetainedLogSize is how many bytes of applied entries stay in memory for
	// lagging members. A leader keeps up to maxRetentionFactor times as many for
	// a member that is catching up.
	RetainedLogSize int
	SegmentSize     int64
	// DefersCommitNotices lets followers learn the commit index from the next
	// append or heartbeat, which halves the messages per entry. It is for groups
	// whose followers act on nothing that they apply (journal/raft-driver.md).
	DefersCommitNotices bool
}

func (t Tuning) applyDefaults() Tuning {
	t.SnapshotInterval = cmp.Or(t.SnapshotInterval, 256<<10)
	t.RetainedLogSize = cmp.Or(t.RetainedLogSize, 256<<10)
	t.SegmentSize = cmp.Or(t.SegmentSize, 1<<20)
	return t
}

// Options describes a member.
type Options struct {
	Environment     actor.Environment
	Role            meridianv1.Role
	Group           string
	FS              vfs.FS
	Directory       string
	StateMachine    StateMachine
	ElectionTimeout time.Duration
	// CampaignsLast delays this member's campaigns until the others have tried.
	CampaignsLast bool
	Tuning        Tuning
}

// Member is one node's part in a Raft group. It is not safe for concurrent use.
type Member struct {
	options     Options
	environment actor.Environment
	store       *storage.Store
	log         *memoryLog
	raft        *raft.RawNode
	// hardState is current in memory; the disk may lag.
	hardState  storage.HardState
	softState  raft.SoftState
	applied    storage.Position
	membership *peerpb.Membership
	peers      map[uint64]*peer
	isLeader   bool
	hasFailed  bool
	// startID is random, and identifies this start of the member.
	startID uint64

	writer    writerState
	snapshots snapshotState
	reads     readState
	election  electionState
	recovery  recoveryState
	changes   changeState
	counters  counters
}

type counters struct {
	logSyncs, logEntries, logBytes, snapshots, leaderChanges, rejoins uint64
}

// startRaft replaces the Raft state machine with a follower at m.hardState.
func (m *Member) startRaft() {
	m.log.hardState = &raftpb.HardState{
		Term: new(m.hardState.Term), Vote: new(m.hardState.Vote), Commit: new(m.hardState.Commit),
	}
	m.log.confState = buildConfState(m.membership)
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        cmp.Or(m.hardState.MemberID, reservedMemberID),
		HeartbeatTick:             1,
		ElectionTick:              2 * heartbeatsPerTimeout,
		Storage:                   m.log,
		Applied:                   m.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendSize,
		MaxCommittedSizePerReady:  maxApplySize,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{m.environment.Logger()},
	})
	if err != nil {
		panic(err) // NewRawNode reports an invalid configuration by its own panic.
	}
	m.raft = node
	m.updateSoftState(raft.SoftState{})
}

// Propose appends a copy of data to the log. It reports false if the member does not lead,
// is handing over, or is committing a membership change. The entry commits unless
// the member loses its leadership.
func (m *Member) Propose(data []byte) bool {
	// A member that receives the entry after a membership change thus learns that
	// the change is committed. getReportedPosition relies on that.
	return m.isLeader && !m.changes.isPending && m.raft.Propose(data) == nil
}

// Tick checks the member's timeouts.
func (m *Member) Tick() {
	now := m.environment.Now()
	m.tickRecovery(now)
	if m.recovery.isActive {
		m.tickElection(now)
	}
	m.expireReads(now)
	if m.softState.RaftState == raft.StateLeader {
		// Not only once isLeader is set: the term's first commit may need a snapshot.
		m.expireSnapshotTransfers(now)
	}
	if m.isLeader {
		m.reconcileMembership(now)
	}
}

// Flush sends messages, starts disk writes, and applies committed entries.
func (m *Member) Flush() {
	for appliedSize := 0; !m.hasFailed; {
		m.startRead()
		if !m.raft.HasReady() {
			m.startWrite()
			if m.raft.HasReady() {
				continue
			}
			m.maintainSnapshots()
			return
		}
		if appliedSize >= maxApplySize {
			// The completion of empty work schedules the next Flush.
			m.environment.RunInBackground(func() error { return nil }, func(error) {})
			return
		}
		appliedSize += m.handleReady(m.raft.Ready())
	}
}

func (m *Member) handleReady(ready raft.Ready) (appliedSize int) {
	for _, message := range ready.Messages {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			m.queueWrite(message)
		case message.GetTo() == raft.LocalApplyThread:
			// Always last; it is applied below, once the disk is busy.
		case message.GetType() == raftpb.MsgVote:
			// A vote exists only in a term that its candidate has on disk, so
			// a member that forgot its vote learns that term when it recovers.
			m.writer.pending.responses = append(m.writer.pending.responses, message)
		default:
			m.sendRaftMessage(message)
		}
	}
	if ready.SoftState != nil {
		m.updateSoftState(*ready.SoftState)
	}
	m.startWrite()

	for _, entry := range ready.CommittedEntries {
		if m.hasFailed {
			return appliedSize
		}
		m.applyEntry(entry)
		appliedSize += getEntrySize(entry)
	}
	if len(ready.CommittedEntries) > 0 {
		m.snapshots.unsavedLogSize += appliedSize
		m.deliverResponses(ready.Messages[len(ready.Messages)-1].GetResponses())
	}
	m.completeReads(ready.ReadStates)
	return appliedSize
}

func (m *Member) applyEntry(entry *raftpb.Entry) {
	m.applied = storage.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	switch {
	case entry.GetType() != raftpb.EntryNormal:
		m.applyMembershipChange(entry)
	case len(entry.GetData()) > 0:
		m.options.StateMachine.Apply(entry.GetIndex(), entry.GetData())
	}
	if !m.isLeader && m.softState.RaftState == raft.StateLeader && entry.GetTerm() == m.hardState.Term {
		m.isLeader = true
		m.changes = changeState{}
		m.environment.Logger().Info("became leader", "term", m.hardState.Term)
		m.options.StateMachine.SetLeadership(true)
	}
}

func (m *Member) updateSoftState(state raft.SoftState) {
	previous := m.softState
	m.softState = state
	if state.RaftState == raft.StateCandidate {
		m.election.failedCampaigns++
		m.resetElectionTimer(m.environment.Now())
	}
	if m.isLeader && state.RaftState != raft.StateLeader {
		m.isLeader = false
		m.resetElectionTimer(m.environment.Now())
		m.environment.Logger().Info("stopped leading", "term", m.hardState.Term)
		m.options.StateMachine.SetLeadership(false)
	}
	if state.Lead != previous.Lead {
		if state.Lead != raft.None {
			m.counters.leaderChanges++
			m.election.failedCampaigns = 0
		}
		m.failReads()
	}
}

func (m *Member) fail(err error) {
	m.hasFailed = true
	m.environment.Fail(fmt.Errorf("group %s: %w", m.options.Group, err))
}

// Close releases the store. No background work may be running.
func (m *Member) Close() error { return m.store.Close() }
