package history

import (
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
		tokens := map[string]int64{}
		isSnapshot := record.Outcome == OK
		for _, state := range record.States {
			if tokens[state.Lock] != 0 || state.Token == 0 || !strings.HasPrefix(state.Lock, record.Prefix) {
				c.addViolation(RuleListing, []*Record{record}, "listed lock %s is repeated, free or outside prefix %q", state.Lock, record.Prefix)
			}
			tokens[state.Lock] = state.Token
			isSnapshot = isSnapshot && state.Revision == record.States[0].Revision
		}
		if isSnapshot {
			c.checkAtomicity(record, tokens)
		}
	}
}

// checkAtomicity checks that a listing of one revision has all locks of each
// multi-lock grant or none. tokens maps the listed locks to their tokens.
func (c *checker) checkAtomicity(listing *Record, tokens map[string]int64) {
	for _, state := range listing.States {
		g := c.locks[state.Lock].grants[state.Token]
		if g == nil {
			continue
		}
		for _, path := range g.acquire.Locks {
			if strings.HasPrefix(path, listing.Prefix) && tokens[path] != g.token {
				c.addViolation(RuleAtomicity, []*Record{g.acquire, listing}, "token %d held %s without %s", g.token, state.Lock, path)
			}
		}
	}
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
				isProgress = state.Token > lastHeld.Token || state.Token == previous.Token && version > previousVersion
				lastHeld = state
			}
			if !isProgress || state.Revision < previous.Revision {
				c.addViolation(RuleWatch, []*Record{record}, "a watch delivered %+v after %+v", state, previous)
			}
			previous = state
		}
	}
}
