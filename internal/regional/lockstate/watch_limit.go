package lockstate

// Each gateway limits an identity's watches, but a leader has those of all gateways and identities. So it
// divides its memory for them as it does that of the tables.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// maxWatchSize lets one identity have 2.5 million subscriptions with short names.
	maxWatchSize = 512 << 20
	// These are the bytes of each record, besides its name and its changeLog.
	subscriptionSize = 144
	feedSize         = 512
	prefixSize       = 512
)

// chargeWatches adds size, which may be negative, to the memory of identity.
func (t *Table) chargeWatches(identity protocol.IdentityID, size int) {
	t.watchers.sizesByIdentity.AddSize(identity, size)
	addWatchSize(&t.shared.watchCapacity, identity, size)
}

func addWatchSize(capacity *lockstore.GroupCapacity, identity protocol.IdentityID, size int) {
	capacity.Size += size
	capacity.SizesByIdentity.AddSize(identity, size)
}

// dropWatchers ends every feed of the table. The gateways notice that at their next refresh.
func (t *Table) dropWatchers() {
	if t.watchers == nil {
		return
	}
	for identity, size := range t.watchers.sizesByIdentity.Flush() {
		addWatchSize(&t.shared.watchCapacity, identity, -size)
	}
	t.watchers = nil
}

// admitWatch returns false if it has rejected c. A running watch would retry RESOURCE_EXHAUSTED forever.
func (t *Table) admitWatch(c *call) bool {
	capacity := &t.shared.watchCapacity
	share := capacity.GetIdentityShare()
	if capacity.Size < share {
		return true
	}
	size := capacity.SizesByIdentity.Flush()[c.identity]
	if size >= share {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the identity's watches at the leader of namespace %s (%d bytes) have reached its share (%d bytes)", t.Namespace.Name, size, share)
	}
	return size < share
}

// admitSubscription accepts a lock that the gateway watches already in the feed source, or in only one
// other. So the restart of a feed ends no watch, although the previous feed has yet to expire.
func (t *Table) admitSubscription(c *call, source *feed) bool {
	otherCount := 0
	for _, existing := range t.watchers.subscriptions[c.request.Name] {
		if existing.feed == source {
			return true
		}
		if existing.feed.gateway == c.route.Gateway {
			otherCount++
		}
	}
	return otherCount == 1 || t.admitWatch(c)
}
