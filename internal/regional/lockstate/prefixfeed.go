package lockstate

// A leader keeps one prefixlog.Log for each watched prefix, which all gateways poll. Each poll
// scans one more page of the table into the log, and commands add their changes from the start,
// so the log equals the table once the scan has ended. A poll that finds no change is answered
// at once, and a second time after the next change. So a gateway gets no more than it has
// requested and been charged for, however often the locks change. Feeds are not replicated.

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/prefixlog"
)

type prefixFeed struct {
	prefix string
	// reader sent the last poll. The feed counts against its limits.
	reader    protocol.IdentityID
	expiresAt clock.Instant
	log       *prefixlog.Log
	// The scan continues at scanSlot, unless isScanned is set.
	scanSlot  uint32
	isScanned bool
	// matchCount held locks match below countSlot. Counting is faster than the scan, so it
	// finds early that a prefix matches too many locks.
	countSlot  lockSlot
	matchCount int
	// lockCounts has the number of locks in log for each session ID.
	lockCounts map[uint64]int
	// endedHolders are the sessions that have ended while they had locks in log.
	endedHolders []sessionSlot
	// polls has at most one element for each gateway.
	polls []pendingPoll
}

type pendingPoll struct {
	route     Route
	requestID uint64
	cursor    prefixlog.Cursor
}

func (f *prefixFeed) matchesName(name []byte) bool {
	return len(name) >= len(f.prefix) && string(name[:len(f.prefix)]) == f.prefix
}

func (w *watchers) matchesPrefix(name []byte) bool {
	return slices.ContainsFunc(w.prefixFeeds, func(source *prefixFeed) bool { return source.matchesName(name) })
}

func (t *Table) answerPrefixPoll(c *call) {
	source := t.ensurePrefixFeed(c)
	if source == nil {
		return
	}
	source.reader, source.expiresAt = c.identity, c.Now.Add(protocol.WatchSubscriptionTTL)
	if !source.isScanned {
		t.scanPrefix(source)
	}
	if !t.checkPrefixSize(c, source) {
		t.watchers.prefixFeeds = slices.DeleteFunc(t.watchers.prefixFeeds, func(other *prefixFeed) bool { return other == source })
		return
	}
	cursor := prefixlog.ParseCursor(c.request.PrefixPoll.Cursor)
	source.polls = slices.DeleteFunc(source.polls, func(poll pendingPoll) bool { return poll.route == c.route })
	mustWait := source.isScanned && t.hasEndedHolder(source)
	if !mustWait {
		update := source.log.ReadUpdate(cursor, int64(t.revision))
		update.Complete = update.Complete && source.isScanned
		c.response.PrefixUpdate = update
	}
	if mustWait || source.isScanned && source.log.IsAtEnd(cursor) {
		source.polls = append(source.polls, pendingPoll{c.route, c.request.Id, cursor})
	}
}

