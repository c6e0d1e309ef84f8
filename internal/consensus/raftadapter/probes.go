package raftadapter

// Until a member has acknowledged an entry of its leader's term, the library answers
// each of its heartbeat responses with the same append, of up to maxAppendSize. Each
// read sends a heartbeat. So a member that was paused across an election, as the
// previous leader typically was, answers hundreds at once when it resumes, and the
// copies would occupy the leader and its network link for seconds.

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// sentAppend is the last append with entries that was sent to a member.
type sentAppend struct {
	// term is the leader's, and previousIndex precedes the entries.
	term          raftlog.Term
	previousIndex raftlog.Index
	sentAt        clock.Instant
}

// recordAppend reports false if message repeats an append within half a heartbeat
// interval. The response to the next heartbeat repeats it again if it was lost.
func (n *Node) recordAppend(message *raftpb.Message) bool {
	last, next := n.sentAppends[message.GetTo()], sentAppend{raftlog.Term(message.GetTerm()), raftlog.Index(message.GetIndex()), n.environment.Now()}
	if next.term == last.term && next.previousIndex == last.previousIndex && next.sentAt.Sub(last.sentAt) < n.HeartbeatInterval()/2 {
		return false
	}
	n.sentAppends[message.GetTo()] = next
	return true
}
