package routing

// A local leader sends its reply as soon as it has synced the entry, and each follower sends a notice when it has.
// The gateway holds the reply until those are a majority, or the leader reports the commit (docs/design/early-replies.md).

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// A gateway that lacks an entry's notices after syncNoticeTimeout accepts no early replies for earlyReplySuspension.
// The leader reports a commit only with its next reply or tick.
const (
	syncNoticeTimeout    = 200 * time.Millisecond
	earlyReplySuspension = 5 * time.Second
)

// earlyReplies is the state of one group.
type earlyReplies struct {
	// held are from leader, have one quorum key, and are in the order of their arrival.
	held                []*peerpb.EarlyReply
	leader              string
	committed, released *peerpb.LogProgress
	followers           []followerSync
	// sample is nil, or a reply that arrived at sampledAt.
	sample                    *peerpb.EarlyReply
	sampledAt, suspendedUntil clock.Instant
}

// followerSync is the latest notice from node.
type followerSync struct {
	node   string
	synced *peerpb.LogProgress
}

func coversEntry(progress, entry *peerpb.LogProgress) bool {
	return progress.GetQuorumKey() == entry.QuorumKey && progress.GetIndex() >= entry.Index // Guard EARLY_SAME_KEY
}

func (e *earlyReplies) hasMajority(reply *peerpb.EarlyReply) bool {
	count := 0
	for _, follower := range e.followers {
		if coversEntry(follower.synced, reply.Entry) {
			count++
		}
	}
	return count >= int(reply.FollowerCount) // Guard EARLY_MAJORITY
}

// findEarlyGroup returns the group that sent envelope, or nil if progress is.
func (r *Router) findEarlyGroup(envelope *peerpb.Envelope, progress *peerpb.LogProgress) *group {
	if progress.GetQuorumKey() == 0 {
		return nil
	}
	return r.findGroup(envelope.FromGroup)
}

// acceptsEarlyReplies is false for another region, to which notices would cost more than they gain.
func (g *group) acceptsEarlyReplies() bool {
	return g.isLocal() && g.router.now >= g.early.suspendedUntil
}

func (g *group) holdEarlyReply(from string, reply *peerpb.EarlyReply) {
	early := &g.early
	if committed := reply.Reply.GetCommitted(); committed != nil {
		g.recordCommit(committed)
	}
	if from != g.leader {
		return
	}
	if len(early.held) > 0 && early.held[0].Entry.QuorumKey != reply.Entry.QuorumKey {
		early.held = nil // They count as lost.
	}
	if early.sample == nil {
		early.sample, early.sampledAt = reply, g.router.now
	}
	early.held, early.leader = append(early.held, reply), from
	g.releaseEarlyReplies()
}

func (g *group) recordCommit(committed *peerpb.LogProgress) {
	g.early.committed = committed
	g.releaseEarlyReplies()
}

func (g *group) recordSync(from string, synced *peerpb.LogProgress) {
	early := &g.early
	switch index := slices.IndexFunc(early.followers, func(follower followerSync) bool { return follower.node == from }); {
	case index < 0:
		early.followers = append(early.followers, followerSync{from, synced})
	case !coversEntry(early.followers[index].synced, synced):
		early.followers[index].synced = synced
	}
	g.releaseEarlyReplies()
}

func (g *group) releaseEarlyReplies() {
	for early := &g.early; len(early.held) > 0; {
		reply := early.held[0]
		if !coversEntry(early.committed, reply.Entry) && !early.hasMajority(reply) {
			return
		}
		early.held, early.released = slices.Delete(early.held, 0, 1), reply.Entry
		g.router.handleBatchReply(early.leader, reply.Reply)
	}
}

// GetReleasedEntry returns the entry of the last early reply from groupName that clients were given, or nil.
func (r *Router) GetReleasedEntry(groupName string) *peerpb.LogProgress {
	if group := r.findGroup(groupName); group != nil {
		return group.early.released
	}
	return nil
}

// checkSyncNotices runs once per tick.
func (g *group) checkSyncNotices() {
	early, now := &g.early, g.router.now
	switch {
	case early.sample == nil:
	case early.hasMajority(early.sample):
		early.sample = nil
	case now.Sub(early.sampledAt) >= syncNoticeTimeout:
		early.sample, early.suspendedUntil = nil, now.Add(earlyReplySuspension)
	}
}
