package lockstate

// A feed numbers the changes that a leader sends to one gateway for one namespace, so
// the gateway detects a lost change without reading its locks again. peerpb.Batch defines
// the requests. Feeds are not replicated.

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// watchers exists while a table has feeds.
type watchers struct {
	feeds map[feedKey]*feed
	// subscriptions is indexed by lock name.
	subscriptions   map[string][]subscription
	lastIncarnation uint64
	prefixFeeds     []*prefixFeed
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
	sequence    uint64
	// history has the lock names of the latest changes. Its last element belongs to sequence.
	history []string
}

type subscription struct {
	feed *feed
	// requestID is the highest ID of a WATCH for it, which a delayed UNWATCH does not exceed.
	requestID uint64
}

func (t *Table) ensureWatchers() {
	if t.watchers == nil {
		t.watchers = &watchers{feeds: map[feedKey]*feed{}, subscriptions: map[string][]subscription{}}
	}
}

func (t *Table) ensureFeed(key feedKey, now clock.Instant) *feed {
	t.ensureWatchers()
	if t.watchers.feeds[key] == nil {
		t.watchers.lastIncarnation = max(t.watchers.lastIncarnation+1, uint64(now))
		t.watchers.feeds[key] = &feed{gateway: key.gateway, incarnation: t.watchers.lastIncarnation}
	}
	return t.watchers.feeds[key]
}

func (t *Table) answerWatch(c *call) {
	request := c.request
	source := t.ensureFeed(feedKey{c.route.Gateway, request.WatchId}, c.Now)
	source.expiresAt = c.Now.Add(protocol.WatchSubscriptionTTL)
	c.response.Incarnation, c.response.NotificationCount = source.incarnation, source.sequence
	if request.Name == "" {
		t.resendChanges(c.Context, source, request.AcquireId)
		return
	}

	subscriptions := t.watchers.subscriptions[request.Name]
	if index := slices.IndexFunc(subscriptions, func(s subscription) bool { return s.feed == source }); index >= 0 {
		subscriptions[index].requestID = max(subscriptions[index].requestID, request.Id)
	} else {
		t.watchers.subscriptions[strings.Clone(request.Name)] = append(subscriptions, subscription{source, request.Id})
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
	t.watchers.prefixFeeds = slices.DeleteFunc(t.watchers.prefixFeeds, func(source *prefixFeed) bool { return now >= source.expiresAt })
	if len(t.watchers.feeds)+len(t.watchers.prefixFeeds) == 0 {
		t.watchers = nil
	} else if len(t.watchers.feeds) < previousCount {
		for name := range t.watchers.subscriptions {
			t.watchers.deleteSubscriptions(name, func(s subscription) bool { return now >= s.feed.expiresAt })
		}
	}
}

// publishChange numbers a change even if it may not be sent, so that the gateway asks for it later.
func (t *Table) publishChange(context *Context, name string) {
	state := t.describeLock(name, context.Region)
	for _, subscription := range t.watchers.subscriptions[name] {
		source := subscription.feed
		if len(source.history) == protocol.FeedHistoryLength {
			source.history = source.history[1:]
		}
		source.sequence, source.history = source.sequence+1, append(source.history, name)
		t.sendChange(context, source, source.sequence, state)
	}
}

// resendChanges repeats the changes from firstSequence on, with each lock's current
// state. It does nothing if firstSequence is not in the history.
func (t *Table) resendChanges(context *Context, source *feed, firstSequence uint64) {
	if count := source.sequence + 1 - firstSequence; count <= uint64(len(source.history)) {
		for i, name := range source.history[len(source.history)-int(count):] {
			t.sendChange(context, source, firstSequence+uint64(i), t.describeLock(name, context.Region))
		}
	}
}

func (t *Table) sendChange(context *Context, source *feed, sequence uint64, state *meridianv1.LockState) {
	if context.Output != nil && context.getLeaseMilliseconds(t) > 0 {
		context.Output.SendChange(source.gateway, &peerpb.LockChange{Namespace: t.namespace.Name, State: state, FeedIncarnation: source.incarnation, Sequence: sequence})
	}
}
