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
)

type memberKey struct {
	identity protocol.IdentityID
	id       uint64
}

// member is one elector.
type member struct {
	key     memberKey
	label   string
	weight  int64
	rank    int64
	catalog *catalog
	// joinNumber counts the set's joins up to this member's.
	joinNumber uint64

	// From the latest poll.
	sender              Sender
	sessionID           uint64
	leaderCount         uint32
	isLeaving           bool
	polledAt, pollDueAt clock.Instant
	// pollDelay is how late that poll was.
	pollDelay time.Duration

	// isAvailable says that the current pass may give the member more elections.
	isAvailable bool
	// load counts the elections whose target is this member.
	load int64

	assignment, nextAssignment *meridianv1.ElectionAssignment
	// isInHandover says that an election is on its way to or from this member.
	isInHandover bool
	// resendAt is when a reply may next carry the assignment.
	resendAt clock.Instant
}

// catalog is a list of elections, shared by all members that declare it. So the
// candidacies of M like members for E elections take O(M+E) memory.
type catalog struct {
	digest string
	// size is charged to owner.
	owner protocol.IdentityID
	size  int
	// members is in the order of joinNumber.
	members []*member
	// topRank is the highest rank of an available member.
	topRank int64
	// best caches findBestMember if isBestKnown.
	best        *member
	isBestKnown bool
}

// listing is the occurrence of an election in a catalog.
type listing struct {
	catalog *catalog
	index   uint32
}

// election has at most two campaigns besides its holder's, however many candidates it has.
type election struct {
	name, lockName string
	nameHash       uint64
	listings       []listing
	// holder is nil if the lock is free, or held by a session of no known member.
	isHeld bool
	holder *member
	// target is the member that should lead.
	target     *member
	targetedAt clock.Instant
	// standby stays queued, so that a crash needs no planner. It is the best of the
	// members whose joinNumber is at most standbyJoinNumber.
	standby           *member
	standbyJoinNumber uint64
}

// findIndex returns the index of e in the catalog of m.
func (e *election) findIndex(m *member) (index uint32, isCandidate bool) {
	for _, l := range e.listings {
		if l.catalog == m.catalog {
			return l.index, true
		}
	}
	return 0, false
}

// set keeps slices beside its maps, so that a plan does not depend on the order of a map.
type set struct {
	key             setKey
	members         []*member
	membersByKey    map[memberKey]*member
	joinCount       uint64
	catalogs        []*catalog
	elections       []*election
	electionsByName map[string]*election

	createdAt, plannedAt clock.Instant
	// changedAt is when a target or an assignment last changed.
	changedAt clock.Instant
	// needsPass is set by a change of a member or a holder, and needsBalancing by a change
	// of a load or of the available members.
	needsPass, needsBalancing bool
	hasPlan, hasHandovers     bool
}

func newSet(key setKey, now clock.Instant) *set {
	return &set{key: key, createdAt: now, membersByKey: map[memberKey]*member{}, electionsByName: map[string]*election{}}
}

func (s *set) findCatalog(digest []byte) *catalog {
	for _, c := range s.catalogs {
		if c.digest == string(digest) {
			return c
		}
	}
	return nil
}

func (s *set) addCatalog(c *catalog, names []string) {
	s.catalogs = append(s.catalogs, c)
	for index, name := range names {
		e := s.electionsByName[name]
		if e == nil {
			lockName := protocol.JoinElectionName(s.key.name, name)
			e = &election{lockName: lockName, name: lockName[len(lockName)-len(name):], nameHash: hashBytes([]byte(name))}
			s.elections, s.electionsByName[e.name] = append(s.elections, e), e
		}
		e.listings = append(e.listings, listing{c, uint32(index)})
	}
}

func (s *set) addMember(key memberKey, c *catalog, poll *meridianv1.ElectionSetPoll) {
	s.joinCount++
	m := &member{key: key, label: strings.Clone(poll.Label), weight: int64(poll.Weight), rank: 2 * int64(poll.Priority), catalog: c, joinNumber: s.joinCount}
	if poll.InPreferredRegion {
		m.rank++
	}
	s.members, c.members = append(s.members, m), append(c.members, m)
	s.membersByKey[key], s.needsPass = m, true
}

func (s *set) recordPoll(m *member, now clock.Instant, sender Sender, poll *meridianv1.ElectionSetPoll) {
	hasReturned := !m.isAvailable && !m.isLeaving
	if hasReturned || m.sessionID != poll.SessionId || m.leaderCount != poll.LeaderCount || poll.Leaving && !m.isLeaving {
		s.needsPass = true
	}
	// A delayed poll must not undo a departure.
	m.sender, m.sessionID, m.leaderCount, m.isLeaving = sender, poll.SessionId, poll.LeaderCount, m.isLeaving || poll.Leaving
	if m.pollDueAt != 0 {
		m.pollDelay = max(now.Sub(m.pollDueAt), 0)
	}
	m.polledAt, m.pollDueAt = now, now
}

// getGracePeriod returns twice the delay that three quarters of the members have. Such a
// delay is the leader's or the network's, and replacing members for it would add to the load.
func (s *set) getGracePeriod(now clock.Instant) time.Duration {
	delays := make([]time.Duration, len(s.members))
	for index, m := range s.members {
		delays[index] = max(m.pollDelay, now.Sub(m.pollDueAt))
	}
	slices.Sort(delays)
	return min(2*delays[(len(delays)-1)/4], maxGracePeriod)
}

func (s *set) removeSilentMembers(now clock.Instant, refundSize func(protocol.IdentityID, int)) {
	timeout := removalTimeout + s.getGracePeriod(now)
	isSilent := func(m *member) bool { return now.Sub(m.pollDueAt) > timeout }
	if !slices.ContainsFunc(s.members, isSilent) {
		return
	}
	for _, m := range s.members {
		if isSilent(m) {
			// The next pass replaces a leaving target or standby.
			m.isLeaving, m.isAvailable, s.needsPass = true, false, true
			delete(s.membersByKey, m.key)
			refundSize(m.key.identity, memberSize)
		}
	}
	s.members = slices.DeleteFunc(s.members, isSilent)
	catalogCount := len(s.catalogs)
	s.catalogs = slices.DeleteFunc(s.catalogs, func(c *catalog) bool {
		if c.members = slices.DeleteFunc(c.members, isSilent); len(c.members) == 0 {
			refundSize(c.owner, c.size)
		}
		return len(c.members) == 0
	})
	if len(s.catalogs) < catalogCount {
		s.removeUnlistedElections()
	}
}

func (s *set) removeUnlistedElections() {
	s.elections = slices.DeleteFunc(s.elections, func(e *election) bool {
		if e.listings = slices.DeleteFunc(e.listings, func(l listing) bool { return len(l.catalog.members) == 0 }); len(e.listings) == 0 {
			delete(s.electionsByName, e.name)
		}
		return len(e.listings) == 0
	})
}
