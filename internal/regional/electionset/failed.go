package electionset

// Crashed members declare nothing to the next leader. So every replica keeps a copy of the
// leader's list of sets without members, and reports those sets if it becomes the leader.

import (
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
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
		if len(s.members) == 0 && len(failed) < maxListedSets {
			failed = append(failed, failedSet{s.key, uint32(len(s.elections)), s.retainedUntil})
		}
	}
	return failed
}

// ExportFailedSets returns the argument of a follower's ImportFailedSets.
func (r *Registry) ExportFailedSets(now clock.Instant) (exported []*peerpb.FailedElectionSet) {
	for _, f := range r.listFailedSets() {
		if now < f.retainedUntil {
			exported = append(exported, &peerpb.FailedElectionSet{
				Namespace: f.key.namespace, Name: f.key.name, ElectionCount: f.electionCount, RemainingMs: clock.ToMilliseconds(f.retainedUntil.Sub(now)),
			})
		}
	}
	return exported
}

// ImportFailedSets replaces a follower's copy of its leader's failed sets.
func (r *Registry) ImportFailedSets(now clock.Instant, exported []*peerpb.FailedElectionSet) {
	r.inheritedSets = nil
	for _, f := range exported {
		key := setKey{strings.Clone(f.Namespace), strings.Clone(f.Name)}
		r.inheritedSets = append(r.inheritedSets, failedSet{key, f.ElectionCount, now.Add(clock.FromMilliseconds(f.RemainingMs))})
	}
}
