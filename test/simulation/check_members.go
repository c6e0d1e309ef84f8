package simulation

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	// States are compared at the multiples of stateComparisonInterval, after a
	// jump of at least that many entries, and at the end of a run.
	stateComparisonInterval = 32
	// durabilityCheckProbability is the share of commits after which the disks are read.
	durabilityCheckProbability = 0.01
)

// groupHistory is what the members of a group have done, across restarts.
type groupHistory struct {
	leadersByTerm map[uint64]*role
	termsByIndex  map[entryKey]raftlog.Term
	// digestsByPosition also has the states of leaders that include uncommitted entries.
	digestsByPosition map[raftlog.Position]uint64
	earlySendersByKey map[uint64]earlySender
	// membership is the newest that any member has applied.
	membership *peerpb.Membership
	// mayLoseEntries is set once an unproven leader was elected while a member had a damaged
	// disk. hasLostEntries is set once two timelines have then conflicted.
	mayLoseEntries, hasLostEntries bool
	// hasDiscardedHistory is set once an operator has emptied or rolled back disks of this group. It
	// may then have several logs, so only clients' observations can be compared.
	hasDiscardedHistory bool
}

// entryKey identifies the entries that must be equal.
type entryKey struct {
	timeline uint64
	index    raftlog.Index
}

func (h *groupHistory) getEntryKey(position raftlog.Position) entryKey {
	if h.hasLostEntries {
		return entryKey{position.Term.Timeline(), position.Index}
	}
	return entryKey{index: position.Index}
}

// acceptLostEntries limits the comparison of g's members to those of one timeline.
func (s *simulation) acceptLostEntries(g *group) {
	s.countEvent("entries lost with an old disk and a missing member")
	g.hasLostEntries, g.hasDiscardedHistory = true, g == s.global
	clear(g.termsByIndex)
	clear(g.digestsByPosition)
}

func (n *node) recordDiscardedHistory() {
	for _, g := range n.groups {
		g.hasDiscardedHistory = true
	}
}

func (s *simulation) hasDiscardedHistory() bool {
	return slices.ContainsFunc(s.groups, func(g *group) bool { return g.hasDiscardedHistory })
}

func newGroupHistory() groupHistory {
	return groupHistory{
		leadersByTerm: map[uint64]*role{}, earlySendersByKey: map[uint64]earlySender{},
		termsByIndex: map[entryKey]raftlog.Term{}, digestsByPosition: map[raftlog.Position]uint64{},
	}
}

func (g *group) observeLeaderHistory(r *role) {
	g.mayLoseEntries = g.mayLoseEntries || !r.member.IsHistoryProven() && slices.ContainsFunc(g.nodes, func(n *node) bool { return n.unrepairedCounts[g.slot] > 0 })
}

// checkMember runs after each step of a replica or voter.
func (s *simulation) checkMember(r *role) {
	if r.group.hasDiscardedHistory {
		if r.voter != nil && r.member.IsLeader() {
			next := r.voter.Directory()
			if s.alwaysChecksHandovers && next.GetIndex() > s.directory.GetIndex() && directory.Includes(next, directory.GetPosition(s.directory)) {
				s.recordDirectory(next)
			}
			s.directory = next
		}
		if r.member.IsLeader() {
			r.group.membership = r.member.Membership()
		}
		return
	}
	g, term, applied := r.group, r.member.Term(), r.member.Applied()
	if r.member.IsLeader() && r.checkedTerm != term {
		if other := g.leadersByTerm[term]; other != nil {
			s.failCheck(checkOneLeader, "%s and %s both led term %d", other, r, term)
		}
		s.countEvent("elections")
		g.leadersByTerm[term], r.checkedTerm = r, term
		g.observeLeaderHistory(r)
	}
	// A member that has discarded its store keeps its old state until a snapshot arrives.
	if applied.Index == r.checkedIndex || applied.Index == 0 {
		return
	}
	knownTerm, isKnown := g.termsByIndex[g.getEntryKey(applied)]
	isOtherTimeline := isKnown && knownTerm.Timeline() != applied.Term.Timeline()
	if isOtherTimeline && g.leadersByTerm[uint64(applied.Term)] == nil {
		g.observeLeaderHistory(r) // It has applied its own removal in its first step as leader.
	}
	if isOtherTimeline && g.mayLoseEntries {
		s.acceptLostEntries(g)
	} else if isKnown && knownTerm != applied.Term {
		s.failCheck(checkAgreement, "%s applied term %d at index %d, expected term %d", r, applied.Term, applied.Index, knownTerm)
	}
	g.termsByIndex[g.getEntryKey(applied)] = applied.Term
	if r.voter != nil || r.member.GetStatePosition().Index%stateComparisonInterval == 0 || applied.Index-r.checkedIndex >= stateComparisonInterval {
		s.compareState(r)
	}
	membership := r.member.Membership()
	if !isKnown && r.member.IsLeader() && membership == r.checkedMembership && s.random.drawBool(durabilityCheckProbability) {
		s.checkMajorityIsDurable(r, applied)
	}
	if membership.Index > g.membership.GetIndex() && !g.hasLostEntries || g.hasLostEntries && r.member.IsLeader() && membership != g.membership {
		s.tracef("group %s has membership %v", g.name, membership)
		g.membership = membership
	}
	r.checkedIndex, r.checkedMembership = applied.Index, membership
	if r.voter != nil && r.voter.Directory().GetIndex() > s.directory.GetIndex() {
		s.recordDirectory(r.voter.Directory())
	}
}

func (s *simulation) compareState(r *role) {
	key, digest := r.member.GetStatePosition(), s.computeStateDigest(r)
	if expected, isKnown := r.group.digestsByPosition[key]; isKnown && digest != expected {
		s.failCheck(checkAgreement, "the state of %s at index %d differs from that of another member", r, key.Index)
	}
	r.group.digestsByPosition[key] = digest
}

// computeStateDigest ignores the order of sessions and locks, which is local to
// a replica, but not the order of a lock's waiters.
func (s *simulation) computeStateDigest(r *role) (digest uint64) {
	if r.voter != nil {
		return uint64(crc32.ChecksumIEEE(protocol.Marshal(r.voter.Directory())))
	}
	var snapshot bytes.Buffer
	s.requireNoError(r.replica.CaptureSnapshot()(&snapshot))
	var tableChecksum, checksum uint32
	for data := snapshot.Bytes(); len(data) > 0; {
		item, rest, err := protocol.CutItem(data)
		s.requireNoError(err)
		var record statepb.Record
		s.requireNoError(record.UnmarshalVTUnsafe(item))
		if record.UncopiedRecords != nil { // It is no replicated state: a leader knows of later acknowledgements.
			data = rest
			continue
		}
		if record.Waiter == nil {
			checksum = tableChecksum
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, item)
		if record.TableStart != nil {
			tableChecksum = checksum
		}
		digest, data = digest+uint64(checksum), rest
	}
	return digest
}
