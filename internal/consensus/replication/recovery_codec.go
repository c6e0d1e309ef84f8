package replication

// These functions convert between the messages of package recovery and the wire.

import (
	"maps"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/consensus/recovery"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func encodeQuery(query recovery.Query, applied *peerpb.Membership) *peerpb.ReplicationMessage {
	encoded := &peerpb.RecoveryQuery{
		Nonce: query.Nonce, Incarnations: encodeIncarnations(query.Incarnations), Lineage: applied.Lineage,
	}
	return &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_RecoveryQuery{RecoveryQuery: encoded}}
}

func decodeQuery(query *peerpb.RecoveryQuery) recovery.Query {
	return recovery.Query{Nonce: query.Nonce, Incarnations: decodeIncarnations(query.Incarnations)}
}

func encodeJoinRequest(request recovery.JoinRequest) *peerpb.ReplicationMessage {
	encoded := &peerpb.JoinRequest{
		MemberId: request.RequestID, MembershipIndex: uint64(request.MembershipIndex), Incarnation: uint64(request.Incarnation),
		MachineIds: request.MachineIDs, StoreId: request.StoreID,
	}
	return &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_JoinRequest{JoinRequest: encoded}}
}

func encodeReply(reply recovery.Reply) *peerpb.ReplicationMessage {
	committed := reply.Committed
	return &peerpb.ReplicationMessage{Body: &peerpb.ReplicationMessage_RecoveryReply{RecoveryReply: &peerpb.RecoveryReply{
		Nonce:             reply.Nonce,
		Term:              uint64(reply.Term),
		LastTerm:          uint64(reply.Last.Term),
		LastIndex:         uint64(reply.Last.Index),
		Membership:        encodeMembership(reply.Membership),
		IsLeader:          reply.IsLeader,
		BootId:            reply.BootID,
		Proof:             peerpb.Proof(reply.Proof),
		Incarnations:      encodeIncarnations(reply.Incarnations),
		IsLeaderless:      reply.IsLeaderless,
		IsStoreUnverified: reply.IsStoreUnverified,
		JoinId:            reply.JoinID,
		MachineIds:        reply.MachineIDs,
		StoreId:           reply.StoreID,
		Committed: &peerpb.CommittedEntry{
			Term: uint64(committed.Position.Term), Index: uint64(committed.Position.Index), CommitTerm: uint64(committed.CommitTerm),
		},
	}}}
}

func decodeReply(reply *peerpb.RecoveryReply) recovery.Reply {
	committed := reply.Committed
	return recovery.Reply{
		Nonce:             reply.Nonce,
		Term:              raftlog.Term(reply.Term),
		Last:              raftlog.NewPosition(reply.LastTerm, reply.LastIndex),
		Membership:        decodeMembership(reply.Membership),
		IsLeader:          reply.IsLeader,
		IsLeaderless:      reply.IsLeaderless,
		BootID:            reply.BootId,
		IsStoreUnverified: reply.IsStoreUnverified,
		JoinID:            reply.JoinId,
		MachineIDs:        reply.MachineIds,
		StoreID:           reply.StoreId,
		Proof:             recovery.Proof(reply.Proof),
		Incarnations:      decodeIncarnations(reply.Incarnations),
		Committed: recovery.CommittedEntry{
			Position: raftlog.NewPosition(committed.GetTerm(), committed.GetIndex()), CommitTerm: raftlog.Term(committed.GetCommitTerm()),
		},
	}
}

func encodeMembership(membership recovery.Membership) *peerpb.Membership {
	encoded := &peerpb.Membership{
		Index: uint64(membership.Index), FoundingHash: membership.FoundingHash, Lineage: membership.Lineage,
		MachinesTerm: uint64(membership.MachinesTerm),
	}
	for _, member := range membership.Members {
		encoded.Members = append(encoded.Members, &peerpb.Member{
			Id: member.ID, Node: member.Node, Learner: member.IsLearner,
			RejoinRequestId: member.RejoinRequestID, RejoinTerm: uint64(member.RejoinTerm),
			MachineId: member.MachineID, StoreId: member.StoreID,
		})
	}
	return encoded
}

func decodeMembership(encoded *peerpb.Membership) recovery.Membership {
	membership := recovery.Membership{
		Index: raftlog.Index(encoded.GetIndex()), FoundingHash: encoded.GetFoundingHash(), Lineage: encoded.GetLineage(),
		MachinesTerm: raftlog.Term(encoded.GetMachinesTerm()),
	}
	for _, member := range encoded.GetMembers() {
		membership.Members = append(membership.Members, recovery.Member{
			ID: member.Id, Node: member.Node, IsLearner: member.Learner,
			RejoinRequestID: member.RejoinRequestId, RejoinTerm: raftlog.Term(member.RejoinTerm),
			MachineID: member.MachineId, StoreID: member.StoreId,
		})
	}
	return membership
}

func encodeIncarnations(incarnations recovery.Incarnations) (encoded []*peerpb.Incarnation) {
	for _, node := range slices.Sorted(maps.Keys(incarnations)) {
		encoded = append(encoded, &peerpb.Incarnation{Node: node, Number: uint64(incarnations[node])})
	}
	return encoded
}

func decodeIncarnations(encoded []*peerpb.Incarnation) recovery.Incarnations {
	if len(encoded) == 0 {
		return nil
	}
	incarnations := recovery.Incarnations{}
	for _, incarnation := range encoded {
		// The name is retained, and must not retain the frame of an append or a snapshot.
		incarnations[strings.Clone(incarnation.Node)] = recovery.Incarnation(incarnation.Number)
	}
	return incarnations
}
