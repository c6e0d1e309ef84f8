// Package replication runs one member of a Raft group inside an actor. It adds
// what the Raft library leaves out: durable storage, snapshots, membership, and
// safe recovery from an old or empty disk. Both tiers use it.
//
// Member connects three parts to the actor's environment: package raftadapter
// wraps the library, package recovery decides when a starting member may take part,
// and package storage keeps the log.
//
// Each Flush takes the library's output, sends its messages, starts at most one write,
// and applies committed entries. Whatever arrives during a write forms the next one.
//
// Safety rests on three orders. A vote or acknowledgement leaves only after its write is
// synced and the marker records it (writer.go). A message reaches the library only after
// recovery has admitted it (recovery.go). A leader changes one voter at a time, and
// proposes nothing else until that change is applied (membership.go).
package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// StateMachine is the replicated state. It is called on the actor's thread.
type StateMachine interface {
	// Apply applies a committed entry, unless EarlyApply lets it precede the commit. data may be retained but not modified.
	Apply(index uint64, data []byte)
	// CaptureSnapshot returns a function that writes the current state. That
	// function runs in the background while later entries are applied.
	CaptureSnapshot() func(io.Writer) error
	// StartRestore returns a decoder, to which a snapshot is written in the background,
	// and a function that then replaces the state with it, if it is called at all.
	StartRestore() (decoder io.Writer, replaceState func() error)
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
	// BusySnapshotInterval replaces a lower SnapshotInterval for minSnapshotPeriod after each snapshot. It bounds what a restart replays.
	BusySnapshotInterval int
	// RetainedLogSize is how many bytes of applied entries stay in memory for
	// lagging members. For a member that is catching up, a leader keeps up to
	// maxRetentionFactor times as many, or the size of a snapshot if that is more,
	// plus the entries that were applied while it sent that member a snapshot.
	RetainedLogSize int
	SegmentSize     int64
	// SnapshotChunkSize is the most bytes of a snapshot in one message.
	SnapshotChunkSize int
	// DefersCommitNotices lets followers learn the commit index from the next
	// append or heartbeat, which halves the messages per entry. It is for groups
	// whose followers act on nothing that they apply (journal/raft-driver.md).
	DefersCommitNotices bool
}

func (t Tuning) applyDefaults() Tuning {
	t.SnapshotInterval = cmp.Or(t.SnapshotInterval, 256<<10)
	t.RetainedLogSize = cmp.Or(t.RetainedLogSize, 256<<10)
	t.SegmentSize = cmp.Or(t.SegmentSize, 1<<20)
	t.SnapshotChunkSize = cmp.Or(t.SnapshotChunkSize, raftadapter.MaxInflightBytes)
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
	// PausesWhenUnanswered hastens the replacement of a leader that can send but not receive, as may happen between regions.
	PausesWhenUnanswered bool
	Tuning               Tuning
	// MayChangeVoters, if set, delays a leader's promotion or removal of the voter on node while it is false.
	MayChangeVoters func(node string) bool
	// IsStoreNeeded, if set, keeps a replica from joining another initialization of its group while it is true.
	IsStoreNeeded func() bool
	// IsFoundingFinal, if set, is false while the replica may found its group again with other members.
	IsFoundingFinal func() bool
	// GetMarkerLifetime, if set, returns a time within which no other history of the group can start to serve.
	GetMarkerLifetime func() time.Duration
	// IsPredecessorEffective, if set, reports whether a superseded process of this node could still act
	// outside the group. While it is true, a foreign store stays foreign until an operator's attestation.
	IsPredecessorEffective func() bool
	// ReadRecord, if set, is called at each tick while the member recovers without a leader. It returns the group's
	// record if the other tier has recently vouched for it, and otherwise asks for that and returns the zero value.
	ReadRecord func() recovery.Record
	// EditAdminReply, if set, may modify each answer. call is the copy that gets it.
	EditAdminReply func(call *peerpb.AdminCall, reply *peerpb.AdminReply)
	// Attachments and EarlyApply may be nil.
	Attachments Attachments
	EarlyApply  EarlyApply
}

// Member is one node's part in a Raft group. It is not safe for concurrent use.
type Member struct {
	options     Options
	environment actor.Environment
	store       *storage.Store
	node        *raftadapter.Node
	recovery    *recovery.Machine
	// recoveryMembership is the applied membership, in the types of package recovery.
	recoveryMembership   recovery.Membership
	voters               []string
	voterChangeCount     int
	peers                map[uint64]*peer
	isLeader             bool
	hasFailed            bool
	pendingDiskWorkCount int
	activationCount      uint64
	attestationCount     uint64

	marker      markerFile
	logEnd      logEnd
	tokenMarker markerFile
	writer      writerState
	appends     appendBacklog
	applySlice  applySlice
	early       earlyState
	notices     noticeState
	lag         lagState
	snapshots   snapshotState
	sender      snapshotSender
	receiver    snapshotReceiver
	changes     changeState
	barriers    barrierState
	conflicts   foundingConflicts
	hardware    hardwareState
	machines    machineState
	tickets     map[uint64]*ticket
	counters    counters

	nextTicketScanAt clock.Instant
}

