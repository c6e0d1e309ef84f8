package clientcore

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxShardLength keeps one shard's maintenance, during which no call proceeds, near 1 ms.
	maxShardLength = min(1024, protocol.MaxSessionsPerRenewal)
	// namespaceClassCount is the number of shards that fill at the same time.
	namespaceClassCount = 32
)

// namespaceSessionShard is a set of namespace sessions that are renewed together. Most clients have one.
type namespaceSessionShard struct {
	// namespaceSessions is in creation order. Ended ones stay until the next maintenance.
	namespaceSessions []*namespaceSession
	// maintenanceAt is no later than any of their next renewals or expiries.
	maintenanceAt clock.Instant
	renewalPhase  time.Duration
	// namespaceClass is a hash that all namespaces of the shard share, so that few RENEW
	// requests cover it. The first shard takes any namespace.
	namespaceClass uint32
}

func (c *Core) addShard(namespaceClass uint32) {
	c.shards = append(c.shards, &namespaceSessionShard{
		maintenanceAt: clock.Never, renewalPhase: time.Duration(c.random.Int64N(int64(time.Hour))), namespaceClass: namespaceClass,
	})
}

func (c *Core) addToShard(a *namespaceSession) {
	class := crc32.ChecksumIEEE([]byte(a.namespace)) % namespaceClassCount
	index := slices.IndexFunc(c.shards, func(shard *namespaceSessionShard) bool {
		return len(shard.namespaceSessions) < maxShardLength && (shard == c.shards[0] || shard.namespaceClass == class)
	})
	if index < 0 {
		index = len(c.shards)
		c.addShard(class)
	}
	a.shard = c.shards[index]
	a.shard.namespaceSessions = append(a.shard.namespaceSessions, a)
}

// listNamespaceSessions returns a new slice, which may include ended namespace sessions.
func (c *Core) listNamespaceSessions() (namespaceSessions []*namespaceSession) {
	for _, shard := range c.shards {
		namespaceSessions = append(namespaceSessions, shard.namespaceSessions...)
	}
	return namespaceSessions
}

func (c *Core) scheduleMaintenance(a *namespaceSession) {
	dueAt := a.renewAt
	if a.deadline != clock.Never {
		dueAt = min(dueAt, a.deadline.Add(-expiryMargin))
	}
	a.shard.maintenanceAt, c.maintenanceAt = min(a.shard.maintenanceAt, dueAt), min(c.maintenanceAt, dueAt)
}

// maintainNamespaceSessions maintains the shards that are due.
func (c *Core) maintainNamespaceSessions() {
	for _, shard := range c.shards {
		if c.now >= shard.maintenanceAt {
			c.maintainShard(shard)
		}
	}
	c.maintenanceAt = clock.Never
	for _, shard := range c.shards {
		c.maintenanceAt = min(c.maintenanceAt, shard.maintenanceAt)
	}
}

// maintainShard ends the namespace sessions that are expired or unused, and renews
// those that are due.
func (c *Core) maintainShard(shard *namespaceSessionShard) {
	cause := errDeadlinePassed
	if c.disconnectCause != nil {
		cause = fmt.Errorf("%w: no gateway is reachable: %s", cause, c.disconnectCause.Error())
	}
	for _, a := range shard.namespaceSessions {
		if !a.isEnded && (c.isTooOldToReuse(a) || a.deadline <= c.now.Add(2*expiryMargin)) {
			c.endNamespaceSession(a, cause)
		}
	}
	shard.namespaceSessions = slices.DeleteFunc(shard.namespaceSessions, func(a *namespaceSession) bool { return a.isEnded })
	c.sendDueRenewals(shard)
	shard.maintenanceAt = clock.Never
	for _, a := range shard.namespaceSessions {
		c.scheduleMaintenance(a)
	}
}
