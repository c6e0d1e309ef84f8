package routing

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/flowcontrol"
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
	watchCount int
	// cost is that of the states sent since the tick at tickedAt.
	cost     int
	tickedAt clock.Instant
	deferred []*watch
}

func (a *watchAccount) hasAllowance(tickedAt clock.Instant) bool {
	if a.tickedAt != tickedAt {
		a.cost, a.tickedAt = 0, tickedAt
	}
	return a.cost < flowcontrol.NotificationAllowance
}

// ReauthorizeWatches ends the watches for which ConnectionOptions.CanRead is false.
func (r *Router) ReauthorizeWatches() {
	for _, connection := range listByKey(r.connections) {
		for _, watch := range listByKey(connection.watches) {
			namespace := watch.subscription.key.namespace
			if canRead := connection.options.CanRead; canRead != nil && !canRead(namespace) {
				r.watches.endWatch(watch, newFailure(meridianv1.Status_STATUS_PERMISSION_DENIED,
					"the read right on namespace %q was revoked", namespace))
			}
		}
	}
}

func (t *watchTable) addWatch(connection *Connection, request *meridianv1.Request) {
	if connection.watches[request.Id] != nil {
		return // A duplicate of a request that is being served.
	}
	account := t.accounts[connection.options.Identity]
	if account == nil {
		account = &watchAccount{}
	}
	if getLimit := connection.options.GetWatchLimit; getLimit != nil && account.watchCount >= getLimit() {
		connection.sendResponse(request.Id, newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			"the identity has reached max_watches (%d) on this gateway", getLimit()))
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
		for count := len(account.deferred); count > 0 && account.hasAllowance(t.router.now); count-- {
			next := account.deferred[0]
			account.deferred[0], account.deferred = nil, account.deferred[1:]
			if next.subscription != nil && !next.trySendState() {
				account.deferred = append(account.deferred, next)
			}
		}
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
