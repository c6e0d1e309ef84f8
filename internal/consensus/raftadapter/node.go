// Package raftadapter is the only user of the Raft library, go.etcd.io/raft. It
// changes or relies on behavior that the library does not document. Each such
// assumption has one file here and a test in contract_test.go, so those tests are
// the review that an upgrade of the library needs.
//
//	election.go  A replayable timer replaces the library's election timer.
//	writes.go    An append is reported to the library before it is durable.
//	progress.go  A member that lost entries rejects a heartbeat's commit index,
//	             and the leader then lowers that member's match index.
//	probes.go    A burst of heartbeat responses causes only one append.
//	reads.go     A group of one voter confirms no read before a commit in its term.
//	apply.go     A committed entry may wait, while the library goes on.
//	timelines.go A leader of a later timeline may lack a follower's committed entries.
//
// None of these weakens Raft's safety argument. Timers and probes only delay or drop
// messages. A lower match index only delays a commit. An entry still counts toward a
// majority only once it is durable. A committed entry is discarded only for a leader of
// another timeline, whose state machine has handled that loss.
package raftadapter

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/storage"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	maxAppendSize      = 1 << 20
	maxInflightAppends = 1024
	// MaxInflightBytes bounds the burst to a member that catches up, which delays
	// everything else on the leader's network link.
	MaxInflightBytes    = 4 << 20
	maxUncommittedBytes = 64 << 20
	// MaxApplySize bounds the entries that one HandleReady applies, in bytes.
	MaxApplySize = 64 << 10
	// ReservedMemberID belongs to no member. A vote for it is an abstention.
	ReservedMemberID = math.MaxInt64
)

// Role is a member's part in the current term.
type Role = raft.StateType

// The roles that callers distinguish. The remaining one is that of a pre-vote.
const (
	RoleFollower  = raft.StateFollower
	RoleCandidate = raft.StateCandidate
	RoleLeader    = raft.StateLeader
)

// Host receives a Node's output, except for its disk writes: see Node.TakeWrite.
type Host interface {
	SendMessage(message *peerpb.RaftMessage)
	// MayApply precedes each committed entry. After false, no entry is applied before Node.ResumeApply.
	MayApply(position raftlog.Position) bool
	// ApplyEntry and ApplyMembership receive the committed entries in order. data may be empty.
	ApplyEntry(position raftlog.Position, data []byte)
	ApplyMembership(membership *peerpb.Membership)
	// RestoreSnapshot replaces the state, and must call Node.ResetLog.
	RestoreSnapshot(position raftlog.Position, data []byte) error
	// ObserveRole is called when Node.Role or Node.LeaderID may have changed.
	ObserveRole()
	// ObserveTerm is called when a message or a campaign has raised the term.
	ObserveTerm()
	// IsHistoryProven reports whether a leader may confirm reads.
	IsHistoryProven() bool
}

// Environment is the part of actor.Environment that a Node uses.
type Environment interface {
	Logger() *slog.Logger
	Random() *rand.Rand
	Now() clock.Instant
}

// Options describes a Node.
type Options struct {
	Host            Host
	Environment     Environment
	ElectionTimeout time.Duration
	// CampaignsLast delays this member's campaigns until the others have tried.
	CampaignsLast bool
	// PausesWhenUnanswered stops the heartbeats of a leader that has heard from no majority for one timeout.
	PausesWhenUnanswered bool
}

// Node is one member's Raft state machine and the tail of its log. It is not safe
// for concurrent use.
type Node struct {
	options     Options
	environment Environment
	raw         *raft.RawNode
	log         *memoryLog
	// hardState is current in memory; the disk may lag.
	hardState  storage.HardState
	softState  raft.SoftState
	applied    raftlog.Position
	membership *peerpb.Membership
	// conflictingTerm is the last term whose leader was seen to lack a committed entry of log.
	conflictingTerm raftlog.Term

	pendingWrite      Write
	pendingApply      pendingApply
	deactivationCount int
	sentAppends       map[uint64]sentAppend
	reads             readState
	election          electionState
	// heardAt has each member's last message. No member counts as unanswered since before unansweredFrom.
	heardAt        map[uint64]clock.Instant
	unansweredFrom clock.Instant
}

