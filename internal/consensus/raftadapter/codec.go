package raftadapter

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// MessageType is the type of peerpb.RaftMessage.Type. Its values are part of the peer protocol.
type MessageType = raftpb.MessageType

// The types of message that callers distinguish.
const (
	MessageAppend            = raftpb.MsgApp
	MessageAppendResponse    = raftpb.MsgAppResp
	MessageVote              = raftpb.MsgVote
	MessageVoteResponse      = raftpb.MsgVoteResp
	MessageSnapshot          = raftpb.MsgSnap
	MessageHeartbeat         = raftpb.MsgHeartbeat
	MessageHeartbeatResponse = raftpb.MsgHeartbeatResp
	MessageHandover          = raftpb.MsgTimeoutNow
	MessageRead              = raftpb.MsgReadIndex
	MessagePreVote           = raftpb.MsgPreVote
)

// IsCommand reports whether entry has data for the state machine.
func IsCommand(entry *peerpb.RaftEntry) bool {
	return raftpb.EntryType(entry.Type) == raftpb.EntryNormal && len(entry.Data) > 0
}

func encodeMessage(message *raftpb.Message) *peerpb.RaftMessage {
	encoded := &peerpb.RaftMessage{
		Type:       int32(message.GetType()),
		To:         message.GetTo(),
		From:       message.GetFrom(),
		Term:       message.GetTerm(),
		LogTerm:    message.GetLogTerm(),
		Index:      message.GetIndex(),
		Entries:    encodeEntries(message.GetEntries()),
		Commit:     message.GetCommit(),
		Reject:     message.GetReject(),
		RejectHint: message.GetRejectHint(),
		Context:    message.GetContext(),
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		encoded.Snapshot = encodeSnapshot(snapshot)
	}
	return encoded
}

// decodeMessage points into encoded; the library never writes through a field.
func decodeMessage(encoded *peerpb.RaftMessage, snapshotMembership *peerpb.Membership) *raftpb.Message {
	message := &raftpb.Message{
		Type:       (*raftpb.MessageType)(&encoded.Type),
		To:         &encoded.To,
		From:       &encoded.From,
		Term:       &encoded.Term,
		LogTerm:    &encoded.LogTerm,
		Index:      &encoded.Index,
		Entries:    decodeEntries(encoded.Entries),
		Commit:     &encoded.Commit,
		Reject:     &encoded.Reject,
		RejectHint: &encoded.RejectHint,
		Context:    encoded.Context,
	}
	// The library ignores a MsgSnap without a snapshot.
	if snapshot := encoded.Snapshot; snapshot != nil && snapshotMembership != nil {
		message.Snapshot = buildSnapshot(raftlog.NewPosition(snapshot.Term, snapshot.Index), snapshotMembership, snapshot.Data)
	}
	return message
}

func encodeEntries(entries []*raftpb.Entry) []*peerpb.RaftEntry {
	encoded := make([]*peerpb.RaftEntry, len(entries))
	for i, entry := range entries {
		encoded[i] = &peerpb.RaftEntry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.GetData(),
		}
	}
	return encoded
}

func decodeEntries(encoded []*peerpb.RaftEntry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded))
	for i, entry := range encoded {
		entries[i] = decodeEntry(entry)
	}
	return entries
}

func decodeEntry(entry *peerpb.RaftEntry) *raftpb.Entry {
	return &raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data}
}

func encodeSnapshot(snapshot *raftpb.Snapshot) *peerpb.RaftSnapshot {
	metadata := snapshot.GetMetadata()
	return &peerpb.RaftSnapshot{Term: metadata.GetTerm(), Index: metadata.GetIndex(), Data: snapshot.GetData()}
}

func buildSnapshot(position raftlog.Position, membership *peerpb.Membership, data []byte) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{
		Term: new(uint64(position.Term)), Index: new(uint64(position.Index)), ConfState: buildConfState(membership),
	}}
}

func getSnapshotPosition(snapshot *raftpb.Snapshot) raftlog.Position {
	return raftlog.NewPosition(snapshot.GetMetadata().GetTerm(), snapshot.GetMetadata().GetIndex())
}

func buildConfState(membership *peerpb.Membership) *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, member := range membership.Members {
		if member.Learner {
			state.Learners = append(state.Learners, member.Id)
		} else {
			state.Voters = append(state.Voters, member.Id)
		}
	}
	return state
}
