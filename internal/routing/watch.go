package routing

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// watch is one client's WATCH request.
type watch struct {
	connection *Connection
	requestID  uint64
	// subscription is nil once the watch has ended. Until then,
	// subscription.watches[index] is this watch.
	subscription *subscription
	index        int
	// awaitedReadID is 0 once the first state is known. Until then, only a read
	// with a higher ID is recent enough for that state to be linearizable.
	awaitedReadID uint64
	// isDeferred is set while the watch is in watchTable.deferred.
	isDeferred bool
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
	identity := connection.options.Identity
	if getLimit := connection.options.GetWatchLimit; getLimit != nil && t.watchCounts[identity] >= getLimit() {
		connection.sendResponse(request.Id, newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED,
			"the identity has reached max_watches (%d) on this gateway", getLimit()))
		return
	}
	subscription := t.ensureSubscription(lockKey{namespace: request.Namespace, name: request.Name})
	added := &watch{
		connection:    connection,
		requestID:     request.Id,
		subscription:  subscription,
		index:         len(subscription.watches),
		awaitedReadID: t.router.allocateID(),
	}
	subscription.watches = append(subscription.watches, added)
	if connection.watches == nil {
		connection.watches = map[uint64]*watch{}
	}
	connection.watches[request.Id] = added
	t.watchCounts[identity]++
	t.scheduleRead(subscription)
}

func (t *watchTable) removeWatch(removed *watch) {
	subscription := removed.subscription
	removed.subscription = nil
	delete(removed.connection.watches, removed.requestID)
	identity := removed.connection.options.Identity
	if t.watchCounts[identity]--; t.watchCounts[identity] == 0 {
		delete(t.watchCounts, identity)
	}

	lastIndex := len(subscription.watches) - 1
	moved := subscription.watches[lastIndex]
	subscription.watches[removed.index], moved.index = moved, removed.index
	subscription.watches = slices.Delete(subscription.watches, lastIndex, lastIndex+1)
	if lastIndex == 0 {
		t.removeSubscription(subscription)
	}
}

func (t *watchTable) endWatch(watch *watch, failure *meridianv1.Response) {
	t.removeWatch(watch)
	watch.connection.sendResponse(watch.requestID, failure)
}

// sendState sends the latest state, now or when the client has caught up.
func (t *watchTable) sendState(watch *watch) {
	if !watch.isDeferred && !watch.trySendState() {
		t.deferred = append(t.deferred, watch)
	}
}

func (t *watchTable) sendDeferredStates() {
	t.deferred = slices.DeleteFunc(t.deferred, func(watch *watch) bool { return watch.subscription == nil || watch.trySendState() })
}

func (w *watch) trySendState() bool {
	isCongested := w.connection.options.IsCongested
	if w.isDeferred = isCongested != nil && isCongested(); w.isDeferred {
		return false
	}
	w.connection.sendResponse(w.requestID, &meridianv1.Response{State: w.subscription.state})
	return true
}