// New returns a node with an empty log. The caller loads the log with ResetLog
// and LoadEntries, and then calls Restart.
func New(options Options, hardState storage.HardState) *Node {
	return &Node{
		options: options, environment: options.Environment, log: &memoryLog{}, hardState: hardState, sentAppends: map[uint64]sentAppend{},
		membership: &peerpb.Membership{}, reads: readState{lastID: options.Environment.Random().Uint64()},
	}
}

// ResetLog replaces the log with a snapshot at position.
func (n *Node) ResetLog(position raftlog.Position, membership *peerpb.Membership) {
	*n.log = memoryLog{compacted: position, unloaded: unloadedEntries{readError: n.log.unloaded.readError}}
	n.applied, n.membership, n.conflictingTerm = position, membership, 0
	n.ResumeApply()
}

// Restart replaces the library's state machine with a follower that knows no leader.
func (n *Node) Restart() {
	n.log.hardState = &raftpb.HardState{
		Term: new(uint64(n.hardState.Term)), Vote: new(n.hardState.Vote), Commit: new(uint64(n.hardState.Commit)),
	}
	n.log.confState = buildConfState(n.membership)
	raw, err := raft.NewRawNode(&raft.Config{
		ID:                        cmp.Or(n.hardState.MemberID, ReservedMemberID),
		HeartbeatTick:             1,
		ElectionTick:              2 * heartbeatsPerTimeout,
		Storage:                   n.log,
		Applied:                   uint64(n.applied.Index),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendSize,
		MaxCommittedSizePerReady:  MaxApplySize,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          MaxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{n.environment.Logger()},
	})
	if err != nil {
		panic(err) // NewRawNode reports an invalid configuration by its own panic.
	}
	n.raw, n.pendingApply = raw, pendingApply{}
	n.updateSoftState(raft.SoftState{})
}

// RestartWithoutVote restarts the node as the member memberID with the commit index commit,
// and rules out a new vote in any term up to term.
func (n *Node) RestartWithoutVote(memberID uint64, term raftlog.Term, commit raftlog.Index) {
	if term > n.hardState.Term || n.hardState.Vote == 0 {
		n.hardState.Term, n.hardState.Vote = max(term, n.hardState.Term), ReservedMemberID
	}
	n.hardState.MemberID, n.hardState.Commit = memberID, commit
	n.pendingWrite.NeedsSync = true
	n.Restart()
}

// LowerTerm forgets the terms above term and above the last entry's. The caller then calls RestartWithoutVote.
func (n *Node) LowerTerm(term raftlog.Term) {
	n.hardState.Term, n.hardState.Vote = max(term, n.LastPosition().Term), ReservedMemberID
}

// AbandonCampaign makes a candidate a follower that has counted no vote. It does the
// same to a leader that has just resumed, whose voters may have been restored meanwhile.
func (n *Node) AbandonCampaign() {
	if role := n.raw.BasicStatus().RaftState; role == RoleCandidate || role == RoleLeader && n.hasJustResumed() {
		n.Restart()
	}
}

// Deactivate makes the node a follower, and drops the responses that wait for a write.
func (n *Node) Deactivate() {
	n.pendingWrite.responses = nil
	n.deactivationCount++
	n.Restart()
}

// Clear returns the node to the state of an empty disk. No write may be in progress.
func (n *Node) Clear() {
	n.ResetLog(raftlog.Position{}, &peerpb.Membership{})
	n.hardState, n.pendingWrite = storage.HardState{}, Write{}
	n.Restart()
}

// HardState returns the state as of the last HandleReady.
func (n *Node) HardState() storage.HardState { return n.hardState }

// Role returns the role as of the last HandleReady.
func (n *Node) Role() Role { return n.softState.RaftState }

// LeaderID returns the member that is believed to lead, or 0.
func (n *Node) LeaderID() uint64 { return n.softState.Lead }

// Applied returns the position of the last entry or snapshot given to the Host.
func (n *Node) Applied() raftlog.Position { return n.applied }

