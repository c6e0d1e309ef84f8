package electionset

// A secondary group copies only the sessions of other regions. So an election whose leader and standby are both in the
// owner's region gets a further standby elsewhere, which wins at the takeover without waiting for a planner.

import (
	"cmp"
	"slices"
)

// assignRemoteStandbys follows assignStandbys, and likewise compares only the members that have changed.
func (p *planningRound) assignRemoteStandbys() {
	keepsRemoteSessions := p.table.KeepsRemoteSessions()
	for _, e := range p.pending {
		if !keepsRemoteSessions || !isLocal(e.target) || !isLocal(e.standby) {
			e.remoteStandby, e.remoteStandbyVersion = nil, 0
			continue
		}
		if current := e.remoteStandby; current != nil && (!e.isRemoteCandidate(current) || current.standbyVersion > e.remoteStandbyVersion) {
			e.remoteStandby, e.remoteStandbyVersion = nil, 0
		}
		if e.remoteStandbyVersion != p.standbyVersion && p.hasBudget() {
			p.compareRemoteStandbys(e)
		}
	}
}

func isLocal(m *member) bool { return m != nil && !m.sender.IsRemote }

func (e *election) isRemoteCandidate(m *member) bool { return m.sender.IsRemote && e.isCandidate(m) }

func (p *planningRound) compareRemoteStandbys(e *election) {
	for _, l := range e.listings {
		for _, m := range slices.Backward(l.catalog.members) {
			if m.standbyVersion <= e.remoteStandbyVersion {
				break
			}
			if p.comparisonCount++; e.isRemoteCandidate(m) && (e.remoteStandby == nil || e.compareRemoteCandidates(m, e.remoteStandby) > 0) {
				e.remoteStandby = m
			}
		}
	}
	e.remoteStandbyVersion = p.standbyVersion
}

// compareRemoteCandidates is positive if a is better than b. A member in the secondary's region accepts its grant without a WAN round trip.
func (e *election) compareRemoteCandidates(a, b *member) int {
	return cmp.Or(cmp.Compare(e.getAvoidance(b), e.getAvoidance(a)), countIf(b.standbyTier == failingTier)-countIf(a.standbyTier == failingTier),
		cmp.Compare(a.rank, b.rank), countIf(a.sender.IsInSecondaryRegion)-countIf(b.sender.IsInSecondaryRegion), cmp.Compare(e.hashMember(a), e.hashMember(b)))
}

// selectRemoteCampaigner keeps the remote standby behind a standby of a higher rank, which must win if only the leader fails.
func (e *election) selectRemoteCampaigner() *member {
	remote, standbyPosition := e.remoteStandby, slices.Index(e.waiters, e.standby)
	if remote == nil || remote.rank < e.standby.rank && (standbyPosition < 0 || slices.Contains(e.waiters[:standbyPosition], remote)) {
		return nil
	}
	return remote
}

// hasPlannedWaiters reports whether exactly the standbys are queued.
func (e *election) hasPlannedWaiters() bool {
	if e.remoteStandby == nil {
		return len(e.waiters) == 1 && e.waiters[0] == e.standby
	}
	return len(e.waiters) == 2 && e.isQueued(e.standby) && e.isQueued(e.remoteStandby) && e.selectRemoteCampaigner() != nil
}
