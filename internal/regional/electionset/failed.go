package electionset

// Crashed members declare nothing to the next leader. So every replica keeps a copy of the
// leader's list of sets without members, and reports those sets if it becomes the leader.
// It does the same for the sets of other groups, in case their namespace changes owner.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// failedSetOverhead covers the bytes of an encoded entry other than its two names.
	failedSetOverhead = 24
	// maxFailedListSize bounds a list in one message. It admits maxListedSets entries with the longest names.
	maxFailedListSize = maxListedSets * (failedSetOverhead + protocol.MaxNamespaceLength + protocol.MaxNameLength)
)

// failedSet is a set whose last member did not leave.
type failedSet struct {
	key           setKey
	electionCount uint32
	retainedUntil clock.Instant
}

func (f failedSet) buildSummary() *meridianv1.ElectionSetStatus {
	return &meridianv1.ElectionSetStatus{Name: f.key.name, ElectionCount: f.electionCount, LeaderlessCount: f.electionCount}
}

func (r *Registry) listFailedSets() []failedSet {
	failed := slices.Clone(r.inheritedSets)
	for _, s := range r.sets {
		if slices.ContainsFunc(s.members, func(m *member) bool { return !m.hasEnded || m.isLeaving }) {
			continue
		}
		retainedUntil := s.retainedUntil
		if len(s.members) > 0 { // They have ended, and await their removal.
			retainedUntil = s.members[0].pollDueAt.Add(failedSetRetention)
		}
		failed = append(failed, failedSet{s.key, uint32(len(s.elections)), retainedUntil})
	}
	return limitFailedSets(failed)
}

func limitFailedSets(failed []failedSet) []failedSet {
	entrySize := failedSetOverhead
	for _, f := range failed {
		entrySize = max(entrySize, failedSetOverhead+len(f.key.namespace)+len(f.key.name))
	}
	kept, _ := splitAtLimit(failed, maxFailedListSize/entrySize, func(f failedSet) string { return f.key.namespace })
	return kept
}

// compactFailedSets keeps only the election count of each selected set without members. It reports whether there was one.
func (r *Registry) compactFailedSets(now clock.Instant, isSelected func(*set) bool) bool {
	previousCount := len(r.sets)
	r.sets = slices.DeleteFunc(r.sets, func(s *set) bool {
		if len(s.members) > 0 || !isSelected(s) {
			return false
		}
		if now < s.retainedUntil {
			r.inheritedSets = append(r.inheritedSets, failedSet{s.key, uint32(len(s.elections)), s.retainedUntil})
		}
		s.removeUnusedCatalogs()
		delete(r.setsByKey, s.key)
		return true
	})
	r.inheritedSets = limitFailedSets(r.inheritedSets)
	return len(r.sets) < previousCount
}

// ExportFailedSets returns the argument of a follower's ImportFailedSets.
func (r *Registry) ExportFailedSets(now clock.Instant) (exported []*peerpb.FailedElectionSet) {
	for _, f := range r.listFailedSets() {
		if now < f.retainedUntil {
			exported = append(exported, f.encode(now))
		}
	}
	return exported
}

// ImportFailedSets replaces a follower's copy of its leader's failed sets.
func (r *Registry) ImportFailedSets(now clock.Instant, exported []*peerpb.FailedElectionSet) {
	r.inheritedSets = nil
	for _, f := range exported {
		r.inheritedSets = append(r.inheritedSets, decodeFailedSet(f, now))
	}
}

func (f failedSet) encode(now clock.Instant) *peerpb.FailedElectionSet {
	return &peerpb.FailedElectionSet{
		Namespace: f.key.namespace, Name: f.key.name, ElectionCount: f.electionCount, RemainingMs: clock.ToMilliseconds(f.retainedUntil.Sub(now)),
	}
}

func decodeFailedSet(f *peerpb.FailedElectionSet, now clock.Instant) failedSet {
	return failedSet{setKey{strings.Clone(f.Namespace), strings.Clone(f.Name)}, f.ElectionCount, now.Add(clock.FromMilliseconds(f.RemainingMs))}
}

// confirmationTimeout is how long a foreign set may be without an announcement before its owner is asked about it.
const confirmationTimeout = 12 * time.Second

type foreignSet struct {
	failedSet
	announcedAt clock.Instant
}

