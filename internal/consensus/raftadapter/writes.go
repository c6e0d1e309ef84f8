package raftadapter

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Write is everything that arrived during the previous write.
type Write struct {
	// Snapshot, if set, replaces the log before Entries are appended.
	Snapshot *peerpb.RaftSnapshot
	Entries  []*peerpb.RaftEntry
	// NeedsSync is false if only the commit index changed.
	NeedsSync bool
	// responses are acknowledgements and votes. They are delivered only once
	// this write and every earlier one is durable.
	responses         []*raftpb.Message
	deactivationCount int
}

// HasPendingSnapshot reports whether the next write installs a snapshot.
func (n *Node) HasPendingSnapshot() bool { return n.pendingWrite.Snapshot != nil }

// TakeWrite returns what the caller must store, with HardState, before it calls CompleteWrite.
func (n *Node) TakeWrite() (write Write) {
	write, n.pendingWrite = n.pendingWrite, Write{}
	write.deactivationCount = n.deactivationCount
	return write
}

// CompleteWrite reports that write and every earlier one is durable.
func (n *Node) CompleteWrite(write Write) {
	if write.deactivationCount == n.deactivationCount {
		n.deliverResponses(write.responses)
	}
}

// queueWrite adds a MsgStorageAppend to the memory log and to the next write.
//
// The library applies an entry only after MsgStorageAppendResp, which says no
// more than that raft.Storage has the entry. It is delivered at once, so a slow
// local disk does not delay an entry that a majority of other members has
// synced. The member's own acknowledgement still waits for its sync.
func (n *Node) queueWrite(message *raftpb.Message) error {
	write := &n.pendingWrite
	if message.Term != nil {
		term := raftlog.Term(message.GetTerm())
		if term != n.hardState.Term {
			n.options.Host.ObserveTerm()
		}
		if term != n.hardState.Term || message.GetVote() != n.hardState.Vote {
			write.NeedsSync = true
		}
		n.hardState.Term, n.hardState.Vote, n.hardState.Commit = term, message.GetVote(), raftlog.Index(message.GetCommit())
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		if err := n.options.Host.RestoreSnapshot(getSnapshotPosition(snapshot), snapshot.GetData()); err != nil {
			return err
		}
		write.Snapshot, write.Entries, write.NeedsSync = encodeSnapshot(snapshot), nil, true
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		n.log.appendEntries(entries)
		write.Entries = append(write.Entries, encodeEntries(entries)...)
		write.NeedsSync = true
	}
	for _, response := range message.GetResponses() {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			n.stepLibrary(response)
			continue
		}
		write.responses = slices.DeleteFunc(write.responses, func(earlier *raftpb.Message) bool {
			return supersedesResponse(response, earlier)
		})
		write.responses = append(write.responses, response)
	}
	return nil
}

func supersedesResponse(response, earlier *raftpb.Message) bool {
	return response.GetType() == earlier.GetType() && response.GetTo() == earlier.GetTo() &&
		response.GetTerm() == earlier.GetTerm() && response.GetReject() == earlier.GetReject() &&
		(response.GetIndex() == earlier.GetIndex() || response.GetIndex() > earlier.GetIndex() && !response.GetReject())
}

func (n *Node) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == n.hardState.MemberID {
			n.stepLibrary(response)
		} else {
			n.sendMessage(response)
		}
	}
}
