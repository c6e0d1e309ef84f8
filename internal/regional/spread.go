package regional

// This file spreads the leaders of groups that share nodes, so that they use the cores of
// all of those machines, and one machine's failure pauses only a share of the traffic.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	spreadInterval = 500 * time.Millisecond
	// maxLeaderClaimAge ends the claim of a leader that has stopped, or whose group was removed.
	maxLeaderClaimAge = 4 * spreadInterval
	// A leader hands over after finding a successor this many times in a row, which outlasts
	// a member that restarts at once.
	requiredSelectionCount = 6
	// settlingCount is the number of intervals in which the claims reflect another group's handover.
	settlingCount = 3
	// spreadRetryDelay follows a handover, in case it fails or the leadership returns.
	spreadRetryDelay = 30 * time.Second
)

// leaderSpread knows which nodes lead the other groups of this replica's members.
type leaderSpread struct {
	// claims is indexed by group.
	claims         map[string]leaderClaim
	selection      spreadSelection
	selectionCount int

	nextCheckAt, nextHandoverAt clock.Instant
}

// spreadSelection is a handover that would make the leaders more even.
type spreadSelection struct {
	// successor is empty if there is none.
	successor string
	// rank counts the groups that hand over first, so that not all choose one successor at once.
	rank int
}

type leaderClaim struct {
	node       string
	receivedAt clock.Instant
}

func (s *leaderSpread) recordClaim(group, node string, now clock.Instant) {
	if s.claims == nil {
		s.claims = map[string]leaderClaim{}
	}
	s.claims[group] = leaderClaim{node, now}
}

// selectSuccessor chooses among candidates for node, which leads group.
func (s *leaderSpread) selectSuccessor(group, node string, candidates []string, now clock.Instant) (selection spreadSelection) {
	s.recordClaim(group, node, now)
	maps.DeleteFunc(s.claims, func(_ string, claim leaderClaim) bool { return now.Sub(claim.receivedAt) > maxLeaderClaimAge })
	counts := map[string]int{}
	for _, claim := range s.claims {
		counts[claim.node]++
	}
	lowestCount := counts[node] - 1
	for _, candidate := range candidates {
		if counts[candidate] < lowestCount {
			selection.successor, lowestCount = candidate, counts[candidate]
		}
	}
	for other, claim := range s.claims {
		isRival := claim.node == node || slices.Contains(candidates, claim.node)
		if isRival && cmp.Or(cmp.Compare(counts[claim.node], counts[node]), cmp.Compare(other, group)) > 0 {
			selection.rank++
		}
	}
	return selection
}

// confirmSelection reports whether the handover is due.
func (s *leaderSpread) confirmSelection(selection spreadSelection, now clock.Instant) bool {
	switch {
	case selection.successor == "":
		s.selectionCount = 0
	case selection != s.selection:
		s.selectionCount = min(s.selectionCount, requiredSelectionCount-settlingCount)
	default:
		s.selectionCount++
	}
	if s.selection = selection; s.selectionCount < requiredSelectionCount+settlingCount*selection.rank || now < s.nextHandoverAt {
		return false
	}
	s.selectionCount, s.nextHandoverAt = 0, now.Add(spreadRetryDelay)
	return true
}

func (r *Replica) spreadLeaders(now clock.Instant) {
	if now < r.spread.nextCheckAt {
		return
	}
	r.spread.nextCheckAt = now.Add(spreadInterval)
	r.announceToSharedNodes()
	var candidates []string
	for _, member := range r.member.ListOtherNodes() {
		if r.member.IsHistoryProven() && r.placement.isComparable(member, now) {
			candidates = append(candidates, member)
		}
	}
	if selection := r.spread.selectSuccessor(r.group, r.environment.Node().Name, candidates, now); r.spread.confirmSelection(selection, now) {
		r.member.TransferLeadership(func(member string) bool { return member == selection.successor })
	}
}

// announceToSharedNodes sends this leader's claim to the region's nodes that have several replicas.
func (r *Replica) announceToSharedNodes() {
	body := &peerpb.Envelope_LeaderInfo{LeaderInfo: &peerpb.LeaderInfo{Group: r.group, Leader: r.environment.Node().Name}}
	for _, node := range r.environment.Config().Nodes {
		if node.Region == r.environment.Node().Region && len(node.AdditionalGroups) > 0 {
			r.environment.Send(&peerpb.Envelope{To: node.Name, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: actor.AllGroups, Body: body})
		}
	}
}
