package electionset

// Invariant: m.campaignIndexes is sorted, and has exactly the elections whose campaigners include m.

import "slices"

// campaigners are an election's target, standby, previous or temporary standby, and remote standby. Each may be nil.
type campaigners [4]*member

// setCampaigners omits a repeated member, and one that no longer lists e. A pass that only fills vacancies leaves such standbys.
func (e *election) setCampaigners(next campaigners) {
	for position, m := range next {
		if m == nil {
			continue
		}
		if _, isListed := e.findIndex(m); !isListed || slices.Contains(next[:position], m) {
			next[position] = nil
		}
	}
	if next == e.campaigners {
		return
	}
	for _, m := range e.campaigners {
		if m != nil && !slices.Contains(next[:], m) {
			_, position := e.findCampaign(m)
			m.campaignIndexes = slices.Delete(m.campaignIndexes, position, position+1)
		}
	}
	for _, m := range next {
		if m != nil && !slices.Contains(e.campaigners[:], m) {
			index, position := e.findCampaign(m)
			m.campaignIndexes = slices.Insert(m.campaignIndexes, position, index)
		}
	}
	e.campaigners = next
}

// findCampaign returns the index of e in the catalog of m, and its position in m.campaignIndexes.
func (e *election) findCampaign(m *member) (index uint32, position int) {
	index, _ = e.findIndex(m)
	position, _ = slices.BinarySearch(m.campaignIndexes, index)
	return index, position
}

// clearCampaigns must precede the member's removal from its catalog.
func (m *member) clearCampaigns() {
	m.markCampaigns()
	for _, index := range m.campaignIndexes {
		e := m.catalog.elections[index]
		e.campaigners[slices.Index(e.campaigners[:], m)] = nil
	}
	m.campaignIndexes = nil
}
