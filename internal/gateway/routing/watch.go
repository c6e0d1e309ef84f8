package routing

import (
	"cmp"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

type watchPhase uint8

const (
	// phaseStarting lasts until a read that was sent after the watch began is answered,
	// which makes its first state linearizable.
	phaseStarting watchPhase = iota
	// A watch in phaseCurrent has been sent the subscription's state.
	phaseCurrent
	// A watch in phaseDeferred is in its account's queue, and skips the states until its turn.
	phaseDeferred
	phaseCount
)

// watch is one client's WATCH request, or its POLL_PREFIX request, which ends with one response.
type watch struct {
	setIndex
	connection *Connection
	account    *watchAccount
	requestID  uint64
	// subscription is nil once the watch has ended. Until then, the watch is in subscription.watches[phase].
	subscription *subscription
	phase        watchPhase
	// Every read with an ID above awaitedReadID was sent after the watch began.
	awaitedReadID uint64
	// isScheduled is set while the watch is in a readQueue.
	isScheduled bool
	// cursor is the position of a prefix's follower.
	cursor prefixlog.Cursor
	// dueAt is when a poll, or a deferred watch, is told whether it is stale. It is 0 for any other watch.
	dueAt clock.Instant
	// Until startDeadline, a poll in phaseStarting does not time out.
	startDeadline clock.Instant
}

// ReauthorizeWatches ends the watches for which ConnectionOptions.CanRead is false.
func (r *Router) ReauthorizeWatches() {
	r.outages.haveRightsChanged = true // A watch that awaits EVENT_AVAILABLE is not in connection.watches.
	for _, connection := range listByKey(r.connections) {
		for _, watch := range listByKey(connection.watches) {
			if failure := connection.checkReadRight(watch.subscription.key.namespace); failure != nil {
				r.watches.endWatch(watch, failure)
			}
		}
	}
}

// checkReadRight returns a failure if the connection may no longer read namespace.
func (c *Connection) checkReadRight(namespace string) *meridianv1.Response {
	if !c.canRead(namespace) {
		return newFailure(meridianv1.Status_STATUS_PERMISSION_DENIED, "the read right on namespace %q was revoked", namespace)
	}
	return nil
}

// checkWatchLimit returns a failure if an identity with watchCount watches may not add one.
func (c *Connection) checkWatchLimit(watchCount int) *meridianv1.Response {
	if getLimit := c.options.GetWatchLimit; getLimit != nil && watchCount >= getLimit() {
		return newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "the identity has reached max_watches (%d) on this gateway", getLimit())
	}
	return nil
}

func (t *watchTable) addWatch(connection *Connection, request *meridianv1.Request) {
	if connection.watches[request.Id] != nil {
		return // A duplicate of a request that is being served.
	}
	key := subscriptionKey{namespace: request.Namespace, name: request.Name}
	if request.PrefixPoll != nil {
		key.name, key.isPrefix = request.PrefixPoll.Prefix, true
	}
	account := t.ensureAccount(connection.options.Identity)
	// A reload may have removed the read right since the request's admission.
	if failure := cmp.Or(connection.checkReadRight(key.namespace), connection.checkWatchLimit(account.watchCount), t.checkPrefixLimit(account, key)); failure != nil {
		t.removeAccountIfUnused(account)
		connection.sendResponse(request.Id, failure)
		return
	}
	added := &watch{connection: connection, account: account, requestID: request.Id, subscription: t.ensureSubscription(key), awaitedReadID: t.router.allocateID()}
	added.subscription.watches[phaseStarting].add(added)
	if connection.watches == nil {
		connection.watches = map[uint64]*watch{}
	}
	connection.watches[request.Id] = added
	if account.watchCount++; key.isPrefix {
		t.startPoll(added, prefixlog.ParseCursor(request.PrefixPoll.Cursor))
	} else {
		t.scheduleRead(added)
	}
}

func (t *watchTable) startPoll(poll *watch, cursor prefixlog.Cursor) {
	feed := poll.subscription.feed
	t.addFollower(poll.subscription, poll.account)
	t.startTimeout(poll)
	switch poll.cursor = cursor; {
	case !feed.mirror.log.CanResume(cursor):
		// A later read makes its first state no older than what another gateway has sent the follower.
		feed.refreshAt = t.router.now
		// The last poll has reported the follower as stale. If this one ended as early, no read might ever be in time.
		if feed.mirror.startTimeouts[poll.connection.id] != 0 {
			poll.startDeadline = t.router.now.Add(protocol.PrefixStartTimeout)
		}
	case poll.hasLatestUpdate():
		poll.setPhase(phaseCurrent)
	default:
		t.notifyWatch(poll)
	}
}

// hasLatestUpdate reports whether w is a poll at the end of its prefix's log.
func (w *watch) hasLatestUpdate() bool {
	return w.subscription.key.isPrefix && w.subscription.feed.mirror.log.IsAtEnd(w.cursor)
}

func (t *watchTable) removeWatch(removed *watch) {
	subscription := removed.subscription
	removed.subscription = nil
	delete(removed.connection.watches, removed.requestID)
	removed.account.watchCount--
	t.removeAccountIfUnused(removed.account)
	subscription.watches[removed.phase].remove(removed)
	if !subscription.key.isPrefix && !slices.ContainsFunc(subscription.watches[:], func(watches indexedSet[*watch]) bool { return len(watches) > 0 }) {
		t.removeSubscription(subscription)
	}
}

func (t *watchTable) endWatch(watch *watch, failure *meridianv1.Response) {
	t.removeWatch(watch)
	t.router.promiseAvailabilityEvent(watch.connection.id, failure)
	watch.connection.sendResponse(watch.requestID, failure)
}

func (w *watch) setPhase(phase watchPhase) {
	if phase != w.phase {
		w.subscription.watches[w.phase].remove(w)
		w.subscription.watches[phase].add(w)
		w.phase = phase
	}
}
