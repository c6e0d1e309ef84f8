package routing

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// watchAccount limits one identity's watches, and the responses that they are sent.
type watchAccount struct {
	identity   protocol.IdentityID
	watchCount int
	// prefixes has the subscriptions to the prefixes that the identity follows, by namespace.
	prefixes map[string][]*subscription
	// cost is that of the responses since the tick at tickedAt.
	cost     int
	tickedAt clock.Instant
	// Both queues also have entries that no longer apply. timeouts is in order of dueAt.
	deferred []*watch
	timeouts []watchTimeout
	// isQueued is set while the account is in watchTable.queuedAccounts.
	isQueued bool
}

type watchTimeout struct {
	watch *watch
	dueAt clock.Instant
}

func (t *watchTable) ensureAccount(identity protocol.IdentityID) *watchAccount {
	if t.accounts[identity] == nil {
		t.accounts[identity] = &watchAccount{identity: identity, prefixes: map[string][]*subscription{}}
	}
	return t.accounts[identity]
}

func (t *watchTable) removeAccountIfUnused(account *watchAccount) {
	if account.watchCount+len(account.prefixes) == 0 {
		delete(t.accounts, account.identity)
	}
}

func (a *watchAccount) hasAllowance(tickedAt clock.Instant) bool {
	if a.tickedAt != tickedAt {
		a.cost, a.tickedAt = 0, tickedAt
	}
	return a.cost < flowcontrol.NotificationAllowance
}

// startTimeout makes watch get a response within protocol.PrefixPollTimeout.
func (t *watchTable) startTimeout(watch *watch) {
	account := watch.account
	watch.dueAt = t.router.now.Add(protocol.PrefixPollTimeout)
	if account.timeouts = append(account.timeouts, watchTimeout{watch, watch.dueAt}); !account.isQueued {
		account.isQueued, t.queuedAccounts = true, append(t.queuedAccounts, account)
	}
}

// notifyWatch sends the latest state now, or else once the client has caught up and its
// identity has allowance. The watch must not be in phaseDeferred.
func (t *watchTable) notifyWatch(watch *watch) {
	if watch.account.hasAllowance(t.router.now) && t.tryNotifyWatch(watch) {
		return
	}
	watch.setPhase(phaseDeferred)
	if watch.account.deferred = append(watch.account.deferred, watch); watch.dueAt == 0 {
		t.startTimeout(watch)
	}
}

func (t *watchTable) tryNotifyWatch(watch *watch) bool {
	if isCongested := watch.connection.options.IsCongested; isCongested != nil && isCongested() {
		watch.account.cost += flowcontrol.CongestionCheckCost
		return false
	}
	feed := watch.subscription.feed
	response := &meridianv1.Response{State: watch.subscription.state, Stale: feed.isStale}
	if feed.mirror != nil {
		response.PrefixUpdate = feed.mirror.log.ReadUpdate(watch.cursor, feed.mirror.revision)
		response.Stale = response.Stale || !response.PrefixUpdate.Complete
	}
	watch.setPhase(phaseCurrent)
	t.sendNotification(watch, response)
	return true
}

func (t *watchTable) sendNotification(watch *watch, response *meridianv1.Response) {
	watch.account.cost += flowcontrol.GetNotificationCost(response)
	if watch.dueAt = 0; watch.subscription.key.isPrefix {
		t.removeWatch(watch)
	}
	watch.connection.sendResponse(watch.requestID, response)
}

// serveQueuedAccounts runs once per tick. Timeouts go first, because a watch that waits
// for its state must not appear current.
func (t *watchTable) serveQueuedAccounts() {
	now := t.router.now
	t.queuedAccounts = slices.DeleteFunc(t.queuedAccounts, func(account *watchAccount) bool {
		for len(account.timeouts) > 0 && account.timeouts[0].dueAt <= now && account.hasAllowance(now) {
			if next := account.timeouts[0].watch; next.subscription != nil && next.dueAt == account.timeouts[0].dueAt {
				t.handleTimeout(next)
			}
			account.timeouts[0], account.timeouts = watchTimeout{}, account.timeouts[1:]
		}
		for count := len(account.deferred); count > 0 && account.hasAllowance(now); count-- {
			next := account.deferred[0]
			if account.deferred[0], account.deferred = nil, account.deferred[1:]; next.subscription != nil && !t.tryNotifyWatch(next) {
				account.deferred = append(account.deferred, next)
			}
		}
		account.isQueued = len(account.deferred)+len(account.timeouts) > 0
		return !account.isQueued
	})
}

func (t *watchTable) handleTimeout(watch *watch) {
	if mirror := watch.subscription.feed.mirror; mirror != nil && watch.phase == phaseStarting {
		if t.router.now < watch.startDeadline {
			t.startTimeout(watch)
			return
		}
		mirror.startTimeouts[watch.connection.id] = t.router.now
	}
	t.sendNotification(watch, watch.describeTimeout())
}

// describeTimeout gives a current poll the revision, which a follower that has resumed from a cursor lacks.
func (w *watch) describeTimeout() *meridianv1.Response {
	feed := w.subscription.feed
	response := &meridianv1.Response{Stale: w.phase != phaseCurrent || feed.isStale}
	if !response.Stale && feed.mirror != nil {
		response.Token = feed.mirror.revision
	}
	return response
}
