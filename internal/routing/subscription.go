package routing

import (
	"bytes"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// A subscription is read again after minRefreshInterval to maxRefreshInterval.
	// That extends it at the leader, and repairs a lost change.
	minRefreshInterval = 2 * time.Second
	maxRefreshInterval = 3 * time.Second
	// readRetryInterval applies after RETRY or RESOURCE_EXHAUSTED.
	readRetryInterval = 100 * time.Millisecond
)

type lockKey struct{ namespace, name string }

// subscription is the gateway's one registration at the leader for all watches
// of a lock. It has ended when it has no watches; the queues then skip it.
type subscription struct {
	key     lockKey
	watches []*watch
	// state has the highest revision seen. It is nil at first.
	state *meridianv1.LockState
	// readIDs lists the unanswered reads in ascending order.
	readIDs     []uint64
	refreshedAt clock.Instant
	confirmedAt clock.Instant
	isScheduled bool
	isRetrying  bool
}

// watchTable holds a router's subscriptions and watches.
type watchTable struct {
	router        *Router
	subscriptions map[lockKey]*subscription
	reads         map[uint64]*subscription
	watchCounts   map[protocol.IdentityID]int
	// refreshQueue holds every subscription, ordered by refreshedAt.
	refreshQueue []*subscription
	// scheduled is read at the next Flush, and retrying at retryAt.
	scheduled []*subscription
	retrying  []*subscription
	retryAt   clock.Instant
	// deferred holds the watches that are behind because of a congested connection.
	deferred []*watch
}

func newWatchTable(router *Router) *watchTable {
	return &watchTable{
		router:        router,
		subscriptions: map[lockKey]*subscription{},
		reads:         map[uint64]*subscription{},
		watchCounts:   map[protocol.IdentityID]int{},
	}
}

// ensureSubscription does not retain the strings of key.
func (t *watchTable) ensureSubscription(key lockKey) *subscription {
	if existing := t.subscriptions[key]; existing != nil {
		return existing
	}
	key = lockKey{namespace: strings.Clone(key.namespace), name: strings.Clone(key.name)}
	added := &subscription{key: key, refreshedAt: t.router.now, confirmedAt: t.router.now}
	t.subscriptions[key] = added
	t.refreshQueue = append(t.refreshQueue, added)
	return added
}

func (t *watchTable) removeSubscription(subscription *subscription) {
	delete(t.subscriptions, subscription.key)
	t.discardReads(subscription, len(subscription.readIDs))
}

// discardReads stops waiting for the oldest readCount reads of subscription.
func (t *watchTable) discardReads(subscription *subscription, readCount int) {
	for _, id := range subscription.readIDs[:readCount] {
		delete(t.reads, id)
	}
	subscription.readIDs = slices.Delete(subscription.readIDs, 0, readCount)
}

func (t *watchTable) scheduleRead(subscription *subscription) {
	if !subscription.isScheduled {
		subscription.isScheduled = true
		t.scheduled = append(t.scheduled, subscription)
	}
}

func (t *watchTable) refreshSubscriptions(isAffected func(namespace string) bool) {
	for _, subscription := range t.refreshQueue {
		if isAffected(subscription.key.namespace) {
			t.scheduleRead(subscription)
		}
	}
}

func (t *watchTable) tick() {
	now := t.router.now
	t.sendDeferredStates()
	if len(t.retrying) > 0 && now >= t.retryAt {
		t.router.follower.Refresh()
		for _, subscription := range t.retrying {
			subscription.isRetrying = false
			t.scheduleRead(subscription)
		}
		t.retrying, t.retryAt = nil, now.Add(readRetryInterval)
	}

	// The quota spreads out subscriptions that were created together.
	quota := 1 + len(t.refreshQueue)/int((maxRefreshInterval-minRefreshInterval)/actor.TickInterval)
	for ; len(t.refreshQueue) > 0; quota-- {
		oldest := t.refreshQueue[0]
		if age := now.Sub(oldest.refreshedAt); age < minRefreshInterval || quota <= 0 && age < maxRefreshInterval {
			break
		}
		t.refreshQueue[0] = nil
		t.refreshQueue = t.refreshQueue[1:]
		if len(oldest.watches) > 0 {
			oldest.refreshedAt = now
			t.refreshQueue = append(t.refreshQueue, oldest)
			t.scheduleRead(oldest)
		}
	}
}

