package routing

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// readRetryInterval applies after RETRY or RESOURCE_EXHAUSTED.
const readRetryInterval = 100 * time.Millisecond

// watchTable holds a router's watches. The watches of one lock or prefix share a subscription,
// which a feed keeps current. The table is a client of the leaders, with the connection ID 0.
type watchTable struct {
	router *Router
	feeds  indexedSet[*feed]
	// lockFeeds has the feed of each namespace's subscriptions to locks.
	lockFeeds          map[string]*feed
	feedsByIncarnation map[incarnationKey]*feed
	subscriptions      map[subscriptionKey]*subscription
	accounts           map[protocol.IdentityID]*watchAccount
	// queuedAccounts holds those that have deferred watches or timeouts.
	queuedAccounts []*watchAccount

	// requests holds the unanswered requests by ID. requestIDs is ascending, and also has answered ones.
	requests   map[uint64]feedRequest
	requestIDs []uint64
	readQueues []*readQueue
	// removed is reported to the leaders at the next Flush, and retrying is read again at retryAt.
	removed, retrying []*subscription
	retryAt           clock.Instant
	// item is scratch space.
	item []byte
}

// feedRequest is a read of subscription, the removal of one, or else a refresh of the feed.
type feedRequest struct {
	feed         *feed
	feedID       uint64
	subscription *subscription
	// knownState has the value that the response to a read may omit.
	knownState *meridianv1.LockState
	isRemoval  bool
	// reader is charged for the request.
	reader protocol.IdentityID
	// missingSequence is the first change that a refresh asks for again, or 0.
	missingSequence uint64
	sentAt          clock.Instant
}

// isCurrent is false once the feed has been restarted or removed.
func (r *feedRequest) isCurrent() bool { return r.feedID == r.feed.id && len(r.feed.subscriptions) > 0 }

func newWatchTable(router *Router) *watchTable {
	return &watchTable{
		router:             router,
		lockFeeds:          map[string]*feed{},
		feedsByIncarnation: map[incarnationKey]*feed{},
		subscriptions:      map[subscriptionKey]*subscription{},
		accounts:           map[protocol.IdentityID]*watchAccount{},
		requests:           map[uint64]feedRequest{},
	}
}

func (t *watchTable) tick() {
	t.serveQueuedAccounts()
	t.expireRequests()
	t.refreshFeeds()
	if len(t.retrying) > 0 && t.router.now >= t.retryAt {
		t.router.follower.Refresh()
		for _, subscription := range t.retrying {
			subscription.isRetrying = false
			t.scheduleReads(subscription)
		}
		t.retrying, t.retryAt = nil, t.router.now.Add(readRetryInterval)
	}
}

// sendRequest completes request, and charges identity for it and responseCost.
func (t *watchTable) sendRequest(request *meridianv1.Request, pending feedRequest, identity protocol.IdentityID, responseCost int) {
	request.Id, request.Namespace, request.WatchId = t.router.allocateID(), pending.feed.namespace, pending.feed.id
	pending.feedID, pending.sentAt, pending.reader = pending.feed.id, t.router.now, identity
	t.requests[request.Id], t.requestIDs = pending, append(t.requestIDs, request.Id)
	t.item = protocol.AppendItem(t.item[:0], request)
	cost := len(t.item) + responseCost
	t.router.forward(request.Namespace, peerpb.BatchKind_BATCH_KIND_READ, protocol.Segment{Identity: identity, Items: t.item}, cost, 1)
}

// expireRequests retries a request whose response was lost although its batch was
// answered. That can happen to a reply that the leader has divided.
func (t *watchTable) expireRequests() {
	for ; len(t.requestIDs) > 0; t.requestIDs = t.requestIDs[1:] {
		if pending, isUnanswered := t.requests[t.requestIDs[0]]; isUnanswered {
			if t.router.now.Sub(pending.sentAt) < protocol.ResponseTimeout {
				return
			}
			t.handleResponse(&meridianv1.Response{Id: t.requestIDs[0], Status: meridianv1.Status_STATUS_RETRY, Message: "the response was lost"})
		}
	}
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
		t.handleResponse(&response)
		items = rest
	}
}

func (t *watchTable) handleResponse(response *meridianv1.Response) {
	pending, isUnanswered := t.requests[response.Id]
	if !isUnanswered {
		return
	}
	delete(t.requests, response.Id)
	feed, isOK := pending.feed, response.Status == meridianv1.Status_STATUS_OK
	if isOK {
		feed.answeredAt = t.router.now
	}
	switch {
	case pending.subscription != nil && feed.mirror == nil:
		t.handleReadResponse(pending, response)
	case !pending.isCurrent():
	case pending.isRemoval:
		// Otherwise the leader would keep that subscription for as long as the feed lasts.
		feed.needsRestart = feed.needsRestart || !isOK
	case pending.subscription != nil:
		t.handlePageResponse(pending, response)
	default:
		t.handleRefreshResponse(pending, response)
	}
}

func isTransient(response *meridianv1.Response) bool {
	return response.Status == meridianv1.Status_STATUS_RETRY || response.Status == meridianv1.Status_STATUS_RESOURCE_EXHAUSTED
}
