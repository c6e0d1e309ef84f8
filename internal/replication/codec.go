package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/storage"
)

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
		position := getSnapshotPosition(snapshot)
		encoded.Snapshot = &peerpb.RaftSnapshot{Term: position.Term, Index: position.Index, Data: snapshot.GetData()}
	}
	return encoded
}

// decodeMessage points into encoded; the library never writes through a field.
func decodeMessage(encoded *peerpb.RaftMessage) *raftpb.Message {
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
	if snapshot := encoded.Snapshot; snapshot != nil {
		// The library ignores a MsgSnap without a snapshot.
		if membership, _, err := decodeSnapshotHeader(snapshot.Data); err == nil {
			message.Snapshot = buildSnapshot(storage.Position{Term: snapshot.Term, Index: snapshot.Index}, membership, snapshot.Data)
		}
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
		entries[i] = &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		}
	}
	return entries
}

func encodeSnapshotHeader(membership *peerpb.Membership) []byte {
	return protowire.AppendBytes(nil, protocol.Marshal(membership))
}

func decodeSnapshotHeader(data []byte) (membership *peerpb.Membership, state []byte, err error) {
	header, size := protowire.ConsumeBytes(data)
	if size < 0 {
		return nil, nil, fmt.Errorf("membership: %w", protowire.ParseError(size))
	}
	membership = &peerpb.Membership{}
	if err := membership.UnmarshalVT(header); err != nil {
		return nil, nil, fmt.Errorf("membership: %w", err)
	}
	return membership, data[size:], nil
}

func buildSnapshot(position storage.Position, membership *peerpb.Membership, data []byte) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{
		Term: &position.Term, Index: &position.Index, ConfState: buildConfState(membership),
	}}
}

func getSnapshotPosition(snapshot *raftpb.Snapshot) storage.Position {
	return storage.Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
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
