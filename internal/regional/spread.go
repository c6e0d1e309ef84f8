package regional

// This file spreads the leaders of groups that share nodes, so that they use the cores of
// all of those machines, and one machine's failure pauses only a share of the traffic.

import (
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
	// A leader hands over once the same successor was selected this many times in a row. That
	// outlasts the claims from before the previous handover, and a successor that restarts at once.
	requiredSelectionCount = 6
	// spreadRetryDelay follows a handover, in case it fails or the leadership returns.
	spreadRetryDelay = 30 * time.Second
)

// leaderSpread knows which nodes lead the other groups of this replica's members.
type leaderSpread struct {
	// claims is indexed by group.
	claims         map[string]leaderClaim
	successor      string
	selectionCount int

	nextCheckAt, nextHandoverAt clock.Instant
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

// selectSuccessor returns the candidate to which node should hand the leadership of group, or "",
// and how many groups that node leads have a later name. Those hand over first.
func (s *leaderSpread) selectSuccessor(group, node string, candidates []string, now clock.Instant) (successor string, rank int) {
	counts := map[string]int{}
	for other, claim := range s.claims {
		if other == group || now.Sub(claim.receivedAt) > maxLeaderClaimAge {
			continue
		}
		if counts[claim.node]++; claim.node == node && other > group {
			rank++
		}
	}
	lowestCount := counts[node]
	for _, candidate := range candidates {
		if counts[candidate] < lowestCount {
			successor, lowestCount = candidate, counts[candidate]
		}
	}
	return successor, rank
}

// confirmSuccessor reports whether the handover to successor is due.
func (s *leaderSpread) confirmSuccessor(successor string, rank int, now clock.Instant) bool {
	if successor != s.successor {
		s.successor, s.selectionCount = successor, 0
	}
	if s.selectionCount++; successor == "" || s.selectionCount < requiredSelectionCount+2*rank || now < s.nextHandoverAt {
		return false
	}
	s.successor, s.nextHandoverAt = "", now.Add(spreadRetryDelay)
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
		if r.member.IsHistoryProven() {
			candidates = append(candidates, member)
		}
	}
	if successor, rank := r.spread.selectSuccessor(r.group, r.environment.Node().Name, candidates, now); r.spread.confirmSuccessor(successor, rank, now) {
		r.member.TransferLeadership(func(member string) bool { return member == successor })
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
