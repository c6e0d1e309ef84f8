package lockstate

// A feed pushes numbered changes to one gateway: those of the locks that it watches by name in one
// namespace, or those under one prefix. So the gateway detects a lost change without reading its locks
// again. peerpb.Batch defines the requests. Feeds are not replicated.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/workcount"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// lockLogSize bounds the changeLog of the locks that one gateway watches by name.
const lockLogSize = 160 << 10

// stallTimeout is longer than a tentative grant or the reclaim of a session lasts, unless commits have stalled.
const stallTimeout = 2 * protocol.ProbeTimeout

// watchers exists while a table has feeds.
type watchers struct {
	feeds map[feedKey]*feed
	// subscriptions is indexed by lock name.
	subscriptions map[string][]subscription
	prefixes      []*watchedPrefix
	// expiredFeeds still have subscriptions, which the scans delete in slices.
	expiredFeeds    []*feed
	sizesByIdentity lockstore.IdentitySizes
	// vacancies has, by lock name, when each release that precedes an undecided offer must be published.
	vacancies map[string]clock.Instant
	// If the table is still at observedRevision at stallTime, its commits have stalled. stallTime is clock.Never once that is handled.
	observedRevision protocol.Token
	stallTime        clock.Instant
}

type feedKey struct {
	gateway GatewayID
	id      uint64
}

type feed struct {
	gateway GatewayID
	// creator is charged for the feed.
	creator protocol.IdentityID
	// names has those of its subscriptions.
	names btree.Set[string]
	// incarnation is the time of creation, raised until it is unique in the table. A
	// gateway distinguishes the changes of its current feed from all others by it alone.
	incarnation uint64
	expiresAt   clock.Instant
	log         *changeLog
	// prefix is nil for a feed of locks that are watched by name.
	prefix *watchedPrefix
	// The changes up to sentSequence have been sent. Later ones are sent while freeWindow, in bytes, is positive.
	sentSequence uint64
	freeWindow   int
	// dependency is the highest of any sent change (delays.go).
	dependency uint64
}

type subscription struct {
	feed *feed
	// requestID is the highest ID of a WATCH for it, which a delayed UNWATCH does not exceed.
	requestID uint64
	// reader is charged for the subscription.
	reader protocol.IdentityID
	// wasTentative is set if the last change of the lock was a tentative grant.
	wasTentative bool
}

func (t *Table) ensureWatchers() {
	if t.watchers == nil {
		t.watchers = &watchers{
			feeds: map[feedKey]*feed{}, subscriptions: map[string][]subscription{},
			vacancies: map[string]clock.Instant{},
		}
	}
}

func (t *Table) allocateIncarnation(now clock.Instant) uint64 {
	t.lastIncarnation = max(t.lastIncarnation+1, uint64(now))
	return t.lastIncarnation
}

// createFeed replaces any feed that c names.
func (t *Table) createFeed(c *call, log *changeLog) *feed {
	key := feedKey{c.route.Gateway, c.request.WatchId}
	if previous := t.watchers.feeds[key]; previous != nil {
		t.expireFeed(previous)
	}
	t.chargeWatches(c.identity, feedSize)
	t.watchers.feeds[key] = &feed{
		gateway: key.gateway, creator: c.identity, incarnation: t.allocateIncarnation(c.Now), expiresAt: c.Now.Add(protocol.WatchSubscriptionTTL),
		log: log, freeWindow: protocol.FeedWindow,
	}
	return t.watchers.feeds[key]
}

