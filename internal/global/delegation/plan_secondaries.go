package delegation

import (
	"maps"
	"math"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// secondaryPlanInterval is the least time between two scans of the namespaces.
	secondaryPlanInterval = ReportInterval
	// maxSecondaryChanges bounds one command.
	maxSecondaryChanges = 4096
	// rankCost exceeds every round trip in milliseconds.
	rankCost = math.MaxUint16
	// fallbacksPerHoldDown is how much sooner a failed group is tried again if no other qualifies.
	fallbacksPerHoldDown = 12
)

// secondaryState is what the leader remembers about failed copies. It affects where copies go, and never safety.
type secondaryState struct {
	plannedAt clock.Instant
	// failedIDs has, by namespace, the copy that its owner or its secondary has given up.
	failedIDs map[string]uint64
	failures  map[groupPair]copyFailure
}

type groupPair struct{ owner, secondary string }

// copyFailure keeps the owner's copies away from the secondary until retryAt, or until fallbackAt if no other group
// qualifies. Each failure doubles those delays.
type copyFailure struct {
	count               uint32
	fallbackAt, retryAt clock.Instant
}

func newSecondaryState() secondaryState {
	return secondaryState{failedIDs: map[string]uint64{}, failures: map[groupPair]copyFailure{}}
}

// ObserveCopyFailure records a report that a copy is stalled or refused.
func (c *Coordinator) ObserveCopyFailure(state *State, report *peerpb.NamespaceReport) {
	namespace := directory.FindNamespace(state.Directory, report.Namespace)
	if secondary := namespace.GetSecondary(); secondary != nil && secondary.Id == report.SecondaryId {
		c.secondaries.failedIDs[namespace.Name] = secondary.Id
	}
}

// secondaryPlanner holds what one scan computes for each group.
type secondaryPlanner struct {
	*planner
	groups    *placement
	hasLapsed map[string]bool
}

func (p *planner) planSecondaries() {
	if p.now.Sub(p.secondaries.plannedAt) < secondaryPlanInterval {
		return
	}
	p.secondaries.plannedAt = p.now
	maps.DeleteFunc(p.secondaries.failedIDs, func(name string, id uint64) bool {
		return directory.FindNamespace(p.state.Directory, name).GetSecondary().GetId() != id
	})
	maps.DeleteFunc(p.secondaries.failures, func(_ groupPair, failure copyFailure) bool {
		return p.now.Sub(failure.retryAt) >= stableHoldDownCount*p.timing.FailbackHoldDown
	})
	var s *secondaryPlanner
	var changes []*SecondaryChange
	for _, namespace := range p.state.Directory.Namespaces {
		if namespace.Policy != policyFast || namespace.Group == "" || len(changes) == maxSecondaryChanges {
			continue
		}
		if s == nil {
			s = newSecondaryPlanner(p)
		}
		if group, isChanged := s.selectSecondary(namespace); isChanged {
			changes = append(changes, &SecondaryChange{Namespace: namespace.Name, ReplacedId: namespace.Secondary.GetId(), Group: group})
			s.groups.countNamespace(group)
		}
	}
	if len(changes) > 0 {
		p.addCommand(&Command_SetSecondaries{&SetSecondariesCommand{Changes: changes}})
	}
}

func newSecondaryPlanner(p *planner) *secondaryPlanner {
	s := &secondaryPlanner{planner: p, groups: newCountedPlacement(p.state, p.renewing, p.census.groupCounts), hasLapsed: map[string]bool{}}
	for id, lease := range p.state.iterateLeases() {
		if id.Policy == policyFast {
			s.hasLapsed[id.Group] = lease.Revoked || p.hasLapsed(id, lease)
		}
	}
	return s
}

// selectSecondary returns the next secondary of namespace, or "" for none. It leaves
// the copy of an owner that may be lost, and moves a working copy only to a clearly better group.
func (s *secondaryPlanner) selectSecondary(namespace *meridianv1.Namespace) (group string, isChanged bool) {
	if s.hasLapsed[namespace.Group] || !s.groups.isRenewing[getOwnerLease(namespace)] {
		return "", false
	}
	current := directory.FindGroup(s.state.Directory, namespace.Secondary.GetGroup())
	hasFailed := current != nil && (s.hasLapsed[current.Name] || s.secondaries.failedIDs[namespace.Name] == namespace.Secondary.Id)
	if hasFailed {
		s.recordFailure(groupPair{namespace.Group, current.Name})
	}
	best := s.selectBestGroup(namespace)
	switch {
	case current == nil:
		return best.GetName(), best != nil
	case hasFailed || !s.state.mayBeSecondary(namespace, current):
		return best.GetName(), true
	case best == nil || !s.renewingLeases.hasHeld(LeaseID{best.Name, policyFast}, s.computeHoldDown(best), s.now):
		return "", false
	}
	bestCost := s.computeCost(namespace, best)
	return best.Name, bestCost+min(bestCost, rankCost)/4+roundTripToleranceMs < s.computeCost(namespace, current)
}

func (s *secondaryPlanner) recordFailure(pair groupPair) {
	if failure := s.secondaries.failures[pair]; s.now >= failure.fallbackAt {
		backoff := computeBackoff(s.timing.FailbackHoldDown, failure.count+1)
		s.secondaries.failures[pair] = copyFailure{failure.count + 1, s.now.Add(backoff / fallbacksPerHoldDown), s.now.Add(backoff)}
	}
}

// selectBestGroup returns the least loaded of the groups with the lowest cost, or nil.
func (s *secondaryPlanner) selectBestGroup(namespace *meridianv1.Namespace) (best *meridianv1.Group) {
	if !s.state.needsSecondary(namespace) {
		return nil
	}
	bestCost := math.MaxInt
	for _, group := range s.state.Directory.Groups {
		if !s.state.mayBeSecondary(namespace, group) || !s.groups.hasRunningLease(group, policyFast) || s.hasLapsed[group.Name] ||
			s.now < s.secondaries.failures[groupPair{namespace.Group, group.Name}].fallbackAt {
			continue
		}
		if cost := s.computeCost(namespace, group); cost < bestCost || cost == bestCost && s.groups.loads[group.Name] < s.groups.loads[best.Name] {
			best, bestCost = group, cost
		}
	}
	return best
}

// computeCost orders groups by the failover regions or, without any, by their round trips
// from the owner. A group that failback would not trust yet follows the others, and one with a recent failed copy comes last.
func (s *secondaryPlanner) computeCost(namespace *meridianv1.Namespace, group *meridianv1.Group) int {
	cost := rankCost
	roundTrips := s.state.getRoundTrips(namespace.Group)
	if rank := slices.Index(namespace.FailoverRegions, group.Region); rank >= 0 {
		cost = rank * rankCost
	} else if len(namespace.FailoverRegions) > 0 {
		cost = len(namespace.FailoverRegions) * rankCost
	} else if index := slices.IndexFunc(roundTrips, func(roundTrip *peerpb.RoundTrip) bool { return roundTrip.Region == group.Region }); index >= 0 {
		cost = int(min(roundTrips[index].DurationMs, rankCost))
	}
	if group.LapseCount > 0 && group.Name != namespace.Secondary.GetGroup() && !s.renewingLeases.hasHeld(LeaseID{group.Name, policyFast}, s.computeHoldDown(group), s.now) {
		cost += (len(namespace.FailoverRegions) + 2) * rankCost
	}
	if group.Name != namespace.Secondary.GetGroup() && s.now < s.secondaries.failures[groupPair{namespace.Group, group.Name}].retryAt {
		cost += 2 * (len(namespace.FailoverRegions) + 2) * rankCost
	}
	return cost
}
