package routing

// A gateway reads a watched lock once. The leader then sends its changes through a feed,
// which numbers all changes of one namespace for one gateway. Every refreshInterval, one
// request keeps the feed alive and returns its latest sequence, so the cost of idle watches
// does not grow with their number. After a gap, the feed resumes from the last sequence that
// arrived. If the leader has lost the feed, or the gap is too long, the gateway starts a
// new feed and reads each lock again; the leader then omits the values that are unchanged.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const refreshInterval = 2 * time.Second

// feed exists while its namespace has subscriptions.
type feed struct {
	setIndex
	namespace     string
	subscriptions indexedSet[*subscription]
	refreshAt     clock.Instant
	confirmedAt   clock.Instant
	feedPosition
}

// feedPosition is reset by a restart.
type feedPosition struct {
	id uint64
	// incarnation is 0 until the leader has answered.
	incarnation uint64
	// Every change up to receivedSequence has arrived. The leader has sent at least leaderSequence.
	receivedSequence, leaderSequence uint64
	// needsRestart takes effect at the next refresh, which bounds the rate of restarts.
	needsRestart bool
}

func (f *feed) countMissingChanges() uint64 {
	return max(f.leaderSequence, f.receivedSequence) - f.receivedSequence
}

func (t *watchTable) ensureFeed(namespace string) *feed {
	found, now := t.feedsByNamespace[namespace], t.router.now
	if found == nil {
		found = &feed{namespace: namespace, refreshAt: now.Add(refreshInterval), confirmedAt: now, feedPosition: feedPosition{id: t.router.allocateID()}}
		t.feedsByNamespace[namespace] = found
		t.feeds.add(found)
	}
	return found
}

// refreshSubscriptions restarts the feeds of namespaces whose leader or owner may have changed.
func (t *watchTable) refreshSubscriptions(isAffected func(namespace string) bool) {
	t.router.prefixes.refreshMirrors(isAffected)
	for _, feed := range t.feeds {
		if isAffected(feed.namespace) {
			t.restartFeed(feed)
		}
	}
}

func (t *watchTable) restartFeed(feed *feed) {
	feed.feedPosition = feedPosition{id: t.router.allocateID()}
	for _, subscription := range feed.subscriptions {
		t.scheduleReads(subscription)
	}
}

func (t *watchTable) refreshFeeds() {
	// A rejected refresh removes its feed, which moves the last one, so that is visited first.
	for _, feed := range slices.Backward(t.feeds) {
		if t.router.now < feed.refreshAt {
			continue
		}
		feed.refreshAt = t.router.now.Add(refreshInterval)
		request, missingCount := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH}, feed.countMissingChanges()
		if missingCount > 0 {
			request.AcquireId = feed.receivedSequence + 1
		}
		t.sendRequest(request, feedRequest{feed: feed}, 0, int(missingCount))
	}
}

func (t *watchTable) handleRefreshResponse(feed *feed, response *meridianv1.Response) {
	now := t.router.now
	switch {
	case response.Status == meridianv1.Status_STATUS_OK:
		feed.confirmedAt, feed.leaderSequence = now, max(feed.leaderSequence, response.NotificationCount)
		if missingCount := feed.countMissingChanges(); feed.needsRestart || missingCount > protocol.FeedHistoryLength {
			t.restartFeed(feed)
		} else if missingCount > 0 {
			feed.refreshAt = now.Add(readRetryInterval)
		}
	case !isTransient(response):
		t.endFeed(feed, response)
	case now.Sub(feed.confirmedAt) >= protocol.WatchSubscriptionTTL:
		t.endFeed(feed, newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
			"namespace %q has refused reads for %s: %s", feed.namespace, protocol.WatchSubscriptionTTL, response.Message))
	default:
		t.router.follower.Refresh()
		feed.refreshAt = now.Add(readRetryInterval)
	}
}

func (t *watchTable) endFeed(feed *feed, failure *meridianv1.Response) {
	for len(feed.subscriptions) > 0 {
		t.endSubscription(feed.subscriptions[0], failure)
	}
}

func (t *watchTable) handleChange(change *peerpb.LockChange) {
	if feed := t.feedsByNamespace[change.Namespace]; feed != nil && change.FeedIncarnation == feed.incarnation && change.Sequence == feed.receivedSequence+1 {
		feed.receivedSequence++
	}
	if subscription := t.subscriptions[lockKey{namespace: change.Namespace, name: change.State.GetName()}]; subscription != nil {
		// The copy keeps the state from retaining the whole reply.
		t.updateState(subscription, change.State.CloneVT())
	}
}