func (t *Table) answerWatch(c *call) {
	t.ensureWatchers()
	t.publishStalledReleases(c.Context)
	request := c.request
	source := t.watchers.feeds[feedKey{c.route.Gateway, request.WatchId}]
	if source == nil {
		source = t.createFeed(c, &changeLog{maxSize: lockLogSize})
	}
	if source.expiresAt = c.Now.Add(protocol.WatchSubscriptionTTL); source.prefix != nil {
		source.prefix.expiresAt = source.expiresAt
	}
	c.response.Incarnation, c.response.NotificationCount = source.incarnation, source.log.sequence
	if request.Name == "" {
		if request.AcquireId != 0 {
			source.sentSequence = request.AcquireId - 1
		}
		source.freeWindow, c.response.Token = protocol.FeedWindow, int64(t.Revision)
		t.pushChanges(c.Context, source, map[uint64]changePage{})
		return
	}

	if !t.admitSubscription(c, source) {
		return
	}
	subscriptions := t.watchers.subscriptions[request.Name]
	if index := slices.IndexFunc(subscriptions, func(s subscription) bool { return s.feed == source }); index >= 0 {
		subscriptions[index].requestID = max(subscriptions[index].requestID, request.Id)
	} else {
		name := strings.Clone(request.Name)
		t.watchers.subscriptions[name] = append(subscriptions, subscription{feed: source, requestID: request.Id, reader: c.identity})
		source.names.Insert(name)
		t.chargeWatches(c.identity, subscriptionSize+len(name))
	}
	state := t.describeLock(request.Name, c.Region)
	if c.response.State = state; state.Held && state.Token == request.Token {
		if digest := sha256.Sum256(state.Value); bytes.Equal(digest[:], request.Value) {
			c.response.Token, state.Value = state.Token, nil
		}
	}
}

func (t *Table) removeSubscription(c *call) {
	if t.watchers != nil {
		source := t.watchers.feeds[feedKey{c.route.Gateway, c.request.WatchId}]
		t.deleteSubscription(strings.Clone(c.request.Name), func(s subscription) bool { return s.feed == source && s.requestID < c.request.Id })
	}
}

// deleteSubscription deletes the first selected one of the lock name, if there is any.
func (t *Table) deleteSubscription(name string, isSelected func(subscription) bool) {
	workcount.CountVisit()
	subscriptions := t.watchers.subscriptions[name]
	index := slices.IndexFunc(subscriptions, isSelected)
	if index < 0 {
		return
	}
	subscriptions[index].feed.names.Delete(name)
	if t.chargeWatches(subscriptions[index].reader, -subscriptionSize-len(name)); len(subscriptions) > 1 {
		t.watchers.subscriptions[name] = slices.Delete(subscriptions, index, index+1)
	} else {
		delete(t.watchers.subscriptions, name)
	}
}

// expireFeed accompanies the removal of source from watchers.feeds.
func (t *Table) expireFeed(source *feed) {
	t.chargeWatches(source.creator, -feedSize)
	if source.freeWindow = 0; source.names.Len() > 0 {
		t.watchers.expiredFeeds = append(t.watchers.expiredFeeds, source)
		t.scheduleScan(0)
	}
}

// deleteExpiredSubscriptions deletes up to budget of them, and leaves the others to the next tick.
func (t *Table) deleteExpiredSubscriptions(budget int) {
	for w := t.watchers; w != nil && len(w.expiredFeeds) > 0; budget-- {
		if budget == 0 {
			t.scheduleScan(0)
			return
		}
		if source := w.expiredFeeds[0]; source.names.Len() == 0 {
			w.expiredFeeds[0], w.expiredFeeds = nil, w.expiredFeeds[1:]
		} else {
			name, _ := source.names.Min()
			t.deleteSubscription(name, func(s subscription) bool { return s.feed == source })
		}
	}
}

