package regional

// Any group can become a namespace's owner by a move or a takeover, so a leader announces its failed election sets to all of them.

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	failedSetCheckInterval = 250 * time.Millisecond
	// failedSetRepeatInterval applies while the number of failed sets does not grow.
	failedSetRepeatInterval = 5 * time.Second
)

type failedSetAnnouncer struct {
	nextCheckAt, nextRepeatAt, nextQueryAt clock.Instant
	sets                                   []*peerpb.FailedElectionSet
}

func (r *Replica) announceFailedSets(now clock.Instant) {
	announcer := &r.leadership.failedSets
	if now < announcer.nextCheckAt {
		return
	}
	if now >= announcer.nextQueryAt {
		announcer.nextQueryAt = now.Add(failedSetRepeatInterval)
		r.queryUnconfirmedSets(now)
	}
	sets, previous := slices.DeleteFunc(r.state.ElectionSets().ExportFailedSets(now), r.isDeletedOrMoved), announcer.sets
	announcer.nextCheckAt, announcer.sets = now.Add(failedSetCheckInterval), sets
	if retractions := r.listRetractions(previous, sets); len(retractions) > 0 {
		sets = slices.Concat(sets, retractions)
	} else if len(sets) == 0 || len(sets) <= len(previous) && now < announcer.nextRepeatAt {
		return
	}
	announcer.nextRepeatAt = now.Add(failedSetRepeatInterval)
	r.broadcastFailedSets(sets)
}

func (r *Replica) isDeletedOrMoved(set *peerpb.FailedElectionSet) bool {
	return !r.state.HasTable(set.Namespace) || directory.IsBeingDeleted(directory.FindNamespace(r.state.View(), set.Namespace))
}

// retractDeletedSets precedes the freeze of a namespace for its deletion, because its name can be reused at once.
func (r *Replica) retractDeletedSets(now clock.Instant) {
	r.leadership.failedSets.nextCheckAt = now
	r.announceFailedSets(now)
}

func (r *Replica) broadcastFailedSets(sets []*peerpb.FailedElectionSet) {
	for _, node := range r.environment.Config().Nodes {
		if node.Group != "" && len(sets) > 0 {
			r.sendFailedSets(node.Name, actor.AllGroups, &peerpb.FailedSetAnnouncement{Sets: sets})
		}
	}
}

func (r *Replica) sendFailedSets(node, group string, announcement *peerpb.FailedSetAnnouncement) {
	r.environment.Send(&peerpb.Envelope{
		To: node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: group, Lane: peerpb.Lane_LANE_BULK,
		Body: &peerpb.Envelope_FailedSetAnnouncement{FailedSetAnnouncement: announcement},
	})
}

func (r *Replica) receiveFailedSets(announcement *peerpb.FailedSetAnnouncement) {
	now := r.environment.Now()
	if r.state.RecordForeignElectionSets(announcement, now); r.leadership != nil && len(announcement.UnconfirmedSets) > 0 {
		isUnknown := func(set *peerpb.FailedElectionSet) bool { return !r.state.KnowsElectionSets(set.Namespace, now) }
		r.broadcastFailedSets(r.listRetractions(slices.DeleteFunc(slices.Clone(announcement.UnconfirmedSets), isUnknown), r.state.ElectionSets().ExportFailedSets(now)))
	}
}

// shareLedSets lets a follower report a set that crashes shortly before this leader.
func (r *Replica) shareLedSets(follower string) {
	if sets := r.state.ElectionSets().ExportLedSets(r.environment.Now(), r.state.HasTable); len(sets) > 0 {
		r.sendFailedSets(follower, r.group, &peerpb.FailedSetAnnouncement{Sets: sets})
	}
}

// announceMovingSets follows the freeze of namespace, after which none of its sessions ends here.
func (r *Replica) announceMovingSets(namespace, destinationGroup string, now clock.Instant) {
	registry := r.state.ElectionSets()
	sets := slices.DeleteFunc(registry.ExportFailedSets(now), func(set *peerpb.FailedElectionSet) bool { return set.Namespace != namespace })
	sets = append(sets, registry.ExportLedSets(now, func(other string) bool { return other == namespace })...)
	for _, node := range r.environment.Config().ListReplicas(destinationGroup) {
		r.sendFailedSets(node, destinationGroup, &peerpb.FailedSetAnnouncement{Sets: sets, MovingNamespace: namespace})
	}
}

// queryUnconfirmedSets repairs lost retractions. It retracts the sets of deleted namespaces itself.
func (r *Replica) queryUnconfirmedSets(now clock.Instant) {
	setsByOwner := map[string][]*peerpb.FailedElectionSet{}
	for _, set := range r.state.ElectionSets().ExportUnconfirmedSets(now) {
		owner := directory.FindNamespace(r.directory.Current(), set.Namespace).GetGroup()
		setsByOwner[owner] = append(setsByOwner[owner], set)
	}
	for _, set := range setsByOwner[""] {
		set.RemainingMs = 0
	}
	for _, owner := range slices.Sorted(maps.Keys(setsByOwner)) {
		announcement := &peerpb.FailedSetAnnouncement{UnconfirmedSets: setsByOwner[owner]}
		if owner == "" {
			owner, announcement = r.group, &peerpb.FailedSetAnnouncement{Sets: setsByOwner[owner]}
		}
		for _, node := range r.environment.Config().ListReplicas(owner) {
			r.sendFailedSets(node, owner, announcement)
		}
	}
}

// listRetractions returns an entry without remaining time for each set that has recovered. The next owner keeps one whose namespace has left.
func (r *Replica) listRetractions(previous, current []*peerpb.FailedElectionSet) (retractions []*peerpb.FailedElectionSet) {
	isListed := make(map[[2]string]bool, len(current))
	for _, set := range current {
		isListed[[2]string{set.Namespace, set.Name}] = true
	}
	for _, set := range previous {
		if !isListed[[2]string{set.Namespace, set.Name}] && r.state.HasTable(set.Namespace) {
			retractions = append(retractions, &peerpb.FailedElectionSet{Namespace: set.Namespace, Name: set.Name})
		}
	}
	return retractions
}