type counters struct {
	logSyncs, logEntries, logBytes, snapshots, rejoins, diskRollbacks, nameConflicts uint64
	stateRollbacks                                                                   uint64
	syncDuration                                                                     time.Duration
}

// Propose appends a copy of data to the log. It reports false if the member does not lead,
// is handing over, or is committing a membership change. The entry commits unless
// the member loses its leadership.
func (m *Member) Propose(data []byte) bool {
	// A member that receives the entry after a membership change thus learns that
	// the change is committed. A learner's recovery reply relies on that.
	if !m.isLeader || m.changes.isPending || !m.node.Propose(data) {
		return false
	}
	m.early.proposedIndex = m.GetLastProposedIndex() + 1
	return true
}

// ReadIndex calls done exactly once. If confirmed is true, a quorum confirmed the
// leader after this call, and the state machine has every entry that was
// committed before it.
func (m *Member) ReadIndex(done func(confirmed bool)) { m.node.ReadIndex(done) }

// Tick checks the member's timeouts.
func (m *Member) Tick() {
	now := m.environment.Now()
	m.refreshMachineIDs()
	m.refreshRecord()
	m.performActions(m.recovery.Tick(m.describeLocal(), now))
	m.sampleCommitLatency(now)
	m.refreshMarker(now)
	m.recordLogEnd(now)
	m.refreshHardwareIDs(now)
	if m.recovery.IsActive() {
		isSoleVoter := m.recovery.IsSoleVoter(m.recoveryMembership)
		if isSoleVoter && m.node.IsCampaignDue(now) && m.recovery.MayCampaign(m.describeLocal()) {
			m.performActions(m.recovery.CheckCampaignTimeline(m.describeLocal())) // A sole voter receives no vote.
		}
		wasPaused := m.node.TickElection(now, m.IsWriting(), m.mayCampaign())
		if m.isSlowerThanFollowers(now) && !wasPaused {
			m.TransferLeadership(nil)
		}
	}
	m.node.ExpireReads(now)
	m.retryChunkRequest(now)
	m.checkStoreFiles(now)
	if m.node.Role() == raftadapter.RoleLeader {
		// Not only once isLeader is set: the term's first commit may need a snapshot.
		m.expireSnapshotTransfers(now)
	}
	if m.isLeader {
		m.proposeLineage()
		m.reconcileMembership(now)
	}
}

// Flush sends messages, starts disk writes, and applies committed entries. It
// applies a bounded size, so that a backlog delays neither heartbeats nor the
// proposals that keep the disks and the followers busy.
func (m *Member) Flush() { m.FlushUpTo(raftadapter.MaxApplySize) }

// FlushUpTo is a Flush that stops applying entries once it has applied maxAppliedSize bytes, or for maxApplySliceDuration. It returns their size.
func (m *Member) FlushUpTo(maxAppliedSize int) (appliedSize int) {
	receivedSize := m.takeAppends()
	maxAppliedSize += receivedSize
	m.startApplySlice()
	m.startImminentCampaign()
	for !m.hasFailed {
		if m.applySlice.isOver {
			m.appends.unappliedSize += max(receivedSize-appliedSize, 0)
			m.startWrite()
			m.maintainSnapshots()
			m.environment.ScheduleFlush(0)
			return appliedSize
		}
		if !m.node.HasReady() {
			m.startWrite()
		}
		var earlyData []byte
		hasReady := m.node.HasReady()
		if !hasReady {
			earlyData = m.findEarlyData()
		}
		if !hasReady && earlyData == nil {
			m.releaseIncomingSnapshot()
			if m.IsStoreForeign() {
				m.refreshHardwareIDs(m.environment.Now()) // A new voter may be named before the next tick.
			}
			m.maintainSnapshots()
			if earlyData = m.findEarlyData(); earlyData == nil {
				return appliedSize
			}
		}
		if appliedSize >= maxAppliedSize {
			m.maintainSnapshots() // A saturated member always has more to apply.
			// The completion of empty work schedules the next Flush.
			m.environment.RunInBackground(func() error { return nil }, func(error) {})
			return appliedSize
		}
		if earlyData != nil && !m.node.HasReady() {
			if !m.endApplySliceIfDue() {
				m.applyEarly(earlyData) // Guard EARLY_SAME_DATA
				appliedSize += len(earlyData)
			}
			continue
		}
		size, err := m.node.HandleReady(m.startWrite)
		if err != nil {
			m.fail(err)
		}
		if m.node.Applied().Index > m.early.last.Index { // Otherwise those entries were counted when they were applied.
			appliedSize += size
		}
		m.snapshots.unsavedLogSize += size
	}
	return appliedSize
}

func (m *Member) getID() uint64 { return m.node.HardState().MemberID }

func (m *Member) fail(err error) {
	m.hasFailed = true
	m.environment.Fail(fmt.Errorf("group %s: %w", m.options.Group, err))
}

// Close releases the store. No background work may be running.
func (m *Member) Close() error {
	return errors.Join(m.marker.memory.Close(), m.tokenMarker.memory.Close(), m.store.Close())
}
