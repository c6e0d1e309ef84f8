package routing

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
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

// watch is one client's WATCH request.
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
}

// watchAccount limits one identity's watches, and the states that they are sent.
type watchAccount struct {
	notificationMeter
	watchCount int
	deferred   []*watch
}

// notificationMeter applies flowcontrol.NotificationAllowance.
type notificationMeter struct {
	// cost is that of the states sent since the tick at tickedAt.
	cost     int
	tickedAt clock.Instant
}

func (a *notificationMeter) hasAllowance(tickedAt clock.Instant) bool {
	if a.tickedAt != tickedAt {
		a.cost, a.tickedAt = 0, tickedAt
	}
	return a.cost < flowcontrol.NotificationAllowance
}

// sendQueued calls trySend for the elements of queue while meter has allowance. It returns the
// remaining ones, with those for which trySend failed at the end.
func sendQueued[T any](meter *notificationMeter, now clock.Instant, queue []*T, trySend func(*T) bool) []*T {
	for count := len(queue); count > 0 && meter.hasAllowance(now); count-- {
		next := queue[0]
		if queue[0], queue = nil, queue[1:]; !trySend(next) {
			queue = append(queue, next)
		}
	}
	return queue
}

// ReauthorizeWatches ends the watches for which ConnectionOptions.CanRead is false.
func (r *Router) ReauthorizeWatches() {
	r.prefixes.reauthorizePolls()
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
	if canRead := c.options.CanRead; canRead != nil && !canRead(namespace) {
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
	account := t.accounts[connection.options.Identity]
	if account == nil {
		account = &watchAccount{}
	}
	if failure := connection.checkWatchLimit(account.watchCount); failure != nil {
		connection.sendResponse(request.Id, failure)
		return
	}
	subscription := t.ensureSubscription(lockKey{namespace: request.Namespace, name: request.Name})
	added := &watch{connection: connection, account: account, requestID: request.Id, subscription: subscription, awaitedReadID: t.router.allocateID()}
	subscription.watches[phaseStarting].add(added)
	if connection.watches == nil {
		connection.watches = map[uint64]*watch{}
	}
	connection.watches[request.Id] = added
	t.accounts[connection.options.Identity] = account
	account.watchCount++
	t.scheduleRead(added)
}

func (t *watchTable) removeWatch(removed *watch) {
	subscription := removed.subscription
	removed.subscription = nil
	delete(removed.connection.watches, removed.requestID)
	if removed.account.watchCount--; removed.account.watchCount == 0 {
		delete(t.accounts, removed.connection.options.Identity)
	}
	subscription.watches[removed.phase].remove(removed)
	if !slices.ContainsFunc(subscription.watches[:], func(watches indexedSet[*watch]) bool { return len(watches) > 0 }) {
		t.removeSubscription(subscription)
	}
}

func (t *watchTable) endWatch(watch *watch, failure *meridianv1.Response) {
	t.removeWatch(watch)
	watch.connection.sendResponse(watch.requestID, failure)
}

// sendState sends the latest state now, or else once the client has caught up and its
// identity has allowance. The watch must not be in phaseDeferred.
func (t *watchTable) sendState(watch *watch) {
	account := watch.account
	if account.hasAllowance(t.router.now) && watch.trySendState() {
		return
	}
	if len(account.deferred) == 0 {
		t.deferringAccounts = append(t.deferringAccounts, account)
	}
	watch.setPhase(phaseDeferred)
	account.deferred = append(account.deferred, watch)
}

func (t *watchTable) sendDeferredStates() {
	t.deferringAccounts = slices.DeleteFunc(t.deferringAccounts, func(account *watchAccount) bool {
		account.deferred = sendQueued(&account.notificationMeter, t.router.now, account.deferred, func(next *watch) bool {
			return next.subscription == nil || next.trySendState()
		})
		return len(account.deferred) == 0
	})
}

func (w *watch) trySendState() bool {
	if isCongested := w.connection.options.IsCongested; isCongested != nil && isCongested() {
		w.account.cost += flowcontrol.CongestionCheckCost
		return false
	}
	w.account.cost += flowcontrol.GetNotificationCost(w.subscription.state)
	w.setPhase(phaseCurrent)
	w.connection.sendResponse(w.requestID, &meridianv1.Response{State: w.subscription.state})
	return true
}

func (w *watch) setPhase(phase watchPhase) {
	if phase != w.phase {
		w.subscription.watches[w.phase].remove(w)
		w.subscription.watches[phase].add(w)
		w.phase = phase
	}
}
