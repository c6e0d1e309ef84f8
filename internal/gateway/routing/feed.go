package routing

// A gateway reads a watched lock or prefix once. The leader then pushes its changes through a feed,
// which numbers them. Each prefix has its own feed, and the locks of one namespace share one. Every
// refreshInterval, a linearizable read keeps the feed alive and returns its latest sequence. If all
// changes up to that have arrived, the feed is confirmed as of the read's send time. So the cost of idle
// watches does not grow with their number, and a feed without a recent confirmation is stale.
//
// After a gap, the feed resumes from the last sequence that arrived. If the leader has lost the
// feed, or cannot fill the gap, the gateway starts a new feed and reads its locks again.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const refreshInterval = time.Second

// feed exists while it has subscriptions.
type feed struct {
	setIndex
	namespace     string
	subscriptions indexedSet[*subscription]
	// mirror is that of the only subscription of a prefix's feed, or else nil.
	mirror *prefixMirror
	// answeredAt is the time of the last OK.
	refreshAt, answeredAt clock.Instant
	// The subscriptions reflect every change that was acknowledged before confirmedAt.
	confirmedAt clock.Instant
	isStale     bool
	feedPosition
}

// feedPosition is reset by a restart.
type feedPosition struct {
	id uint64
	// incarnation is 0 until the leader has started the feed.
	incarnation uint64
	// Every change up to receivedSequence has arrived. The leader has numbered at least leaderSequence.
	receivedSequence, leaderSequence uint64
	// receivedSize is the part of protocol.FeedWindow that has arrived since the last refresh.
	receivedSize int
	// unreadCount subscriptions have not been read since the restart.
	unreadCount int
	// needsRestart takes effect at the next refresh, which bounds the rate of restarts.
	needsRestart bool
}

type incarnationKey struct {
	namespace   string
	incarnation uint64
}

func (t *watchTable) addFeed(namespace string) *feed {
	now := t.router.now
	added := &feed{namespace: namespace, answeredAt: now, confirmedAt: now, feedPosition: feedPosition{id: t.router.allocateID()}}
	added.scheduleRefresh(now)
	t.feeds.add(added)
	return added
}

func (t *watchTable) removeFeed(removed *feed) {
	if removed.mirror == nil {
		delete(t.lockFeeds, removed.namespace)
	}
	delete(t.feedsByIncarnation, incarnationKey{removed.namespace, removed.incarnation})
	t.feeds.remove(removed)
}

// scheduleRefresh aligns the refreshes of all feeds, so that they share batches.
func (f *feed) scheduleRefresh(now clock.Instant) {
	f.refreshAt = now.Add(refreshInterval - time.Duration(now)%refreshInterval)
}

// refreshSubscriptions restarts the feeds of namespaces whose leader or owner may have changed.
func (t *watchTable) refreshSubscriptions(isAffected func(namespace string) bool) {
	for _, feed := range t.feeds {
		if isAffected(feed.namespace) {
			t.restartFeed(feed)
		}
	}
}

func (t *watchTable) restartFeed(feed *feed) {
	delete(t.feedsByIncarnation, incarnationKey{feed.namespace, feed.incarnation})
	feed.feedPosition = feedPosition{id: t.router.allocateID()}
	if feed.mirror != nil {
		feed.mirror.leaderCursor, feed.mirror.isReading, feed.refreshAt = "", false, t.router.now
		return
	}
	feed.unreadCount = len(feed.subscriptions)
	for _, subscription := range feed.subscriptions {
		subscription.isUnread = true
		t.scheduleReads(subscription)
	}
}

// acceptIncarnation takes that of a successful response.
func (t *watchTable) acceptIncarnation(feed *feed, incarnation uint64) {
	if feed.incarnation == 0 {
		feed.incarnation, t.feedsByIncarnation[incarnationKey{feed.namespace, incarnation}] = incarnation, feed
	}
	feed.needsRestart = feed.needsRestart || incarnation != feed.incarnation
}

func (t *watchTable) refreshFeeds() {
	now := t.router.now
	// Removing a feed moves the last one, so that is visited first.
	for _, feed := range slices.Backward(t.feeds) {
		if t.updateStaleness(feed); now < feed.refreshAt {
			continue
		}
		switch feed.scheduleRefresh(now); {
		case feed.mirror == nil:
			t.sendRefresh(feed, 0, 0)
		case !t.expireFollowers(feed.subscriptions[0]):
		case feed.incarnation == 0:
			t.readPage(feed)
		default:
			t.sendRefresh(feed, t.selectReader(feed), flowcontrol.GetResponseCost(feed.receivedSize))
		}
	}
}

