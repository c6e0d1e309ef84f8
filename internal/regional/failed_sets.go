package regional

// Any group can become a namespace's owner by a move or a takeover, so a leader announces its failed election sets to all of them.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

const (
	failedSetCheckInterval = 250 * time.Millisecond
	// failedSetRepeatInterval applies while the number of failed sets does not grow.
	failedSetRepeatInterval = 5 * time.Second
)

type failedSetAnnouncer struct {
	nextCheckAt, nextRepeatAt clock.Instant
	sets                      []*peerpb.FailedElectionSet
}

func (r *Replica) announceFailedSets(now clock.Instant) {
	announcer := &r.leadership.failedSets
	if now < announcer.nextCheckAt {
		return
	}
	sets, previous := r.state.ElectionSets().ExportFailedSets(now), announcer.sets
	announcer.nextCheckAt, announcer.sets = now.Add(failedSetCheckInterval), sets
	if retractions := r.listRetractions(previous, sets); len(retractions) > 0 {
		sets = slices.Concat(sets, retractions)
	} else if len(sets) == 0 || len(sets) <= len(previous) && now < announcer.nextRepeatAt {
		return
	}
	announcer.nextRepeatAt = now.Add(failedSetRepeatInterval)
	body := &peerpb.Envelope_FailedSetAnnouncement{FailedSetAnnouncement: &peerpb.FailedSetAnnouncement{Sets: sets}}
	for _, node := range r.environment.Config().Nodes {
		if node.Group != "" {
			r.environment.Send(&peerpb.Envelope{To: node.Name, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: actor.AllGroups, Lane: peerpb.Lane_LANE_BULK, Body: body})
		}
	}
}

// listRetractions returns an entry without remaining time for each set that has recovered. The next owner keeps one whose namespace has left.
func (r *Replica) listRetractions(previous, current []*peerpb.FailedElectionSet) (retractions []*peerpb.FailedElectionSet) {
	for _, set := range previous {
		isSame := func(other *peerpb.FailedElectionSet) bool {
			return other.Name == set.Name && other.Namespace == set.Namespace
		}
		hasSet := func(table *lockstate.Table) bool { return table.Namespace().Name == set.Namespace }
		if !slices.ContainsFunc(current, isSame) && slices.ContainsFunc(r.state.Tables(), hasSet) {
			retractions = append(retractions, &peerpb.FailedElectionSet{Namespace: set.Namespace, Name: set.Name})
		}
	}
	return retractions
}
