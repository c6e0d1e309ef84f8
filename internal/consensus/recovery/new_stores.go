package recovery

// Replies also show which members have lost their logs.

import (
	"slices"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// HasEmptyLog reports whether node has recently answered from an empty store.
func (m *Machine) HasEmptyLog(node string, now clock.Instant) bool {
	return m.hasRecentReply(node, now) && m.lastReplies[node].Last.Index == 0
}

// forgetErasedLog drops a founder's report of an earlier log once no configured node has a log, and reports whether
// that is so. Founders would otherwise pass it to each other forever. A restart of all of them has the same effect.
func (m *Machine) forgetErasedLog(local Local, now clock.Instant) bool {
	mayHaveLog := func(node string) bool {
		return node != m.options.Node && (!m.hasRecentReply(node, now) || m.lastReplies[node].Last.Index > FoundingIndex)
	}
	if local.Last.Index != FoundingIndex || slices.ContainsFunc(m.options.ListConfiguredNodes(), mayHaveLog) {
		return false
	}
	m.reportedCommitted, m.reportedMembership, m.reportedAt = CommittedEntry{local.Applied, local.Term},
		local.Membership, now
	return true
}