func (t *watchTable) sendRefresh(feed *feed, identity protocol.IdentityID, responseCost int) {
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH}
	if feed.receivedSize = 0; feed.receivedSequence < feed.leaderSequence {
		request.AcquireId = feed.receivedSequence + 1
	}
	t.sendRequest(request, feedRequest{feed: feed, missingSequence: request.AcquireId}, identity, responseCost)
}

func (t *watchTable) handleRefreshResponse(refresh feedRequest, response *meridianv1.Response) {
	feed := refresh.feed
	if response.Status != meridianv1.Status_STATUS_OK {
		t.handleFeedFailure(feed, response)
		return
	}
	// The leader sends the missing changes before the response, if it still has them.
	if t.acceptIncarnation(feed, response.Incarnation); feed.needsRestart || feed.receivedSequence < refresh.missingSequence {
		t.restartFeed(feed)
		return
	}
	t.confirmFeed(refresh, response)
}

func (t *watchTable) handleFeedFailure(feed *feed, failure *meridianv1.Response) {
	switch now := t.router.now; {
	case !isTransient(failure):
		t.endFeed(feed, failure)
	case now.Sub(feed.answeredAt) >= protocol.WatchSubscriptionTTL:
		t.endFeed(feed, newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
			"namespace %q has rejected reads for %s: %s", feed.namespace, protocol.WatchSubscriptionTTL, failure.Message))
	default:
		t.router.follower.Refresh()
		feed.refreshAt = now.Add(readRetryInterval)
	}
}

// confirmFeed takes a successful response to read, which has the feed's latest sequence.
func (t *watchTable) confirmFeed(read feedRequest, response *meridianv1.Response) {
	feed := read.feed
	feed.raiseLeaderSequence(response.NotificationCount, t.router.now)
	if feed.receivedSequence < response.NotificationCount || feed.needsRestart || feed.unreadCount > 0 || feed.mirror.hasStagedStates() {
		return
	}
	feed.confirmedAt = max(feed.confirmedAt, read.sentAt)
	if t.updateStaleness(feed); feed.mirror != nil {
		feed.mirror.revision = max(feed.mirror.revision, response.Token) // A refresh returns the namespace's revision.
		t.startWatches(feed.subscriptions[0], response.Id)
	}
}

func (f *feed) raiseLeaderSequence(sequence uint64, now clock.Instant) {
	hadGap := f.receivedSequence < f.leaderSequence
	if f.leaderSequence = max(f.leaderSequence, sequence); f.receivedSequence < f.leaderSequence && !hadGap {
		f.refreshAt = min(f.refreshAt, now.Add(readRetryInterval))
	}
}

func (t *watchTable) updateStaleness(feed *feed) {
	if isStale := t.router.now.Sub(feed.confirmedAt) > protocol.MaxWatchLag; isStale != feed.isStale {
		feed.isStale = isStale
		for _, subscription := range feed.subscriptions {
			t.notifyWatches(subscription)
		}
	}
}

func (t *watchTable) endFeed(feed *feed, failure *meridianv1.Response) {
	for _, subscription := range slices.Clone(feed.subscriptions) {
		t.endSubscription(subscription, failure)
	}
}

func (t *watchTable) handleChange(change *peerpb.LockChange) {
	feed := t.feedsByIncarnation[incarnationKey{change.Namespace, change.FeedIncarnation}]
	if feed == nil {
		return
	}
	// The states of a lock are ordered by their revisions, so they need not wait for a gap to be filled.
	if found := t.subscriptions[subscriptionKey{namespace: change.Namespace, name: change.State.GetName()}]; found != nil && found.feed == feed {
		t.updateState(found, change.State.CloneVT())
	}
	if feed.receivedSize += change.SizeVT(); feed.receivedSize >= protocol.FeedWindow/4 {
		feed.refreshAt = t.router.now
	}
	isNext := change.Sequence-change.EarlierCount <= feed.receivedSequence+1 && feed.receivedSequence < change.Sequence
	if !isNext || feed.mirror != nil && change.State.GetRevision() < feed.mirror.stagedRevision {
		feed.raiseLeaderSequence(change.Sequence, t.router.now)
	} else if feed.receivedSequence = change.Sequence; feed.mirror != nil {
		t.applyPage(feed.subscriptions[0], convertChange(change))
	}
}