// Membership returns the applied membership, which must not be modified.
func (n *Node) Membership() *peerpb.Membership { return n.membership }

// LastPosition includes entries that are not durable yet.
func (n *Node) LastPosition() raftlog.Position { return n.log.getLastPosition() }

// HasEntry reports whether the entry at position is in memory, or is the last compacted one.
func (n *Node) HasEntry(position raftlog.Position) bool {
	term, err := n.log.Term(uint64(position.Index))
	return err == nil && raftlog.Term(term) == position.Term
}

// GetEntryData returns the data of the entry at index, or nil if that is not in memory.
func (n *Node) GetEntryData(index raftlog.Index) []byte {
	if index <= n.log.compacted.Index || index > n.LastPosition().Index {
		return nil
	}
	return n.log.entries[index-n.log.compacted.Index-1].GetData()
}

// Propose appends a copy of data to a leader's log, and reports whether it did.
func (n *Node) Propose(data []byte) bool {
	return !n.isSuccessorWriting() && n.raw.Propose(data) == nil
}

// Step handles a message from another member. snapshotMembership is that of the
// message's snapshot, or nil.
func (n *Node) Step(encoded *peerpb.RaftMessage, snapshotMembership *peerpb.Membership) {
	message := decodeMessage(encoded, snapshotMembership)
	n.recordSender(message)
	switch message.GetType() {
	case MessageHeartbeat:
		n.checkHeartbeatCommit(message)
		n.recordLeaderContact(message)
	case MessageAppend, MessageSnapshot:
		n.recordLeaderContact(message)
		if !n.checkTimeline(message) {
			return
		}
	case MessagePreVote:
		n.observePreVote(message)
	case MessageRead:
		if n.isCommitIndexStale() {
			n.deferRead(message)
			return
		}
	case MessageAppendResponse:
		if n.contradictsMatchIndex(message) {
			n.resetProgress(message.GetFrom())
			return
		}
	}
	n.stepLibrary(message)
}

func (n *Node) stepLibrary(message *raftpb.Message) {
	// Step fails only for a message that it ignores, such as a removed member's.
	_ = n.raw.Step(message)
}

func (n *Node) sendMessage(message *raftpb.Message) {
	if n.isPaused(message) || message.GetType() == MessageAppend && len(message.GetEntries()) > 0 && !n.recordAppend(message) {
		return
	}
	n.extendTimeouts(message)
	n.options.Host.SendMessage(encodeMessage(message))
}

// HasReady starts the waiting reads, and reports whether HandleReady has work.
func (n *Node) HasReady() bool {
	n.startRead()
	return n.raw.HasReady() || n.pendingApply.isDue()
}

// HandleReady sends messages, extends the pending write, calls startWrite, and
// then applies committed entries, so that the disk works meanwhile. It returns the
// size of those entries. After an error the node must not be used.
func (n *Node) HandleReady(startWrite func()) (appliedSize int, err error) {
	ready := n.raw.Ready()
	if err := n.log.unloaded.readError; err != nil { // Guard UNLOADED_READ_ERROR.
		return 0, err
	}
	for _, message := range ready.Messages {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			if err := n.queueWrite(message); err != nil {
				return 0, err
			}
		case message.GetTo() == raft.LocalApplyThread:
			n.pendingApply.messages = append(n.pendingApply.messages, message)
		case message.GetType() == MessageVote:
			// A vote exists only in a term that its candidate has on disk, so
			// a member that forgot its vote learns that term when it recovers.
			n.pendingWrite.responses = append(n.pendingWrite.responses, message)
		default:
			n.sendMessage(message)
		}
	}
	if ready.SoftState != nil {
		n.updateSoftState(*ready.SoftState)
	}
	startWrite()

	if appliedSize, err = n.applyEntries(); err != nil {
		return 0, err
	}
	n.dropAppliedUnloadedEntries()
	n.completeReads(ready.ReadStates)
	return appliedSize, nil
}

func (n *Node) updateSoftState(state raft.SoftState) {
	previous := n.softState
	n.softState = state
	n.observeElection(previous)
	n.options.Host.ObserveRole()
	if state.Lead != previous.Lead {
		n.failReads()
	}
}
