package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// lockHistory is everything that the records say about one lock.
type lockHistory struct {
	path string
	// acquisitions is keyed by acquisition ID, and grants by token.
	acquisitions  map[string]*Record
	grants        map[int64]*grant
	proclamations []*Record
	watches       []*Record
	// reads holds the linearizable reads of the lock's state.
	reads []read
	// tokenQueries holds the answered Validate and ForceRelease records.
	tokenQueries   []*Record
	observedValues map[string]bool
	// hasModes is set if any acquisition is not exclusive.
	hasModes bool
}

// grant is one token of one lock.
type grant struct {
	token   int64
	acquire *Record
	// hold is nil for a grant that only readers saw. release is nil if none was sent.
	hold, release *Record
	// observedAt is when the holder, or else the first reader, received the token.
	observedAt Time
}

type read struct {
	State
	record *Record
}

// getEarliestEnd returns the time before which the grant must not end, given a
// promise that it will not expire before deadline.
func (g *grant) getEarliestEnd(deadline Time) Time {
	if g.release != nil {
		return min(deadline, g.release.Call)
	}
	return deadline
}

// listAcknowledgedGrants returns the grants that their holders saw, in token order.
func (l *lockHistory) listAcknowledgedGrants() []*grant {
	grants := slices.SortedFunc(maps.Values(l.grants), func(a, b *grant) int { return cmp.Compare(a.token, b.token) })
	return slices.DeleteFunc(grants, func(g *grant) bool { return g.hold == nil })
}

func (c *checker) getLock(path string) *lockHistory {
	if c.locks[path] == nil {
		c.locks[path] = &lockHistory{path: path, acquisitions: map[string]*Record{}, grants: map[int64]*grant{}, observedValues: map[string]bool{}}
	}
	return c.locks[path]
}

// indexLocks fills c.locks. Each kind refers only to the kinds before it.
func (c *checker) indexLocks() {
	for _, kind := range []Kind{Acquire, Hold, Release, Proclaim, Get, Watch, Validate, ForceRelease} {
		for _, record := range c.recordsByKind[kind] {
			for _, path := range record.Locks {
				c.indexRecord(c.getLock(path), record)
			}
		}
	}
	c.indexListings()
}

func (c *checker) indexRecord(lock *lockHistory, record *Record) {
	switch existing := lock.grants[record.Token]; record.Kind {
	case Acquire:
		acquisitionID, _ := parseValue(record.Value)
		lock.acquisitions[acquisitionID], lock.hasModes = record, lock.hasModes || !record.IsExclusive()
		if existing != nil {
			c.addViolation(RuleTokenOrder, []*Record{existing.acquire, record}, "two grants of %s have token %d", lock.path, record.Token)
		} else if record.Outcome == OK {
			lock.grants[record.Token] = &grant{token: record.Token, acquire: record, observedAt: record.Return}
		}
	case Hold, Release:
		switch {
		case existing == nil:
			c.addViolation(RuleUnexplainedGrant, []*Record{record}, "no acquisition of %s returned token %d", lock.path, record.Token)
		case record.Kind == Hold:
			existing.hold = record
		default:
			existing.release = record
		}
	case Proclaim:
		lock.proclamations = append(lock.proclamations, record)
	case Get, Watch:
		if record.Kind == Watch {
			lock.watches = append(lock.watches, record)
		}
		for index, state := range record.States {
			c.explainState(lock, state, record)
			if index == 0 { // The later states of a watch may lag.
				lock.reads = append(lock.reads, read{state, record})
			}
		}
	default:
		if record.Outcome != Unknown {
			lock.tokenQueries = append(lock.tokenQueries, record)
		}
	}
}

// indexListings turns each listing into a read of every lock that has its
// prefix. A lock that it omits was free at some time during the call.
func (c *checker) indexListings() {
	paths := slices.Sorted(maps.Keys(c.locks))
	for _, record := range c.recordsByKind[List] {
		if record.Outcome != OK {
			continue
		}
		isListed := map[string]bool{}
		for _, state := range record.States {
			lock := c.getLock(state.Lock)
			c.explainState(lock, state, record)
			lock.reads, isListed[state.Lock] = append(lock.reads, read{state, record}), true
		}
		for index, _ := slices.BinarySearch(paths, record.Prefix); index < len(paths) && strings.HasPrefix(paths[index], record.Prefix); index++ {
			if lock := c.locks[paths[index]]; !isListed[lock.path] {
				lock.reads = append(lock.reads, read{State{Lock: lock.path, ReceivedAt: record.Return}, record})
			}
		}
	}
}

// explainState finds the acquisition behind a state that reader returned. A
// token that no holder saw is legal only for an uncertain acquisition.
func (c *checker) explainState(lock *lockHistory, state State, reader *Record) {
	for _, holder := range state.Holders {
		c.explainHolder(lock, holder, state.ReceivedAt, reader)
	}
	if state.Token == 0 || len(state.Holders) > 0 {
		return
	}
	lock.observedValues[state.Value] = true
	acquisitionID, _ := parseValue(state.Value)
	acquire, existing := lock.acquisitions[acquisitionID], lock.grants[state.Token]
	switch {
	case acquire == nil, !acquire.IsExclusive(), c.isBefore(state.ReceivedAt, acquire.Call),
		existing == nil && !acquire.isUncertain(),
		existing != nil && existing.acquire != acquire:
		c.addViolation(RuleUnexplainedGrant, []*Record{acquire, reader}, "no acquisition explains token %d with value %q on %s", state.Token, state.Value, lock.path)
	case existing == nil:
		lock.grants[state.Token] = &grant{token: state.Token, acquire: acquire, observedAt: state.ReceivedAt}
		c.report.Counts[CountUnseenGrants]++
	case existing.hold == nil:
		existing.observedAt = min(existing.observedAt, state.ReceivedAt)
	}
}
