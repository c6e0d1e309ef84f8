package lockstate

// A feed pushes numbered changes to one gateway: those of the locks that it watches by name in one
// namespace, or those under one prefix. So the gateway detects a lost change without reading its locks
// again. peerpb.Batch defines the requests. Feeds are not replicated.

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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
		previous.freeWindow = 0
	}
	t.watchers.feeds[key] = &feed{
		gateway: key.gateway, incarnation: t.allocateIncarnation(c.Now), expiresAt: c.Now.Add(protocol.WatchSubscriptionTTL),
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

	subscriptions := t.watchers.subscriptions[request.Name]
	if index := slices.IndexFunc(subscriptions, func(s subscription) bool { return s.feed == source }); index >= 0 {
		subscriptions[index].requestID = max(subscriptions[index].requestID, request.Id)
	} else {
		t.watchers.subscriptions[strings.Clone(request.Name)] = append(subscriptions, subscription{feed: source, requestID: request.Id})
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
		t.watchers.deleteSubscriptions(strings.Clone(c.request.Name), func(s subscription) bool { return s.feed == source && s.requestID < c.request.Id })
	}
}

func (w *watchers) deleteSubscriptions(name string, isSelected func(subscription) bool) {
	if remaining := slices.DeleteFunc(w.subscriptions[name], isSelected); len(remaining) > 0 {
		w.subscriptions[name] = remaining
	} else {
		delete(w.subscriptions, name)
	}
}

// ExpireWatchers drops the feeds that were not refreshed in time.
func (t *Table) ExpireWatchers(now clock.Instant) {
	if t.watchers == nil {
		return
	}
	previousCount := len(t.watchers.feeds)
	maps.DeleteFunc(t.watchers.feeds, func(_ feedKey, source *feed) bool { return now >= source.expiresAt })
	t.watchers.prefixes = slices.DeleteFunc(t.watchers.prefixes, func(watched *watchedPrefix) bool {
		watched.feeds = slices.DeleteFunc(watched.feeds, func(source *feed) bool { return now >= source.expiresAt })
		return now >= watched.expiresAt
	})
	if len(t.watchers.feeds)+len(t.watchers.prefixes) == 0 {
		t.watchers = nil
	} else if len(t.watchers.feeds) < previousCount {
		for name := range t.watchers.subscriptions {
			t.watchers.deleteSubscriptions(name, func(s subscription) bool { return now >= s.feed.expiresAt })
		}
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