func (t *watchTable) sendReads() {
	var item []byte
	for _, subscription := range t.scheduled {
		subscription.isScheduled = false
		if len(subscription.watches) == 0 {
			continue
		}
		id := t.router.allocateID()
		t.reads[id] = subscription
		subscription.readIDs = append(subscription.readIDs, id)
		item = protocol.AppendItem(item[:0], &meridianv1.Request{
			Id:        id,
			Operation: meridianv1.Operation_OPERATION_WATCH,
			Namespace: subscription.key.namespace,
			Name:      subscription.key.name,
		})
		t.router.forward(subscription.key.namespace, peerpb.BatchKind_BATCH_KIND_READ, protocol.Segment{Items: item}, len(item), 1)
	}
	t.scheduled = nil
}

func (t *watchTable) handleResponses(items []byte) {
	for len(items) > 0 {
		var response meridianv1.Response
		message, rest, err := protocol.CutItem(items)
		if err == nil {
			err = response.UnmarshalVT(message)
		}
		if err != nil {
			t.router.environment.Logger().Error("discarding responses to watch reads", "error", err)
			return
		}
		if subscription := t.reads[response.Id]; subscription != nil {
			t.handleResponse(subscription, &response)
		}
		items = rest
	}
}

func (t *watchTable) handleResponse(subscription *subscription, response *meridianv1.Response) {
	t.discardReads(subscription, slices.Index(subscription.readIDs, response.Id)+1)
	switch response.Status {
	case meridianv1.Status_STATUS_OK:
		subscription.confirmedAt = t.router.now
		t.updateState(subscription, response.State)
		for _, watch := range subscription.watches {
			if watch.awaitedReadID != 0 && watch.awaitedReadID < response.Id {
				watch.awaitedReadID = 0
				t.sendState(watch)
			}
		}
	case meridianv1.Status_STATUS_RETRY, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:
		if t.router.now.Sub(subscription.confirmedAt) >= protocol.WatchSubscriptionTTL {
			t.endSubscription(subscription, newFailure(meridianv1.Status_STATUS_UNAVAILABLE,
				"namespace %q has refused reads for %s: %s", subscription.key.namespace, protocol.WatchSubscriptionTTL, response.Message))
		} else if !subscription.isRetrying {
			subscription.isRetrying = true
			t.retrying = append(t.retrying, subscription)
		}
	default:
		t.endSubscription(subscription, response)
	}
}

func (t *watchTable) endSubscription(subscription *subscription, failure *meridianv1.Response) {
	for len(subscription.watches) > 0 {
		t.endWatch(subscription.watches[0], failure)
	}
}

func (t *watchTable) handleChange(change *peerpb.LockChange) {
	if subscription := t.subscriptions[lockKey{namespace: change.Namespace, name: change.State.GetName()}]; subscription != nil {
		// The copy keeps the state from retaining the whole reply.
		t.updateState(subscription, change.State.CloneVT())
	}
}

func (t *watchTable) updateState(subscription *subscription, state *meridianv1.LockState) {
	previous := subscription.state
	if previous != nil && state.GetRevision() <= previous.Revision {
		return
	}
	subscription.state = state
	if previous == nil || state.Held == previous.Held && state.Token == previous.Token && bytes.Equal(state.Value, previous.Value) {
		return
	}
	for _, watch := range subscription.watches {
		if watch.awaitedReadID == 0 {
			t.sendState(watch)
		}
	}
}
