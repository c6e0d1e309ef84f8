package routing

// A follower of a prefix sends one poll for each update. Between polls the gateway has no state
// for it, so a slow follower costs no memory, and a lost poll or response needs only a retry.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

// pollExpiryInterval is how often all waiting polls are checked for their timeout.
const pollExpiryInterval = 250 * time.Millisecond

// prefixTable holds a router's prefix watches. Like the watchTable, it is a client of the leaders.
type prefixTable struct {
	router          *Router
	mirrors         indexedSet[*prefixMirror]
	mirrorsByKey    map[prefixKey]*prefixMirror
	mirrorsByReadID map[uint64]*prefixMirror
	// unread holds the mirrors that are read at the next Flush.
	unread   []*prefixMirror
	accounts map[protocol.IdentityID]*pollAccount
	expireAt clock.Instant
}

// prefixPoll is an unanswered POLL_PREFIX. It is in mirror.waiting, and then in account.ready.
type prefixPoll struct {
	connection *Connection
	requestID  uint64
	account    *pollAccount
	mirror     *prefixMirror
	cursor     prefixlog.Cursor
	// A poll that cannot resume waits for a read with an ID above awaitedReadID. That makes its
	// first state linearizable, and so no older than what another gateway has sent the follower.
	awaitedReadID uint64
	expiresAt     clock.Instant
}

// pollAccount limits one identity's polls, and the updates that they are sent.
type pollAccount struct {
	notificationMeter
	pollCount int
	ready     []*prefixPoll
}

func newPrefixTable(router *Router) *prefixTable {
	return &prefixTable{
		router: router, mirrorsByKey: map[prefixKey]*prefixMirror{}, mirrorsByReadID: map[uint64]*prefixMirror{},
		accounts: map[protocol.IdentityID]*pollAccount{},
	}
}

func (t *prefixTable) addPoll(connection *Connection, request *meridianv1.Request) {
	identity := connection.options.Identity
	if t.accounts[identity] == nil {
		t.accounts[identity] = &pollAccount{}
	}
	account := t.accounts[identity]
	if failure := connection.checkWatchLimit(account.pollCount); failure != nil {
		connection.sendResponse(request.Id, failure)
		return
	}
	account.pollCount++
	mirror := t.ensureMirror(prefixKey{request.Namespace, request.PrefixPoll.Prefix})
	mirror.polledAt[identity] = t.router.now
	poll := &prefixPoll{
		connection: connection, requestID: request.Id, account: account, mirror: mirror,
		cursor: prefixlog.ParseCursor(request.PrefixPoll.Cursor), expiresAt: t.router.now.Add(protocol.PrefixPollTimeout),
	}
	if !mirror.log.CanResume(poll.cursor) {
		poll.awaitedReadID = t.router.allocateID()
		t.scheduleRead(mirror)
	}
	if !t.tryServePoll(poll) {
		mirror.waiting = append(mirror.waiting, poll)
	}
}

func (t *prefixTable) wakePolls(mirror *prefixMirror) {
	mirror.waiting = slices.DeleteFunc(mirror.waiting, t.tryServePoll)
}

// tryServePoll answers poll or queues it in its account, unless the mirror has no update for it.
func (t *prefixTable) tryServePoll(poll *prefixPoll) bool {
	if poll.mirror.confirmedReadID <= poll.awaitedReadID || poll.mirror.log.IsAtEnd(poll.cursor) {
		return false
	}
	if !poll.account.hasAllowance(t.router.now) || !poll.trySendUpdate() {
		poll.account.ready = append(poll.account.ready, poll)
	}
	return true
}

func (p *prefixPoll) trySendUpdate() bool {
	response := &meridianv1.Response{}
	if !p.connection.isClosed {
		if isCongested := p.connection.options.IsCongested; isCongested != nil && isCongested() {
			p.account.cost += flowcontrol.CongestionCheckCost
			return false
		}
		response.PrefixUpdate = p.mirror.log.ReadUpdate(p.cursor, p.mirror.revision)
	}
	p.account.cost += flowcontrol.GetPrefixUpdateCost(response.PrefixUpdate)
	p.sendResponse(response)
	return true
}

// sendResponse checks the read right again, because a reload may have followed the poll's admission.
func (p *prefixPoll) sendResponse(response *meridianv1.Response) {
	p.account.pollCount--
	p.connection.sendResponse(p.requestID, cmp.Or(p.checkReadRight(), response))
}

func (p *prefixPoll) checkReadRight() *meridianv1.Response {
	return p.connection.checkReadRight(p.mirror.key.namespace)
}

// answerWaiting answers the waiting polls for which getResponse does not return nil.
func (m *prefixMirror) answerWaiting(getResponse func(*prefixPoll) *meridianv1.Response) {
	m.waiting = slices.DeleteFunc(m.waiting, func(poll *prefixPoll) bool {
		response := getResponse(poll)
		if response != nil {
			poll.sendResponse(response)
		}
		return response != nil
	})
}

func (t *prefixTable) reauthorizePolls() {
	for _, mirror := range t.mirrors {
		mirror.answerWaiting((*prefixPoll).checkReadRight)
	}
}

func (t *prefixTable) tick() {
	if len(t.mirrors)+len(t.accounts) == 0 {
		return
	}
	now := t.router.now
	for _, account := range listByKey(t.accounts) {
		account.ready = sendQueued(&account.notificationMeter, now, account.ready, (*prefixPoll).trySendUpdate)
	}
	if now >= t.expireAt {
		t.expireAt = now.Add(pollExpiryInterval)
		t.expirePolls(now)
	}
	for _, mirror := range t.mirrors {
		if now >= mirror.readAt {
			t.finishRead(mirror)
			t.scheduleRead(mirror)
		}
	}
}

// expirePolls also removes idle mirrors and accounts. A poll expires before its mirror does.
func (t *prefixTable) expirePolls(now clock.Instant) {
	// Removing a mirror moves the last one, so that is visited first.
	for _, mirror := range slices.Backward(t.mirrors) {
		mirror.answerWaiting(func(poll *prefixPoll) *meridianv1.Response {
			switch {
			case now < poll.expiresAt && !poll.connection.isClosed:
				return nil
			case now.Sub(mirror.answeredAt) >= protocol.WatchSubscriptionTTL:
				return newFailure(meridianv1.Status_STATUS_UNAVAILABLE, "namespace %q has answered no read for %s", mirror.key.namespace, protocol.WatchSubscriptionTTL)
			default:
				return &meridianv1.Response{}
			}
		})
		t.removeIdentities(mirror, func(_ protocol.IdentityID, polledAt clock.Instant) bool {
			return now.Sub(polledAt) >= protocol.PrefixPollTimeout+protocol.WatchSubscriptionTTL
		})
	}
	maps.DeleteFunc(t.accounts, func(_ protocol.IdentityID, account *pollAccount) bool { return account.pollCount == 0 })
}
