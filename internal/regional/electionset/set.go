package electionset

import (
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// A member whose poll is overdue by responseTimeout is given no further election.
	// After removalTimeout it is forgotten, and so replaced as a standby.
	responseTimeout = 500 * time.Millisecond
	removalTimeout  = 2 * time.Second
	// maxGracePeriod bounds the extension of both while most members are late.
	maxGracePeriod = 4 * time.Second
	// maxListChanges is the largest difference between two IDs of one member.
	maxListChanges = 1 << 32
)

// set keeps slices beside its maps, so that a plan does not depend on the order of a map.
type set struct {
	key setKey
	// position is 0 until the set is registered.
	position Cursor
	// isListedAsUrgent is set while Registry.urgentSets has the set.
	isListedAsUrgent bool
	// addSize charges memory to an identity, or refunds it.
	addSize           func(identity protocol.IdentityID, size int)
	handovers         *handoverHistory
	members           []*member
	membersByInstance map[instanceKey][]*member
	histories         map[instanceKey]failureHistory
	// minRanks has the highest rank among each catalog's members that are cut off (isolation.go).
	minRanks map[*catalog]int64
	// catalogs is never empty in a registered set.
	catalogs        []*catalog
	elections       []*election
	electionsByName map[string]*election
	// pending has the elections with isPending. sweepIndex is that of the last one that the sweep marked.
	pending    []*election
	sweepIndex int
	// standbyVersion is the source of the members' standbyVersion.
	standbyVersion                  uint64
	leaderChangeTotal, failureTotal uint64
	electionCounts

	// startedAt is when the set last got a member while it had none.
	startedAt, plannedAt, retainedUntil clock.Instant
	// failoverUntil is the earliest time of the next regular pass.
	failoverUntil clock.Instant
	needsFailover bool
	// pausedUntil is the earliest time of the next handover for balance (pause.go).
	pausedUntil clock.Instant
	// changedAt is when a target or an assignment last changed.
	changedAt clock.Instant
	// nextTimeoutAt is when the plan may change without any input.
	nextTimeoutAt clock.Instant
	// needsPass is set by a change of a member, and isUrgent by a member's end.
	needsPass, isUrgent bool
	// needsBalancing is set by a change of a load. Unless mayMoveAll is set too, only the
	// elections whose candidates have just changed may move, so a new list disturbs no other.
	needsBalancing, mayMoveAll bool
	hasPlan, hasHandovers      bool
}

func newSet(key setKey, addSize func(protocol.IdentityID, int), handovers *handoverHistory) *set {
	return &set{
		key: key, addSize: addSize, handovers: handovers,
		membersByInstance: map[instanceKey][]*member{}, histories: map[instanceKey]failureHistory{}, electionsByName: map[string]*election{},
	}
}

func (s *set) requestFullBalancing() { s.needsBalancing, s.mayMoveAll = true, true }

// findMember returns the member that has or had memberID, or will have it after changes of its list.
func (s *set) findMember(instance instanceKey, memberID uint64) *member {
	for _, m := range s.membersByInstance[instance] {
		if max(m.id, memberID)-min(m.id, memberID) < maxListChanges {
			return m
		}
	}
	return nil
}

func (s *set) addMember(now clock.Instant, identity protocol.IdentityID, c *catalog, poll *meridianv1.ElectionSetPoll) *member {
	if len(s.members) == 0 {
		s.startedAt, s.hasPlan = now, false
	}
	m := &member{
		instanceKey: instanceKey{identity, strings.Clone(poll.Label)}, set: s, catalog: c, id: poll.MemberId,
		weight: int64(poll.Weight), rank: 2 * int64(poll.Priority), hash: hashBytes([]byte(poll.Label)) + poll.MemberId/maxListChanges,
	}
	if poll.InPreferredRegion {
		m.rank++
	}
	// A member that already campaigns was given its share by an earlier planner.
	if m.history = s.histories[m.instanceKey]; poll.SessionId == 0 || m.history.failureCount > 0 {
		m.startProbation(now)
	}
	s.members, c.members = append(s.members, m), append(c.members, m)
	s.membersByInstance[m.instanceKey], s.needsPass = append(s.membersByInstance[m.instanceKey], m), true
	s.addSize(identity, memberSize)
	m.renewStandbyVersion()
	return m
}

func (s *set) removeMember(m *member, now clock.Instant) {
	m.recordEnd(now)
	m.replaceDeclined(nil, now)
	m.clearCampaigns()
	s.members, m.catalog.members = deleteMember(s.members, m), deleteMember(m.catalog.members, m)
	if s.membersByInstance[m.instanceKey] = deleteMember(s.membersByInstance[m.instanceKey], m); len(s.membersByInstance[m.instanceKey]) == 0 {
		delete(s.membersByInstance, m.instanceKey)
	}
	s.addSize(m.identity, -memberSize)
	if s.needsPass, s.retainedUntil = true, now; !m.isLeaving {
		s.retainedUntil = now.Add(FailedSetRetention)
	}
}

func deleteMember(members []*member, m *member) []*member {
	return slices.DeleteFunc(members, func(other *member) bool { return other == m })
}

// getGracePeriod returns twice the delay that three quarters of the running members have. Such
// a delay is the leader's or the network's, and replacing members for it would add to the load.
func (s *set) getGracePeriod(now clock.Instant) time.Duration {
	delays := make([]time.Duration, 0, len(s.members))
	for _, m := range s.members {
		if !m.hasEnded {
			delays = append(delays, max(m.pollDelay, now.Sub(m.pollDueAt)))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return min(2*delays[(len(delays)-1)/4], maxGracePeriod)
}

func (s *set) listUnresponsiveMembers(now clock.Instant) (unresponsive []*member) {
	timeout := removalTimeout + s.getGracePeriod(now)
	for _, m := range s.members {
		if now.Sub(m.pollDueAt) > timeout {
			unresponsive = append(unresponsive, m)
		}
	}
	return unresponsive
}