// ensurePrefixFeed returns nil if it has refused c. No limit gives RESOURCE_EXHAUSTED, which
// a running watch would retry forever with a stale table.
func (t *Table) ensurePrefixFeed(c *call) *prefixFeed {
	if c.request.PrefixPoll == nil {
		c.refuse(meridianv1.Status_STATUS_RETRY, "the group has not yet upgraded from format version %d", c.version)
		return nil
	}
	t.ensureWatchers()
	var source *prefixFeed
	feedCount := 0
	for _, candidate := range t.watchers.prefixFeeds {
		if candidate.prefix == c.request.PrefixPoll.Prefix {
			source = candidate
		} else if candidate.reader == c.identity {
			feedCount++
		}
	}
	// The limit applies to an existing feed too, because the poll removes it from its previous reader's count.
	if feedCount >= protocol.MaxPrefixesPerIdentity {
		c.refuse(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the identity has reached the limit of %d watched prefixes in namespace %s", protocol.MaxPrefixesPerIdentity, t.namespace.Name)
		return nil
	}
	if source != nil {
		return source
	}
	source = &prefixFeed{
		prefix: strings.Clone(c.request.PrefixPoll.Prefix), lockCounts: map[uint64]int{},
		log: prefixlog.New(fmt.Sprintf("%x.%x.%x", t.namespace.TableId, c.Term, uint64(c.Now))),
	}
	t.watchers.prefixFeeds = append(t.watchers.prefixFeeds, source)
	return source
}

func (t *Table) scanPrefix(source *prefixFeed) {
	if t.locks.getCount() > protocol.MaxPrefixLocks && source.countSlot < t.locks.getCapacity() {
		for index, record := range t.locks.iterate(source.countSlot, source.countSlot+protocol.MaxScannedRecords) {
			if source.matchesName(t.getLockName(index)) && record.holder != 0 && !t.sessions.get(record.holder).hasEnded {
				source.matchCount++
			}
		}
		source.countSlot += protocol.MaxScannedRecords
	}
	states, next := t.scanHeldLocks(source.scanSlot, &meridianv1.ListQuery{Prefix: source.prefix}, "")
	for _, state := range states {
		source.putState(state)
	}
	source.scanSlot, source.isScanned = next, next == 0
}

func (f *prefixFeed) isOversized() bool {
	return max(f.matchCount, f.log.HeldCount()) > protocol.MaxPrefixLocks || f.log.HeldSize() > protocol.MaxPrefixSize
}

// checkPrefixSize refuses c and returns false if source exceeds a limit.
func (t *Table) checkPrefixSize(c *call, source *prefixFeed) bool {
	if source.isOversized() {
		c.refuse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "prefix %q must match at most %d held locks, of %d bytes in all; use a longer prefix",
			source.prefix, protocol.MaxPrefixLocks, protocol.MaxPrefixSize)
		return false
	}
	const maxCount, maxSize = protocol.MaxPrefixOverlap * protocol.MaxPrefixLocks, protocol.MaxPrefixOverlap * protocol.MaxPrefixSize
	count, size := 0, 0
	for _, other := range t.watchers.prefixFeeds {
		if other.reader == source.reader {
			count, size = count+other.log.HeldCount(), size+other.log.HeldSize()
		}
	}
	if count > maxCount || size > maxSize {
		c.refuse(meridianv1.Status_STATUS_FAILED_PRECONDITION,
			"the prefixes that one identity watches in namespace %s must together match at most %d held locks, of %d bytes in all", t.namespace.Name, maxCount, maxSize)
		return false
	}
	return true
}

// putState clears the fields of state that can change without a new holder or value.
func (f *prefixFeed) putState(state *meridianv1.LockState) {
	state.WaiterCount, state.Revision = 0, 0
	if state.Held {
		f.lockCounts[state.SessionId]++
	}
	if previous := f.log.FindHeld(state.Name); previous != nil {
		if f.lockCounts[previous.SessionId]--; f.lockCounts[previous.SessionId] == 0 {
			delete(f.lockCounts, previous.SessionId)
		}
	}
	f.log.PutState(state)
}

func (t *Table) recordEndedHolder(index sessionSlot) {
	if t.watchers == nil {
		return
	}
	for _, source := range t.watchers.prefixFeeds {
		if source.lockCounts[t.sessions.get(index).id] > 0 {
			source.endedHolders = append(source.endedHolders, index)
		}
	}
}

// hasEndedHolder reports whether the log still shows a lock of an ended session. Such a lock is
// free for every reader, but its change is published only when it is reclaimed.
func (t *Table) hasEndedHolder(source *prefixFeed) bool {
	for ; len(source.endedHolders) > 0; source.endedHolders = source.endedHolders[1:] {
		if holder := t.sessions.get(source.endedHolders[0]); holder.hasEnded && source.lockCounts[holder.id] > 0 {
			return true
		}
	}
	return false
}

// publishPrefixChanges adds all changes of the last command before it answers any poll.
func (t *Table) publishPrefixChanges(context *Context) {
	t.watchers.prefixFeeds = slices.DeleteFunc(t.watchers.prefixFeeds, func(source *prefixFeed) bool { return context.Output == nil || source.isOversized() })
	for _, source := range t.watchers.prefixFeeds {
		hasChanged := false
		for _, name := range t.changedNames {
			if strings.HasPrefix(name, source.prefix) {
				source.putState(t.describeLock(name, ""))
				// A first state must show the release before a tentative grant, but no poll is woken for that vacancy.
				hasChanged = hasChanged || !t.isTentative(t.findLock(name))
			}
		}
		if hasChanged && !t.hasEndedHolder(source) && context.getLeaseMilliseconds(t) > 0 {
			t.answerPendingPolls(context, source)
		}
	}
}

func (t *Table) answerPendingPolls(context *Context, source *prefixFeed) {
	source.polls = slices.DeleteFunc(source.polls, func(poll pendingPoll) bool {
		if source.log.IsAtEnd(poll.cursor) {
			return false
		}
		context.Output.SendResponse(poll.route, &meridianv1.Response{Id: poll.requestID, PrefixUpdate: source.log.ReadUpdate(poll.cursor, int64(t.revision))})
		return true
	})
}
