package regional

// Any group can become a namespace's owner by a move or a takeover, so a leader announces its failed election sets to all of them.

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	failedSetCheckInterval = 250 * time.Millisecond
	// failedSetRepeatInterval applies while the number of failed sets does not grow.
	failedSetRepeatInterval = 5 * time.Second
)

type failedSetAnnouncer struct {
	nextCheckAt, nextRepeatAt clock.Instant
	setCount                  int
}

func (r *Replica) announceFailedSets(now clock.Instant) {
	announcer := &r.leadership.failedSets
	if now < announcer.nextCheckAt {
		return
	}
	sets, previousCount := r.state.ElectionSets().ExportFailedSets(now), announcer.setCount
	announcer.nextCheckAt, announcer.setCount = now.Add(failedSetCheckInterval), len(sets)
	if len(sets) == 0 || len(sets) <= previousCount && now < announcer.nextRepeatAt {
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
