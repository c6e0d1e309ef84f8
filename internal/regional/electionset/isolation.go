package electionset

// To an isolated owner, every member in another region seems to have failed. Replacing them with local members of a
// lower rank would defy their priority and preferred region, for terms that the end of the lease cuts short. So a
// remote member counts as failed only once the owner has reached its lease's acceptors since its poll became overdue.
// Until then it is cut off: it stays in the set, and no member of a lower rank starts to lead its elections.

import (
	"maps"
	"slices"
)

// retainCutOffMembers returns those of unresponsive that have failed, and updates the ranks that the others reserve.
func (s *set) retainCutOffMembers(unresponsive []*member, table Table) (failed []*member) {
	minRanks := map[*catalog]int64{}
	for _, m := range unresponsive {
		if !m.sender.IsRemote || m.isLeaving || table.GetLeaseAnswerTime() > m.pollDueAt.Add(responseTimeout) {
			failed = append(failed, m)
		} else if rank, exists := minRanks[m.catalog]; !exists || m.rank > rank {
			minRanks[m.catalog] = m.rank
		}
	}
	if maps.Equal(minRanks, s.minRanks) {
		return failed
	}
	s.minRanks, s.needsPass = minRanks, true
	s.requestFullBalancing()
	for _, m := range s.members {
		m.hasChanged = true
		m.renewStandbyVersion()
	}
	return failed
}

// isOutranked reports whether e is reserved for a member that is cut off.
func (e *election) isOutranked(m *member) bool {
	return len(m.set.minRanks) > 0 && m != e.holder && slices.ContainsFunc(e.listings, func(l listing) bool {
		minRank, exists := m.set.minRanks[l.catalog]
		return exists && m.rank < minRank
	})
}