// ExportLedSets returns the selected namespaces' sets that have a leader. That leader may have crashed just now,
// which only the group's next leader or the namespace's next owner would learn.
func (r *Registry) ExportLedSets(now clock.Instant, isSelected func(namespace string) bool) (exported []*peerpb.FailedElectionSet) {
	addSet := func(led failedSet, sessionID uint64) {
		if now < led.retainedUntil && isSelected(led.key.namespace) {
			encoded := led.encode(now)
			encoded.HolderSessionId, exported = sessionID, append(exported, encoded)
		}
	}
	compareKeys := func(a, b sessionKey) int {
		return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.namespace, b.namespace))
	}
	for _, key := range slices.SortedFunc(maps.Keys(r.ledSets), compareKeys) {
		if led := r.ledSets[key]; r.setsByKey[led.key] == nil { // No member has polled this leader.
			addSet(led, key.id)
		}
	}
	for _, s := range r.sets {
		if index := slices.IndexFunc(s.members, func(m *member) bool { return m.heldCount > 0 && m.sessionID != 0 && !m.hasEnded && !m.isLeaving }); index >= 0 {
			addSet(failedSet{s.key, uint32(len(s.elections)), now.Add(failedSetRetention)}, s.members[index].sessionID)
		}
	}
	exported, _ = splitAtLimit(exported, maxListedSets, (*peerpb.FailedElectionSet).GetNamespace)
	return exported
}

// RecordForeignSets takes the results of another replica's ExportFailedSets and ExportLedSets.
func (r *Registry) RecordForeignSets(now clock.Instant, exported []*peerpb.FailedElectionSet) {
	if r.expireForeignSets(now); r.foreignSets == nil {
		r.foreignSets, r.ledSets = map[setKey]foreignSet{}, map[sessionKey]failedSet{}
	}
	for _, f := range exported {
		if decoded := decodeFailedSet(f, now); f.HolderSessionId != 0 {
			r.ledSets[sessionKey{decoded.key.namespace, f.HolderSessionId}] = decoded
		} else {
			r.foreignSets[decoded.key] = foreignSet{decoded, now}
		}
	}
}

// ResolveLedSet follows the end of a session. An elector that stops cleanly has no lock by then.
func (r *Registry) ResolveLedSet(now clock.Instant, namespace string, sessionID uint64, hadLocks bool) {
	if led, exists := r.ledSets[sessionKey{namespace, sessionID}]; exists && hadLocks && r.setsByKey[led.key] == nil {
		r.foreignSets[led.key] = foreignSet{led, now}
	}
	delete(r.ledSets, sessionKey{namespace, sessionID})
}

// DropForeignSets forgets the failed sets that were announced for the selected namespaces.
func (r *Registry) DropForeignSets(isSelected func(namespace string) bool) {
	maps.DeleteFunc(r.foreignSets, func(key setKey, _ foreignSet) bool { return isSelected(key.namespace) })
}

// ExportUnconfirmedSets returns the foreign sets whose retraction may have been lost, sorted by namespace.
func (r *Registry) ExportUnconfirmedSets(now clock.Instant) (exported []*peerpb.FailedElectionSet) {
	r.expireForeignSets(now)
	for _, key := range slices.SortedFunc(maps.Keys(r.foreignSets), compareSetKeys) {
		if f := r.foreignSets[key]; now.Sub(f.announcedAt) > confirmationTimeout {
			exported = append(exported, f.encode(now))
		}
	}
	return exported
}

func compareSetKeys(a, b setKey) int {
	return cmp.Or(cmp.Compare(a.namespace, b.namespace), cmp.Compare(a.name, b.name))
}

func (r *Registry) expireForeignSets(now clock.Instant) {
	maps.DeleteFunc(r.foreignSets, func(_ setKey, f foreignSet) bool { return now >= f.retainedUntil })
	maps.DeleteFunc(r.ledSets, func(_ sessionKey, f failedSet) bool { return now >= f.retainedUntil })
}

// inheritForeignSets takes over the sets of the namespaces that have arrived, unless a member has polled.
func (r *Registry) inheritForeignSets(now clock.Instant, findTable func(namespace string) Table) {
	r.expireForeignSets(now)
	previousCount := len(r.inheritedSets)
	for _, inherited := range r.inheritedSets {
		if findTable(inherited.key.namespace) != nil {
			delete(r.foreignSets, inherited.key)
		}
	}
	for key, f := range r.foreignSets {
		if findTable(key.namespace) == nil {
			continue
		}
		delete(r.foreignSets, key)
		if r.setsByKey[key] == nil {
			r.inheritedSets = append(r.inheritedSets, f.failedSet)
		}
	}
	slices.SortFunc(r.inheritedSets[previousCount:], func(a, b failedSet) int { return compareSetKeys(a.key, b.key) })
	r.inheritedSets = limitFailedSets(r.inheritedSets)
}
