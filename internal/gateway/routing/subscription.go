package routing

import (
	"crypto/sha256"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxRequestsPerFlush bounds the time for which one queue of reads or removals occupies the router.
const maxRequestsPerFlush = 64

type subscriptionKey struct {
	namespace, name string
	// isPrefix makes name a prefix.
	isPrefix bool
}

// subscription is the gateway's one registration at the leader for all watches
// of a lock or a prefix. That of a lock has ended when it has no watches.
type subscription struct {
	setIndex
	key     subscriptionKey
	feed    *feed
	watches [phaseCount]indexedSet[*watch]
	// reader was charged for the last read, and is charged for the removal.
	reader protocol.IdentityID

	// The other fields are only for a lock.

	// state has the highest revision seen. It is nil at first.
	state      *meridianv1.LockState
	needsRead  bool
	wasRead    bool
	isRetrying bool
	// isUnread is set while the subscription counts in feed.unreadCount.
	isUnread bool
}

// readQueue holds one identity's watches that need a read from one group. They wait
// here, where none is rejected, until the flow controller's backlog has room.
type readQueue struct {
	identity protocol.IdentityID
	// group is nil for namespaces without an owner.
	group   *group
	watches []*watch
}

// ensureSubscription does not retain the strings of key.
func (t *watchTable) ensureSubscription(key subscriptionKey) *subscription {
	if existing := t.subscriptions[key]; existing != nil {
		return existing
	}
	key.namespace, key.name = strings.Clone(key.namespace), strings.Clone(key.name)
	added := &subscription{key: key, feed: t.lockFeeds[key.namespace]}
	if key.isPrefix {
		added.feed = t.addFeed(key.namespace)
		added.feed.mirror = newPrefixMirror(added.feed.id)
	} else if added.feed == nil {
		added.feed = t.addFeed(key.namespace)
		t.lockFeeds[key.namespace] = added.feed
	}
	t.subscriptions[key] = added
	added.feed.subscriptions.add(added)
	return added
}

func (t *watchTable) removeSubscription(removed *subscription) {
	delete(t.subscriptions, removed.key)
	if removed.markRead(); removed.wasRead {
		t.removed = append(t.removed, removed)
	}
	if removed.feed.subscriptions.remove(removed); len(removed.feed.subscriptions) == 0 {
		t.removeFeed(removed.feed)
	}
}

func (s *subscription) markRead() {
	if s.isUnread {
		s.isUnread = false
		s.feed.unreadCount--
	}
}

// scheduleReads queues a read for every watch of subscription. Only the first to leave its queue is sent.
func (t *watchTable) scheduleReads(subscription *subscription) {
	for _, watches := range subscription.watches {
		for _, watch := range watches {
			t.scheduleRead(watch)
		}
	}
}

func (t *watchTable) scheduleRead(scheduled *watch) {
	if scheduled.subscription.needsRead = true; scheduled.isScheduled {
		return
	}
	identity, owner := scheduled.connection.options.Identity, t.router.routes[scheduled.subscription.key.namespace].group
	index := slices.IndexFunc(t.readQueues, func(queue *readQueue) bool { return queue.identity == identity && queue.group == owner })
	if index < 0 {
		index, t.readQueues = len(t.readQueues), append(t.readQueues, &readQueue{identity: identity, group: owner})
	}
	scheduled.isScheduled, t.readQueues[index].watches = true, append(t.readQueues[index].watches, scheduled)
}

// sendReads runs in each Flush.
func (t *watchTable) sendReads() {
	for count := 0; count < maxRequestsPerFlush && len(t.removed) > 0; count++ {
		// A later subscription to the lock in the same feed has taken over the registration.
		if removed, later := t.removed[0], t.subscriptions[t.removed[0].key]; later == nil || later.feed != removed.feed || !later.wasRead {
			request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_UNWATCH, Name: removed.key.name}
			t.sendRequest(request, feedRequest{feed: removed.feed, isRemoval: true}, removed.reader, 0)
		}
		t.removed[0], t.removed = nil, t.removed[1:]
	}
	t.readQueues = slices.DeleteFunc(t.readQueues, func(queue *readQueue) bool {
		for count := 0; count < maxRequestsPerFlush && len(queue.watches) > 0 && !queue.isBlocked(); {
			next := queue.watches[0]
			queue.watches[0], queue.watches, next.isScheduled = nil, queue.watches[1:], false
			if next.subscription != nil && next.subscription.needsRead {
				t.sendRead(next.subscription, queue.identity)
				count++
			}
		}
		return len(queue.watches) == 0
	})
}

