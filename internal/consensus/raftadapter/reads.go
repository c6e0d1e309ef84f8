package raftadapter

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxReadRounds bounds the leadership confirmations in flight. Reads that arrive
// meanwhile share the next one.
const maxReadRounds = 2

// leaderReadTimeout bounds the reads of a leader that has a quorum for appends but none for heartbeats.
// No gateway waits longer for an answer.
const leaderReadTimeout = 10 * time.Second

type readRound struct {
	id        uint64
	startedAt clock.Instant
	// index is the commit index that a quorum confirmed, or 0.
	index     raftlog.Index
	callbacks []func(confirmed bool)
}

type readState struct {
	// lastID starts at a random value, so that a delayed answer to an earlier
	// process cannot confirm a read of this one.
	lastID  uint64
	waiting []func(confirmed bool)
	rounds  []readRound
	// deferred are requests of other members.
	deferred []*raftpb.Message
}

// ReadIndex calls done exactly once. If confirmed is true, a quorum confirmed the
// leader after this call, and the state machine has every entry that was
// committed before it.
func (n *Node) ReadIndex(done func(confirmed bool)) {
	n.reads.waiting = append(n.reads.waiting, done)
}

func (n *Node) startRead() {
	reads := &n.reads
	if len(reads.deferred) > 0 && !n.isCommitIndexStale() {
		for _, request := range reads.deferred {
			// A deposed leader would forward the request under the ID of its sender.
			if n.raw.BasicStatus().RaftState == RoleLeader {
				n.stepLibrary(request)
			}
		}
		reads.deferred = nil
	}
	if len(reads.waiting) == 0 || len(reads.rounds) == maxReadRounds || n.softState.Lead == raft.None {
		return
	}
	if n.isCommitIndexStale() {
		return
	}
	reads.lastID++
	reads.rounds = append(reads.rounds, readRound{id: reads.lastID, startedAt: n.environment.Now(), callbacks: reads.waiting})
	reads.waiting = nil
	n.raw.ReadIndex(binary.LittleEndian.AppendUint64(nil, reads.lastID))
}

// isCommitIndexStale reports whether the node leads, and has applied no entry of its
// term or has an unproven history. Its commit index may then be below an earlier leader's,
// or below its own before a restart. The library omits the first check for a sole voter.
func (n *Node) isCommitIndexStale() bool {
	status := n.raw.BasicStatus()
	return status.RaftState == RoleLeader && (raftlog.Term(status.GetTerm()) != n.applied.Term || !n.options.Host.IsHistoryProven())
}

// deferRead keeps a forwarded read until isCommitIndexStale is false. A member's
// latest request covers its earlier ones.
func (n *Node) deferRead(request *raftpb.Message) {
	n.reads.deferred = slices.DeleteFunc(n.reads.deferred, func(earlier *raftpb.Message) bool { return earlier.GetFrom() == request.GetFrom() })
	n.reads.deferred = append(n.reads.deferred, request)
}

func (n *Node) completeReads(states []raft.ReadState) {
	reads := &n.reads
	for _, state := range states {
		id := binary.LittleEndian.Uint64(state.RequestCtx)
		// A confirmation also covers the rounds that started before its own.
		for i := slices.IndexFunc(reads.rounds, func(round readRound) bool { return round.id == id }); i >= 0; i-- {
			if reads.rounds[i].index == 0 {
				reads.rounds[i].index = raftlog.Index(state.Index)
			}
		}
	}
	// Entries of an earlier timeline may differ from the leader's (timelines.go).
	isOnTimeline := n.applied.Term.Timeline() == n.hardState.Term.Timeline()
	for isOnTimeline && len(reads.rounds) > 0 && reads.rounds[0].index != 0 && reads.rounds[0].index <= n.applied.Index {
		n.finishOldestRead(true)
	}
}

// ExpireReads fails the reads that have no proven leader, or no timely answer.
func (n *Node) ExpireReads(now clock.Instant) {
	reads := &n.reads
	isUnprovenLeader := n.Role() == RoleLeader && !n.options.Host.IsHistoryProven()
	if (n.softState.Lead == raft.None || isUnprovenLeader) && len(reads.waiting) > 0 {
		reads.rounds = append(reads.rounds, readRound{callbacks: reads.waiting})
		reads.waiting = nil
		n.failReads()
	}
	for len(reads.rounds) > 0 && now.Sub(reads.rounds[0].startedAt) > n.getReadTimeout() {
		n.finishOldestRead(false)
	}
}

// getReadTimeout is short for a follower, whose request or its answer may be lost. Each heartbeat of a
// leader repeats its pending rounds, and a failed quorum check ends them. A retry would only discard the
// responses in flight, so a slow group would confirm no renewal (journal/bugs/starved-read-rounds.md).
func (n *Node) getReadTimeout() time.Duration {
	// A sole voter gets no response for a round that precedes the removal of the others.
	isOtherVoter := func(member *peerpb.Member) bool { return !member.Learner && member.Id != n.hardState.MemberID }
	if n.Role() == RoleLeader && slices.ContainsFunc(n.membership.Members, isOtherVoter) {
		return max(leaderReadTimeout, n.getQuorumCheckInterval())
	}
	return n.getQuorumCheckInterval()
}

func (n *Node) failReads() {
	for len(n.reads.rounds) > 0 {
		n.finishOldestRead(false)
	}
}

func (n *Node) finishOldestRead(confirmed bool) {
	callbacks := n.reads.rounds[0].callbacks
	n.reads.rounds = slices.Delete(n.reads.rounds, 0, 1)
	for _, callback := range callbacks {
		callback(confirmed)
	}
}
