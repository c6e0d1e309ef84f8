package lockstate

// A gateway reads the first state of a prefix in pages. Each page has the changes since the
// previous one, and then continues the scan of the table. The last page starts a feed. Until then
// the gateway's position is only in its cursor.

import (
	"fmt"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

const (
	// prefixLogSize holds about 5 s of changes to 12,000 elections that each change once a second.
	prefixLogSize = 2 << 20
	// cursorFormat has watchedPrefix.id, a sequence, and the next slot of the scan or 0 after its end.
	cursorFormat = "%s %d %d"
)

// watchedPrefix is shared by the feeds of all gateways that watch one prefix.
type watchedPrefix struct {
	changeLog
	prefix string
	// id differs from that of every other log of the prefix, at any leader.
	id string
	// reader read the last page. The prefix counts against its limit. creator is charged for its memory.
	reader, creator protocol.IdentityID
	expiresAt       clock.Instant
	feeds           []*feed
	// isThrottled is set from a push until the next tick, so the changes to a busy prefix share messages.
	isThrottled bool
	// isPushDue is set if that tick must push.
	isPushDue bool
}

func (p *watchedPrefix) matchesName(name []byte) bool {
	return len(name) >= len(p.prefix) && string(name[:len(p.prefix)]) == p.prefix
}

func (w *watchers) matchesPrefix(name []byte) bool {
	return slices.ContainsFunc(w.prefixes, func(watched *watchedPrefix) bool { return watched.matchesName(name) })
}

func (t *Table) answerPrefixPoll(c *call) {
	watched := t.ensurePrefix(c)
	if watched == nil {
		return
	}
	watched.reader, watched.expiresAt = c.identity, c.Now.Add(protocol.WatchSubscriptionTTL)
	var (
		id       string
		sequence uint64
		slot     uint32
	)
	_, err := fmt.Sscanf(c.request.PrefixPoll.Cursor, cursorFormat, &id, &sequence, &slot)
	isRestart := err != nil || id != watched.id || !watched.retainsChangesAfter(sequence)
	if isRestart {
		sequence, slot = watched.sequence, 0
	}
	page := t.readChanges(watched.listChangesAfter(sequence))
	if sequence += page.changeCount; isRestart || slot != 0 {
		page.states, slot = t.appendScannedStates(c, page.states, watched.prefix, slot)
	}
	c.response.PrefixUpdate = &meridianv1.PrefixUpdate{
		Restart: isRestart, Locks: page.states, Complete: slot == 0 && sequence == watched.sequence,
		Revision: int64(t.Revision), Cursor: fmt.Sprintf(cursorFormat, watched.id, sequence, slot),
	}
	if slot == 0 && c.request.WatchId != 0 {
		// A copy of the request replaces the feed, so that no change of it is older than this page.
		source := t.createFeed(c, &watched.changeLog)
		source.prefix, source.sentSequence, watched.feeds, watched.isPushDue = watched, sequence, append(watched.feeds, source), true
		c.response.Incarnation, c.response.NotificationCount = source.incarnation, sequence
	}
}

// ensurePrefix returns nil if it has rejected c. The limit does not give RESOURCE_EXHAUSTED, which
// a running watch would retry forever.
func (t *Table) ensurePrefix(c *call) *watchedPrefix {
	if c.request.PrefixPoll == nil {
		c.reject(meridianv1.Status_STATUS_RETRY, "the group has not yet upgraded from format version %d", c.version)
		return nil
	}
	t.ensureWatchers()
	var watched *watchedPrefix
	otherCount := 0
	for _, candidate := range t.watchers.prefixes {
		if candidate.prefix == c.request.PrefixPoll.Prefix {
			watched = candidate
		} else if candidate.reader == c.identity {
			otherCount++
		}
	}
	// The limit applies to an existing prefix too, because the poll removes it from its previous reader's count.
	if otherCount >= protocol.MaxPrefixesPerIdentity {
		c.reject(meridianv1.Status_STATUS_FAILED_PRECONDITION, protocol.PrefixLimitFormat, protocol.MaxPrefixesPerIdentity, t.Namespace.Name)
		return nil
	}
	if watched == nil {
		if !t.admitWatch(c) {
			return nil
		}
		t.chargeWatches(c.identity, prefixSize+len(c.request.PrefixPoll.Prefix))
		watched = &watchedPrefix{
			creator:   c.identity,
			changeLog: changeLog{maxSize: prefixLogSize}, prefix: strings.Clone(c.request.PrefixPoll.Prefix),
			id: fmt.Sprintf("%x.%x.%x", t.Namespace.TableId, c.Term, t.allocateIncarnation(c.Now)),
		}
		t.watchers.prefixes = append(t.watchers.prefixes, watched)
		if !slices.Contains(c.prefixTables, t) {
			c.prefixTables = append(c.prefixTables, t)
		}
	}
	return watched
}

// appendScannedStates appends the held locks under prefix from slot start on, and returns the next slot or 0.
func (t *Table) appendScannedStates(c *call, states []*meridianv1.LockState, prefix string, start uint32) ([]*meridianv1.LockState, uint32) {
	for slot, size := start, 0; ; {
		held, next := t.scanHeldLocks(c, slot, &meridianv1.ListQuery{Prefix: prefix}, "")
		for _, state := range held {
			states, size = append(states, trimState(state)), size+state.SizeVT()
		}
		if slot = next; slot == 0 || slot-start >= protocol.MaxScannedRecords || size >= protocol.MaxPrefixUpdateSize {
			return states, slot
		}
	}
}

// addPrefixChange logs a change for each prefix of name. Unless isPushDue is set, it is sent
// with the next change or refresh.
func (w *watchers) addPrefixChange(name string, isPushDue bool) {
	for _, watched := range w.prefixes {
		if strings.HasPrefix(name, watched.prefix) {
			watched.addChange(name)
			watched.isPushDue = watched.isPushDue || isPushDue
		}
	}
}

// recordEndedHolder logs the locks of an ended session. They are free for every reader, so a
// table that shows them is no state of the namespace. The reclaim that hands them on pushes them.
func (t *Table) recordEndedHolder(index lockstore.SessionSlot) {
	if t.watchers == nil || len(t.watchers.prefixes) == 0 {
		return
	}
	holder := t.Sessions.Get(index)
	if holder.LockCount > protocol.MaxPrefixLocks {
		t.dropWatchers() // The gateways read their locks again, in pages, instead of one long pause here.
		return
	}
	for _, first := range []lockstore.LockSlot{holder.UrgentLocks, holder.OtherLocks} {
		for lockIndex := range lockstore.IterateList(first, func(lockIndex lockstore.LockSlot) lockstore.LockSlot { return t.Locks.Get(lockIndex).HolderLinks.Next }) {
			if name := t.GetLockName(lockIndex); t.watchers.matchesPrefix(name) {
				t.watchers.addPrefixChange(string(name), false)
			}
		}
	}
}

// pushPrefixChanges sends the changes of each prefix that is due and not throttled.
func (t *Table) pushPrefixChanges(context *Context) {
	for _, watched := range t.watchers.prefixes {
		if watched.isPushDue && !watched.isThrottled {
			watched.isPushDue, watched.isThrottled = false, true
			pages := map[uint64]changePage{}
			for _, source := range watched.feeds {
				t.pushChanges(context, source, pages)
			}
		}
	}
}

// PushThrottledChanges must be called on the leader in each tick.
func (s *State) PushThrottledChanges(context *Context) {
	s.call.prefixTables = slices.DeleteFunc(s.call.prefixTables, func(table *Table) bool {
		return table.watchers == nil || len(table.watchers.prefixes) == 0 || s.tablesByName[table.Namespace.Name] != table
	})
	for _, table := range s.call.prefixTables {
		for _, watched := range table.watchers.prefixes {
			watched.isThrottled = false
		}
		table.pushPrefixChanges(context)
	}
}
