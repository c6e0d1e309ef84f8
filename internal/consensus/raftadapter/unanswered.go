package raftadapter

// The library lets a leader that can send but not receive lead for up to four election timeouts, and its heartbeats
// prevent an election meanwhile. With Options.PausesWhenUnanswered, it sends none after one timeout, as if it
// were cut off in both directions. It keeps its role, and resumes when a majority is heard again.

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

func (n *Node) recordSender(message *raftpb.Message) {
	if !n.options.PausesWhenUnanswered {
		return
	}
	if n.heardAt == nil {
		n.heardAt = map[uint64]clock.Instant{}
	}
	n.heardAt[message.GetFrom()] = n.environment.Now()
}

// isPaused reports whether a leader must drop message.
func (n *Node) isPaused(message *raftpb.Message) bool {
	if !n.options.PausesWhenUnanswered || message.GetType() != MessageHeartbeat && message.GetType() != MessageAppend {
		return false
	}
	since, voterCount, heardCount := n.environment.Now().Add(-n.options.ElectionTimeout), 0, 0
	for _, member := range n.membership.Members {
		if member.Learner {
			continue
		}
		if voterCount++; member.Id == n.hardState.MemberID || max(n.heardAt[member.Id], n.unansweredFrom) >= since {
			heardCount++
		}
	}
	return 2*heardCount <= voterCount
}
