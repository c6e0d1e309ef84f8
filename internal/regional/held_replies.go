package regional

// While the state has uncommitted entries, each reply waits for the commit of the last one (early_apply.go). A gateway
// that counts that entry's syncs gets the reply once the leader has synced it, and waits in its stead.
// Each gateway's replies keep their order. Only renewals do not wait, because they must outlast a stalled disk.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// holdState is the outbox's view of the log, for one term.
type holdState struct {
	// earlyIndex is the last entry that was applied early.
	earlyIndex, commitIndex uint64
	// holding are the gateways that have held replies.
	holding []*pendingReply
	// heldActions is in the order of their indexes.
	heldActions []heldAction
}

// heldAction sends a message that shows the state at index to a recipient other than a gateway.
type heldAction struct {
	index uint64
	send  func()
}

// heldReplies is for one gateway and one term.
type heldReplies struct {
	held []heldReply
	// acceptsEarlyReply is from the gateway's last write batch.
	acceptsEarlyReply bool
	// observedIndex is the last applied entry whose syncs the gateway counts.
	observedIndex uint64
	// quorumKey is that of the last early reply, or 0. unconfirmedIndex is its entry, until the gateway is told of that commit.
	quorumKey, unconfirmedIndex uint64
}

type heldReply struct {
	index      uint64
	isObserved bool
	message    *peerpb.BatchReply
}

// holdUntilCommit precedes the early application of the entry at index, whose syncs the gateways of observers count.
func (o *outbox) holdUntilCommit(index uint64, observers []string) {
	o.earlyIndex = index
	for _, node := range observers {
		o.findRecipient(node).observedIndex = index
	}
}

func (o *outbox) findRecipient(node string) *pendingReply {
	id := o.getGatewayID(node)
	return o.replies[id]
}

// appendRecipients makes the other gateways that get output from the entry being applied count its syncs too.
func (o *outbox) appendRecipients(observers []string) []string {
	for _, reply := range o.unsent {
		if reply.acceptsEarlyReply && reply.observedIndex != o.earlyIndex {
			observers, reply.observedIndex = append(observers, reply.gateway), o.earlyIndex
		}
	}
	return observers
}

func (o *outbox) sendOrHoldReply(reply *pendingReply, message *peerpb.BatchReply, lane peerpb.Lane) {
	if o.earlyIndex <= o.commitIndex || lane == peerpb.Lane_LANE_CONTROL {
		o.sendFinalReply(reply, message, lane)
		return
	}
	if len(reply.held) == 0 {
		o.holding = append(o.holding, reply)
	}
	reply.held = append(reply.held, heldReply{o.earlyIndex, reply.observedIndex == o.earlyIndex, message})
}

// runAfterCommit calls send once the present state is committed, unless the term ends before that.
func (o *outbox) runAfterCommit(send func()) {
	if o.earlyIndex > o.commitIndex { // Guard EARLY_COPIES
		o.heldActions = append(o.heldActions, heldAction{o.earlyIndex, send})
	} else {
		send()
	}
}

// recordCommit runs the actions that wait for index.
func (o *outbox) recordCommit(index uint64) {
	count := 0
	for o.commitIndex = index; count < len(o.heldActions) && o.heldActions[count].index <= index; count++ {
		o.heldActions[count].send()
	}
	o.heldActions = slices.Delete(o.heldActions, 0, count)
}

// releaseReplies sends what commitIndex or quorum allows.
func (o *outbox) releaseReplies(quorum replication.SyncQuorum) {
	o.holding = slices.DeleteFunc(o.holding, func(reply *pendingReply) bool {
		dueCount := 0
		for i, held := range reply.held {
			if held.index <= o.commitIndex || held.isObserved && held.index <= quorum.SyncedIndex {
				dueCount = i + 1
			}
		}
		for _, held := range reply.held[:dueCount] {
			if held.index <= o.commitIndex {
				o.sendFinalReply(reply, held.message, peerpb.Lane_LANE_DATA)
			} else {
				o.sendEarlyReply(reply, held, quorum)
			}
		}
		reply.held = slices.Delete(reply.held, 0, dueCount)
		return len(reply.held) == 0
	})
}

func (o *outbox) sendFinalReply(reply *pendingReply, message *peerpb.BatchReply, lane peerpb.Lane) {
	if lane == peerpb.Lane_LANE_DATA {
		o.addCommitIndex(reply, message)
	}
	o.environment.Send(&peerpb.Envelope{
		To: reply.gateway, ToRole: meridianv1.Role_ROLE_GATEWAY, Lane: lane, Body: &peerpb.Envelope_BatchReply{BatchReply: message},
	})
}

func (o *outbox) sendEarlyReply(reply *pendingReply, held heldReply, quorum replication.SyncQuorum) {
	o.addCommitIndex(reply, held.message)
	reply.quorumKey, reply.unconfirmedIndex = quorum.Key, held.index
	o.earlyReplyCount++
	early := &peerpb.EarlyReply{
		Reply: held.message, Entry: &peerpb.LogProgress{QuorumKey: quorum.Key, Index: held.index}, FollowerCount: uint32(quorum.FollowerCount),
	}
	o.environment.Send(&peerpb.Envelope{
		To: reply.gateway, ToRole: meridianv1.Role_ROLE_GATEWAY, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_EarlyReply{EarlyReply: early},
	})
}

func (o *outbox) addCommitIndex(reply *pendingReply, message *peerpb.BatchReply) {
	if reply.quorumKey != 0 {
		message.Committed = &peerpb.LogProgress{QuorumKey: reply.quorumKey, Index: o.commitIndex}
	}
	if reply.unconfirmedIndex <= o.commitIndex {
		reply.unconfirmedIndex = 0
	}
}

// confirmEarlyReplies runs once per tick, for a gateway that has missed a sync notice and gets no later reply.
func (o *outbox) confirmEarlyReplies() {
	for _, reply := range o.replies[1:] {
		if reply.unconfirmedIndex != 0 && reply.unconfirmedIndex <= o.commitIndex {
			o.sendFinalReply(reply, &peerpb.BatchReply{}, peerpb.Lane_LANE_DATA)
		}
	}
}

// dropHeldReplies ends a term.
func (o *outbox) dropHeldReplies() {
	o.confirmEarlyReplies()
	o.holdState = holdState{}
	for _, reply := range o.replies[1:] {
		reply.heldReplies = heldReplies{}
	}
}
