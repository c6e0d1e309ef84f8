package simulation

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// kindSet is a set of kinds of message, which a fault can be limited to or triggered by.
type kindSet uint32

const (
	kindAppend kindSet = 1 << iota
	kindAppendReply
	kindHeartbeat
	kindPreVote
	kindPreVoteReply
	kindVote
	kindVoteReply
	kindSnapshot
	kindHandover
	kindReadIndex
	kindRecovery
	kindJoin
	kindWriteBatch
	kindReadBatch
	kindBatchReply
	kindLeaderInfo
	kindDirectory
	kindLeaseRequest
	kindLeaseReply
	kindVoterReport
	kindNamespaceReport
	kindOwnershipRelease
	kindImportChunk
	kindImportReply
	kindAdmin
	kindOther

	allKinds  = kindOther<<1 - 1
	raftKinds = kindRecovery - 1
	// logKinds carry log entries or their snapshot.
	logKinds = kindAppend | kindSnapshot
)

func (set kindSet) without(other kindSet) kindSet { return set &^ other }

func classifyEnvelope(envelope *peerpb.Envelope) kindSet {
	switch body := envelope.Body.(type) {
	case *peerpb.Envelope_Replication:
		return classifyReplicationMessage(body.Replication)
	case *peerpb.Envelope_Batch:
		if body.Batch.Kind == peerpb.BatchKind_BATCH_KIND_WRITE {
			return kindWriteBatch
		}
		return kindReadBatch
	case *peerpb.Envelope_BatchReply, *peerpb.Envelope_EarlyReply:
		return kindBatchReply
	case *peerpb.Envelope_SyncNotice:
		return kindAppendReply
	case *peerpb.Envelope_LeaderInfo:
		return kindLeaderInfo
	case *peerpb.Envelope_Directory, *peerpb.Envelope_DirectoryDelta:
		return kindDirectory
	case *peerpb.Envelope_LeaseRequest:
		return kindLeaseRequest
	case *peerpb.Envelope_LeaseReply:
		return kindLeaseReply
	case *peerpb.Envelope_AcceptorReport:
		return kindVoterReport
	case *peerpb.Envelope_NamespaceReport:
		if body.NamespaceReport.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED {
			return kindOwnershipRelease
		}
		return kindNamespaceReport
	case *peerpb.Envelope_ImportChunk, *peerpb.Envelope_CopyChunk:
		return kindImportChunk
	case *peerpb.Envelope_ImportReply, *peerpb.Envelope_CopyReply:
		return kindImportReply
	case *peerpb.Envelope_AdminCall:
		return kindAdmin
	default:
		return kindOther
	}
}

func classifyReplicationMessage(message *peerpb.ReplicationMessage) kindSet {
	if message.GetJoinRequest() != nil {
		return kindJoin
	}
	if message.GetSnapshotChunk() != nil || message.GetSnapshotChunkRequest() != nil {
		return kindSnapshot
	}
	if message.GetRaft() == nil {
		return kindRecovery
	}
	switch raftpb.MessageType(message.GetRaft().Type) {
	case raftpb.MsgApp:
		return kindAppend
	case raftpb.MsgAppResp:
		return kindAppendReply
	case raftpb.MsgPreVote:
		return kindPreVote
	case raftpb.MsgPreVoteResp:
		return kindPreVoteReply
	case raftpb.MsgVote:
		return kindVote
	case raftpb.MsgVoteResp:
		return kindVoteReply
	case raftpb.MsgSnap:
		return kindSnapshot
	case raftpb.MsgTimeoutNow:
		return kindHandover
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		return kindReadIndex
	default:
		return kindHeartbeat
	}
}