func (q *readQueue) isBlocked() bool {
	return q.group != nil && q.group.flow.GetBacklogSize(peerpb.BatchKind_BATCH_KIND_READ, &protocol.Segment{Identity: q.identity}) >= flowcontrol.Quantum
}

func (t *watchTable) sendRead(subscription *subscription, identity protocol.IdentityID) {
	subscription.needsRead, subscription.wasRead, subscription.reader = false, true, identity
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_WATCH, Name: subscription.key.name}
	if known := subscription.state; len(known.GetValue()) > sha256.Size {
		digest := sha256.Sum256(known.Value)
		request.Token, request.Value = known.Token, digest[:]
	}
	t.sendRequest(request, feedRequest{feed: subscription.feed, subscription: subscription, knownState: subscription.state}, identity, flowcontrol.StateCost)
}

func (t *watchTable) handleReadResponse(read feedRequest, response *meridianv1.Response) {
	switch subscription := read.subscription; {
	case response.Status == meridianv1.Status_STATUS_OK:
		if response.Token != 0 {
			response.State.Value = read.knownState.GetValue()
		}
		t.updateState(subscription, response.State)
		if read.isCurrent() {
			subscription.markRead()
			t.acceptIncarnation(read.feed, response.Incarnation)
			t.confirmFeed(read, response)
		}
		t.startWatches(subscription, response.Id)
	case response.Status == meridianv1.Status_STATUS_FAILED_PRECONDITION: // The leader's limit applies only to the reader.
		for _, watch := range slices.Concat(subscription.watches[:]...) {
			if watch.account.identity == read.reader {
				t.endWatch(watch, response)
			}
		}
		t.scheduleReads(subscription)
	case !isTransient(response):
		t.endSubscription(subscription, response)
	case !subscription.isRetrying:
		subscription.isRetrying = true
		t.retrying = append(t.retrying, subscription)
	}
}

// startWatches sends the first state to the watches that began before the read readID was sent.
func (t *watchTable) startWatches(subscription *subscription, readID uint64) {
	for _, watch := range slices.Clone(subscription.watches[phaseStarting]) {
		if watch.awaitedReadID < readID {
			t.notifyWatch(watch)
		}
	}
}

func (t *watchTable) notifyWatches(subscription *subscription) {
	// Removing a watch moves the last one, so that is visited first.
	for _, watch := range slices.Backward(subscription.watches[phaseCurrent]) {
		if !watch.hasLatestUpdate() {
			t.notifyWatch(watch)
		} else if subscription.feed.isStale {
			t.sendNotification(watch, &meridianv1.Response{Stale: true})
		}
	}
}

func (t *watchTable) endSubscription(subscription *subscription, failure *meridianv1.Response) {
	for _, watch := range slices.Concat(subscription.watches[:]...) {
		t.endWatch(watch, failure)
	}
	// A mirror that has a state outlasts an outage, so that its followers resume.
	if mirror := subscription.feed.mirror; mirror != nil && (failure.Status != meridianv1.Status_STATUS_UNAVAILABLE || mirror.revision == 0) {
		t.removeFollowers(subscription, func(*watchAccount) *meridianv1.Response { return failure })
	}
}

func (t *watchTable) updateState(subscription *subscription, state *meridianv1.LockState) {
	previous := subscription.state
	switch {
	case previous == nil:
		subscription.state = state
	case state.GetRevision() < previous.Revision:
	case protocol.HaveSameHolders(previous, state):
		subscription.state = state // A new watch gets the current held_ms.
	case state.GetRevision() > previous.Revision:
		subscription.state = state
		t.notifyWatches(subscription)
	}
}