// ExpireWatchers drops the feeds that were not refreshed in time, and the changes that precede its last call.
func (t *Table) ExpireWatchers(now clock.Instant) {
	w := t.watchers
	if w == nil {
		return
	}
	var expired []*feed
	for key, source := range w.feeds {
		if now >= source.expiresAt {
			expired = append(expired, source)
			delete(w.feeds, key)
		} else if source.prefix == nil {
			source.log.dropOldChanges(source.sentSequence)
		}
	}
	slices.SortFunc(expired, func(a, b *feed) int { return cmp.Compare(a.incarnation, b.incarnation) })
	for _, source := range expired {
		t.expireFeed(source)
	}
	w.prefixes = slices.DeleteFunc(w.prefixes, func(watched *watchedPrefix) bool {
		watched.feeds = slices.DeleteFunc(watched.feeds, func(source *feed) bool { return now >= source.expiresAt })
		sentSequence := watched.sequence
		for _, source := range watched.feeds {
			sentSequence = min(sentSequence, source.sentSequence)
		}
		if watched.dropOldChanges(sentSequence); now >= watched.expiresAt {
			t.chargeWatches(watched.creator, -prefixSize-len(watched.prefix))
		}
		return now >= watched.expiresAt
	})
	if len(w.feeds)+len(w.prefixes) == 0 {
		t.dropWatchers()
	}
}

// publishChanges logs and pushes the changes of the last command. It numbers a change even
// if it may not be sent yet.
func (t *Table) publishChanges(context *Context) {
	for _, name := range t.changedNames {
		if t.delayVacancy(name, context.Now) {
			continue
		}
		// A prefix's table must show the release before a tentative grant, but no watch is woken for that vacancy.
		isFinal := !t.isTentative(t.FindLock(name))
		t.watchers.addPrefixChange(name, isFinal)
		subscriptions := t.watchers.subscriptions[name]
		for i, subscription := range subscriptions {
			// Any number of tentative grants may follow each other, so only the first delays the publication of the release.
			if isFinal || subscription.wasTentative {
				subscription.feed.log.addChange(name)
				t.pushChanges(context, subscription.feed, nil)
			}
			subscriptions[i].wasTentative = !isFinal
		}
	}
	t.pushPrefixChanges(context)
}

// publishStalledReleases precedes the confirmation of a feed. A release is normally published by the commit that ends the
// following tentative grant, or that reclaims the holder's session. Confirmations need no commit, so they must not wait for it.
func (t *Table) publishStalledReleases(context *Context) {
	w := t.watchers
	if w.observedRevision != t.Revision {
		w.observedRevision, w.stallTime = t.Revision, context.Now.Add(stallTimeout)
	}
	if context.Now < w.stallTime || !t.hasTentativeGrants() && !t.HasEndedSessions() {
		return
	}
	w.stallTime = clock.Never
	var names []string
	for name := range w.subscriptions {
		if index := t.FindLock(name); index != 0 && (t.isTentative(index) || t.CountHolders(index).Ended > 0) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		for _, subscription := range w.subscriptions[name] {
			subscription.feed.log.addChange(name)
			t.pushChanges(context, subscription.feed, nil)
		}
	}
}

// pushChanges sends the unsent changes of source that fit in its window. For a prefix, pages
// caches the page that follows each sequence, while the table is unchanged.
func (t *Table) pushChanges(context *Context, source *feed, pages map[uint64]changePage) {
	if context.getLeaseMilliseconds(t) == 0 || !source.log.retainsChangesAfter(source.sentSequence) {
		return
	}
	for source.sentSequence < source.log.sequence && source.freeWindow > 0 {
		names := source.log.listChangesAfter(source.sentSequence)
		change := &peerpb.LockChange{Namespace: t.Namespace.Name, FeedIncarnation: source.incarnation}
		if source.prefix == nil {
			change.State = t.describeLock(names[0], context.Region)
			source.freeWindow -= change.State.SizeVT()
		} else {
			page, isCached := pages[source.sentSequence]
			if !isCached {
				page = t.readChanges(names)
				pages[source.sentSequence] = page
			}
			lastIndex := len(page.states) - 1
			change.State, change.EarlierStates, change.EarlierCount = page.states[lastIndex].CloneVT(), page.states[:lastIndex], page.changeCount-1
			change.State.Revision = int64(t.Revision)
			source.freeWindow -= page.size
		}
		source.sentSequence += change.EarlierCount + 1
		change.Sequence, change.HasMore = source.sentSequence, source.sentSequence < source.log.sequence
		t.sendChange(source, change)
	}
}
