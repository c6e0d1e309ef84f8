package electionset

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// instanceKey names an instance of a service across its restarts.
type instanceKey struct {
	identity protocol.IdentityID
	label    string
}

// member is one elector.
type member struct {
	instanceKey
	set *set
	// id rises with each change of catalog.
	id           uint64
	catalog      *catalog
	weight, rank int64
	// hash is the member's input to rendezvous hashing.
	hash uint64
	// sessionStart is Table.GetSessionStart of the member's first session, or 0 before that.
	sessionStart int64

	// From the latest poll.
	sender              Sender
	sessionID           uint64
	leaderCount         uint32
	isLeaving           bool
	declined            []*election
	polledAt, pollDueAt clock.Instant
	// pollDelay is how late that poll was.
	pollDelay time.Duration

	// hasEnded is set once the session sessionID has ended, or the member was removed.
	hasEnded bool
	// probation is nil once the member has passed it.
	probation *probation
	// history is a copy of the instance's entry in set.histories.
	history failureHistory

	// isAvailable says that the current pass may give the member more elections.
	isAvailable bool
	// hasChanged makes the next pass examine the member's elections.
	hasChanged bool
	// targets has the elections whose target is this member, in no order.
	targets []*election
	// load is their number. The member has yet to queue for unreadyCount of them.
	load, unreadyCount int64
	// heldCount and queuedCount count the prepared campaigns. preparedCount is their sum in the last pass.
	heldCount, queuedCount, preparedCount int
	vacancy                               vacancy
	// preparedAt is when a pass last saw that the member had finished a preparation, or had none left.
	preparedAt clock.Instant
	// longestStall is the longest time for which it has had campaigns but no prepared one, since it last had one.
	longestStall time.Duration
	// standbyVersion is renewed when standbyTier or catalog changes.
	standbyTier    int
	standbyVersion uint64

	campaignIndexes            []uint32
	assignment, nextAssignment *meridianv1.ElectionAssignment
	// isInHandover says that an election is on its way to or from this member.
	isInHandover bool
	// resendAt is when a reply may next carry the assignment.
	resendAt clock.Instant
}

func (m *member) recordPoll(now clock.Instant, sender Sender, poll *meridianv1.ElectionSetPoll) {
	hasReturned := !m.isAvailable && !m.isLeaving
	m.hasChanged = m.hasChanged || m.sessionID != poll.SessionId || poll.Leaving && !m.isLeaving
	m.set.needsPass = m.set.needsPass || hasReturned || m.hasChanged || m.leaderCount != poll.LeaderCount
	// A delayed poll must undo neither an end nor a departure.
	m.hasEnded, m.isLeaving = m.hasEnded && m.sessionID == poll.SessionId, m.isLeaving || poll.Leaving
	if m.sender.IsRemote != sender.IsRemote || m.sender.IsInSecondaryRegion != sender.IsInSecondaryRegion {
		m.renewStandbyVersion()
	}
	m.sender, m.sessionID, m.leaderCount = sender, poll.SessionId, poll.LeaderCount
	if m.pollDueAt != 0 {
		m.pollDelay = max(now.Sub(m.pollDueAt), 0)
	}
	m.polledAt, m.pollDueAt = now, now
	m.replaceDeclined(poll.DeclinedIndexes, now)
}

// replaceDeclined records a failure for each election that m did not decline before.
func (m *member) replaceDeclined(indexes []uint32, now clock.Instant) {
	if len(indexes)+len(m.declined) == 0 {
		return
	}
	previous, isDeclined := m.declined, make(map[*election]bool, len(indexes))
	m.declined = nil
	for _, index := range indexes {
		if int(index) >= len(m.catalog.elections) {
			break
		}
		e := m.catalog.elections[index]
		m.declined, isDeclined[e] = append(m.declined, e), true
		if !slices.Contains(e.decliners, m) {
			e.decliners = append(e.decliners, m)
			m.set.recordElectionFailure(e, m, now)
		}
	}
	for _, e := range previous {
		if !isDeclined[e] {
			e.decliners, e.standbyVersion, e.remoteStandbyVersion, m.set.needsPass = deleteMember(e.decliners, m), 0, 0, true
			m.set.markElection(e)
		}
	}
}

// recordEnd counts as a failure unless the member was leaving.
func (m *member) recordEnd(now clock.Instant) {
	if m.hasEnded {
		return
	}
	m.hasEnded, m.hasChanged, m.isAvailable = true, true, false
	m.set.needsPass, m.set.isUrgent = true, true
	m.set.requestFullBalancing()
	if !m.isLeaving {
		m.set.failureTotal++
		m.recordFailure(now)
		m.set.requestFailover(now)
	}
}

// hasJoinedDuringTerm compares replicated values, so a new planner gets the same answer.
func (m *member) hasJoinedDuringTerm(e *election) bool {
	return m.sessionStart == 0 || m.sessionStart > e.token
}

func (m *member) changeCatalog(c *catalog, memberID uint64) {
	m.clearCampaigns()
	previous := m.catalog
	previous.members = deleteMember(previous.members, m)
	c.members = append(c.members, m)
	previous.isInChange, c.isInChange = true, true
	// The indexes of the assignment refer to the previous catalog.
	m.id, m.catalog, m.assignment, m.set.needsPass = memberID, c, nil, true
	m.renewStandbyVersion()
}
