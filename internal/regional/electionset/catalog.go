package electionset

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

var emptyListDigest = string(protocol.HashElections(nil))

// catalog is a list of elections, shared by all members that declare it. So the
// candidacies of M like members for E elections take O(M+E) memory.
type catalog struct {
	digest string
	// size is charged to owner.
	owner     protocol.IdentityID
	size      int
	elections []*election
	// members is in the order of standbyVersion.
	members []*member
	// isInChange says that a member has changed to or from this list since the last pass.
	isInChange bool
	// awaitedUntil is lateMemberTimeout after a pass last saw a late member with this list.
	awaitedUntil clock.Instant
	// best[kind] caches findBestMember if isBestKnown[kind].
	best        [moveKindCount]*member
	isBestKnown [moveKindCount]bool
}

// listing is the occurrence of an election in a catalog.
type listing struct {
	catalog *catalog
	index   uint32
}

// election has at most four campaigns besides its holder's, however many candidates it has.
type election struct {
	name, lockName string
	nameHash       uint64
	listings       []listing
	// decliners has the candidates that do not campaign for it now.
	decliners []*member
	isPending bool

	// holder is nil if the lock is free, or held by a session of no known candidate.
	isHeld bool
	holder *member
	// token is that of the last term that a pass has seen, first at termSeenAt.
	token      int64
	termSeenAt clock.Instant
	// stoppingToken is that of the last term whose holder was asked to hand over.
	stoppingToken int64
	// waiters has the members that are queued, and therefore prepared.
	waiters []*member

	// target is the member that should lead. isPinned says that an operator chose it.
	target *member
	// targetIndex is the election's in target.targets.
	targetIndex  int
	targetedAt   clock.Instant
	isPinned     bool
	hasTargetLed bool
	// standby stays queued, so that a crash needs no planner. It is the best of the
	// members whose standbyVersion is at most this one.
	standby        *member
	standbyVersion uint64
	standbyAt      clock.Instant
	// remoteStandby is nil unless target and standby are in the owner's region (remote_standby.go).
	remoteStandby        *member
	remoteStandbyVersion uint64
	// campaigners is what the assignments say.
	campaigners campaigners

	// moveCount counts the recent changes of leader.
	moveCount int
	// relistedUntil ends the period after a member has added or removed the election.
	relistedUntil clock.Instant
	failures      electionFailures
}

// findIndex returns the index of e in the catalog of m.
func (e *election) findIndex(m *member) (index uint32, isListed bool) {
	for _, l := range e.listings {
		if l.catalog == m.catalog {
			return l.index, true
		}
	}
	return 0, false
}

// isCandidate reports whether m, which may be nil, may get an assignment of e, and would follow it.
func (e *election) isCandidate(m *member) bool {
	if m == nil || m.isLeaving || m.hasEnded || slices.Contains(e.decliners, m) || e.isOutranked(m) {
		return false
	}
	_, isListed := e.findIndex(m)
	return isListed
}

func (e *election) isQueued(m *member) bool { return slices.Contains(e.waiters, m) }

func (s *set) findCatalog(digest []byte) *catalog {
	for _, c := range s.catalogs {
		if c.digest == string(digest) {
			return c
		}
	}
	return nil
}

func (s *set) getCatalogSize(names []string) int {
	size := memberSize
	for _, name := range names {
		size += electionSize + len(s.key.name) + len(name)
	}
	return size
}

func (s *set) addCatalog(owner protocol.IdentityID, poll *meridianv1.ElectionSetPoll) *catalog {
	c := &catalog{digest: string(poll.ElectionsDigest), owner: owner, size: s.getCatalogSize(poll.Elections), elections: make([]*election, len(poll.Elections))}
	s.catalogs = append(s.catalogs, c)
	s.addSize(owner, c.size)
	for index, name := range poll.Elections {
		e := s.electionsByName[name]
		if e == nil {
			lockName := protocol.JoinElectionName(s.key.name, name)
			e = &election{lockName: lockName, name: lockName[len(lockName)-len(name):], nameHash: hashBytes([]byte(name))}
			s.elections, s.electionsByName[e.name] = append(s.elections, e), e
			s.markElection(e)
		}
		e.listings, c.elections[index] = append(e.listings, listing{c, uint32(index)}), e
	}
	return c
}

// markRelistedElections finds the elections that some, but not all, of the changing catalogs list.
func (p *planningRound) markRelistedElections() {
	changingCount := 0
	for _, c := range p.catalogs {
		changingCount += countIf(c.isInChange)
	}
	if changingCount == 0 {
		return
	}
	p.scannedCount += len(p.elections)
	for _, e := range p.elections {
		listingCount := 0
		for _, l := range e.listings {
			listingCount += countIf(l.catalog.isInChange)
		}
		if listingCount > 0 && listingCount < changingCount {
			e.relistedUntil, p.needsBalancing = p.now.Add(relistingPeriod), true
		}
	}
	for _, c := range p.catalogs {
		c.isInChange = false
	}
}

func (s *set) removeUnusedCatalogs() (scannedCount int) {
	catalogCount := len(s.catalogs)
	s.catalogs = slices.DeleteFunc(s.catalogs, func(c *catalog) bool {
		if len(c.members) == 0 {
			s.addSize(c.owner, -c.size)
		}
		return len(c.members) == 0
	})
	if len(s.catalogs) == catalogCount {
		return 0
	}
	s.elections = slices.DeleteFunc(s.elections, func(e *election) bool {
		if e.listings = slices.DeleteFunc(e.listings, func(l listing) bool { return len(l.catalog.members) == 0 }); len(e.listings) == 0 {
			e.target.removeTarget(e)
			e.addToMemberCounts(-1)
			delete(s.electionsByName, e.name)
		}
		return len(e.listings) == 0
	})
	s.pending = slices.DeleteFunc(s.pending, func(e *election) bool { return len(e.listings) == 0 })
	return len(s.elections)
}

func (s *set) countListings() (count int) {
	for _, c := range s.catalogs {
		count += len(c.elections)
	}
	return count
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
