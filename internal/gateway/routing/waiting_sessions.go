package routing

// A connection records the namespace sessions that have sent a waiting ACQUIRE, before the owner has accepted it.
// The waiters of a session that was evicted from the record stay eligible after a disconnect, until the session expires.

import (
	"cmp"
	"maps"
	"slices"
)

const (
	maxNamespaceSessionsPerGeneration = 16384
	// An identity whose connections record maxWaitingSessionsPerIdentity sessions gets
	// only minNamespaceSessionsPerGeneration in each further generation.
	maxWaitingSessionsPerIdentity     = 1 << 19
	minNamespaceSessionsPerGeneration = 8
)

type namespaceSession struct {
	namespace string
	sessionID uint64
}

// waitingSessions has two generations. When the first is full, it replaces the second.
type waitingSessions [2]sessionGeneration

type sessionGeneration struct {
	sessions map[namespaceSession]struct{}
	// chargedCount is the highest size of sessions, because a map does not shrink.
	chargedCount int
}

func (c *Connection) updateSession(namespace string, update sessionUpdate) {
	key, newest := namespaceSession{namespace: namespace, sessionID: update.sessionID}, &c.waiting[0]
	if !update.isWaiting {
		delete(newest.sessions, key)
		delete(c.waiting[1].sessions, key)
		return
	}
	if _, isRecorded := newest.sessions[key]; isRecorded {
		return
	}
	if newest.sessions == nil || c.isGenerationFull(newest) {
		c.releaseGeneration(&c.waiting[1])
		c.waiting = waitingSessions{{sessions: map[namespaceSession]struct{}{}}, *newest}
	}
	if newest.sessions[key] = struct{}{}; len(newest.sessions) > newest.chargedCount {
		newest.chargedCount++
		c.router.waitingSessionCounts[c.options.Identity]++
	}
}

func (c *Connection) isGenerationFull(generation *sessionGeneration) bool {
	size := len(generation.sessions)
	return size >= maxNamespaceSessionsPerGeneration || size >= max(generation.chargedCount, minNamespaceSessionsPerGeneration) &&
		c.router.waitingSessionCounts[c.options.Identity] >= maxWaitingSessionsPerIdentity
}

func (c *Connection) releaseGeneration(generation *sessionGeneration) {
	counts := c.router.waitingSessionCounts
	if counts[c.options.Identity] -= generation.chargedCount; counts[c.options.Identity] == 0 {
		delete(counts, c.options.Identity)
	}
	*generation = sessionGeneration{}
}

// takeWaitingSessions empties the record, and returns its sessions in a deterministic order.
func (c *Connection) takeWaitingSessions() (sessions []namespaceSession) {
	for i := range c.waiting {
		sessions = slices.AppendSeq(sessions, maps.Keys(c.waiting[i].sessions))
		c.releaseGeneration(&c.waiting[i])
	}
	slices.SortFunc(sessions, func(a, b namespaceSession) int {
		return cmp.Or(cmp.Compare(a.namespace, b.namespace), cmp.Compare(a.sessionID, b.sessionID))
	})
	return slices.Compact(sessions)
}

func (c *Connection) hasWaiters(isAffected func(namespace string) bool) bool {
	for _, generation := range c.waiting {
		for namespaceSession := range generation.sessions {
			if isAffected(namespaceSession.namespace) {
				return true
			}
		}
	}
	return false
}
