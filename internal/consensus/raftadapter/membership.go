package raftadapter

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// ChangeType is the effect of a membership change on one member ID.
type ChangeType = raftpb.ConfChangeType

// The types of membership change. ChangeAddVoter also promotes a learner.
// ChangeMetadata affects no member, and takes the ID 0, which the library ignores.
const (
	ChangeAddVoter   = raftpb.ConfChangeAddNode
	ChangeAddLearner = raftpb.ConfChangeAddLearnerNode
	ChangeRemove     = raftpb.ConfChangeRemoveNode
	ChangeMetadata   = raftpb.ConfChangeUpdateNode
)

// ProposeMembership logs the resulting membership beside the library's change, and
// reports whether it did. The previous change must have been applied.
func (n *Node) ProposeMembership(kind ChangeType, memberID uint64, result *peerpb.Membership) bool {
	return n.raw.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &memberID, Context: protocol.Marshal(result)}) == nil
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *peerpb.Membership, error) {
	change, membership := &raftpb.ConfChange{}, &peerpb.Membership{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = membership.UnmarshalVT(change.GetContext())
	}
	return change, membership, err
}

// FindCommittedLineage returns the lineage that the node has once it has applied its
// committed entries. Applying them reports an entry that cannot be decoded.
func (n *Node) FindCommittedLineage() uint64 {
	for _, entry := range slices.Backward(n.log.entries) {
		if entry.GetType() != raftpb.EntryNormal && getEntryPosition(entry).Index <= n.hardState.Commit {
			_, membership, _ := decodeMembershipChange(entry)
			return membership.Lineage
		}
	}
	return n.membership.Lineage
}

func (n *Node) applyMembershipChange(entry *raftpb.Entry) error {
	change, membership, err := decodeMembershipChange(entry)
	if err != nil {
		return fmt.Errorf("decode the membership change at index %d: %w", entry.GetIndex(), err)
	}
	membership.Index = entry.GetIndex()
	n.membership = membership
	n.raw.ApplyConfChange(change)
	// Saves the commit index, so that a restart finds this membership.
	n.pendingWrite.NeedsSync = true
	n.options.Host.ApplyMembership(membership)
	return nil
}

// FindMember returns the member of membership with id, or nil.
func FindMember(membership *peerpb.Membership, id uint64) *peerpb.Member {
	for _, member := range membership.Members {
		if member.Id == id {
			return member
		}
	}
	return nil
}

// HasMembership reports whether message has a snapshot or a membership change.
func HasMembership(message *peerpb.RaftMessage) bool {
	return message.Snapshot != nil || slices.ContainsFunc(message.Entries, func(entry *peerpb.RaftEntry) bool {
		return raftpb.EntryType(entry.Type) != raftpb.EntryNormal
	})
}
