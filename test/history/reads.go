package history

import (
	"slices"
	"sort"
	"strings"
)

// checkReads checks that a read returns the acknowledged grant that was valid
// throughout the read. Linearizability implies it, but this names the lost grant.
func (c *checker) checkReads(lock *lockHistory) {
	grants := lock.listAcknowledgedGrants()
	for _, r := range lock.reads {
		earlierCount := sort.Search(len(grants), func(index int) bool { return !c.isBefore(grants[index].observedAt, r.record.Call) })
		if earlierCount == 0 {
			continue
		}
		if g := grants[earlierCount-1]; r.Token != g.token && c.isBefore(r.ReceivedAt, g.getEarliestEnd(g.hold.Deadline)) {
			c.addViolation(RuleVisibility, []*Record{g.acquire, g.hold, r.record}, "a %s of %s returned token %d while token %d was valid", r.record.Kind, lock.path, r.Token, g.token)
		}
	}
}

func (c *checker) checkListings() {
	for _, record := range c.recordsByKind[List] {
		tokens, earlierStates := map[string]int64{}, map[string]State{}
		isSnapshot := record.Outcome == OK
		for _, state := range record.States {
			earlier, isRepeated := earlierStates[state.Lock]
			if c.HasPagedListings && state.Token > earlier.Token && state.Revision > earlier.Revision {
				isRepeated = false // The lock was granted again between two pages.
			}
			if isRepeated || state.Token == 0 || !strings.HasPrefix(state.Lock, record.Prefix) {
				c.addViolation(RuleListing, []*Record{record}, "listed lock %s is repeated, free or outside prefix %q", state.Lock, record.Prefix)
			}
			tokens[state.Lock], earlierStates[state.Lock] = state.Token, state
			isSnapshot = isSnapshot && state.Revision == record.States[0].Revision
		}
		if isSnapshot || c.HasPagedListings && record.Outcome == OK {
			c.checkAtomicity(record, tokens)
		}
	}
}

// checkAtomicity checks that a listing of one revision has all locks of each
// multi-lock grant or none. tokens maps the listed locks to their tokens.
func (c *checker) checkAtomicity(listing *Record, tokens map[string]int64) {
	for _, state := range listing.States {
		g := c.locks[state.Lock].grants[state.Token]
		if g == nil || c.HasPagedListings && !c.isHeldThroughout(g, listing) {
			continue
		}
		for _, path := range g.acquire.Locks {
			if strings.HasPrefix(path, listing.Prefix) && tokens[path] != g.token {
				c.addViolation(RuleAtomicity, []*Record{g.acquire, listing}, "token %d held %s without %s", g.token, state.Lock, path)
			}
		}
	}
}

func (c *checker) isHeldThroughout(g *grant, record *Record) bool {
	return g.hold != nil && c.isBefore(g.observedAt, record.Call) && c.isBefore(record.Return, g.getEarliestEnd(g.hold.Deadline))
}

// checkWatches checks that no watch repeats a state or returns to an earlier one.
func (c *checker) checkWatches() {
	for _, record := range c.recordsByKind[Watch] {
		var previous, lastHeld State
		for index, state := range record.States {
			isProgress := index == 0 || previous.Token != 0
			if state.Token != 0 {
				_, version := parseValue(state.Value)
				_, previousVersion := parseValue(previous.Value)
				isProgress = state.Token > lastHeld.Token || state.Token == previous.Token && (version > previousVersion || !slices.Equal(state.Holders, previous.Holders))
				lastHeld = state
			}
			if !isProgress || state.Revision < previous.Revision {
				c.addViolation(RuleWatch, []*Record{record}, "a watch delivered %+v after %+v", state, previous)
			}
			previous = state
		}
	}
}
