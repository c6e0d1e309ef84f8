package delegation

// This file evens out the request rates of each region's groups (docs/operating/scaling.md).
// Rates affect where namespaces go, and never safety.

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	balanceInterval  = time.Second
	maxLoadReportAge = 4 * time.Second
	// minImbalanceDuration lets a burst pass, and the reported averages settle.
	minImbalanceDuration = 10 * time.Second
	// A round waits for one failback hold-down after the previous one in its region,
	// and a namespace for namespaceHoldDownCount of them after its previous balancing move.
	namespaceHoldDownCount = 10
	// fullRoundDuration is how long a round would take to move all of a region's load. With pauses of up
	// to 400 ms, under 1% of the region's requests then meet one (journal/paced-moves.md).
	fullRoundDuration = 40 * time.Second
	// minBalancingStep lets the moves of quiet namespaces share their directory updates.
	minBalancingStep = 250 * time.Millisecond
)

// balanceState is what one global leader knows about load.
type balanceState struct {
	// reports is indexed by group.
	reports       map[string]receivedLoad
	unevenRegions conditionTimer[string]
	nextCheckAt   clock.Instant
	// regionHolds and namespaceHolds have the ends of the hold-downs in force.
	regionHolds, namespaceHolds map[string]clock.Instant
	// rounds has, by region, the moves that have yet to start.
	rounds map[string]*balancingRound
	// groupCount is that of the directory at the last check.
	groupCount int
}

// balancingRound spreads its moves over time, in proportion to their rates.
type balancingRound struct {
	moves      []balancingMove
	regionRate int
	nextMoveAt clock.Instant
}

type receivedLoad struct {
	report     *peerpb.LoadReport
	receivedAt clock.Instant
}

func newBalanceState() balanceState {
	return balanceState{
		reports: map[string]receivedLoad{}, unevenRegions: conditionTimer[string]{}, rounds: map[string]*balancingRound{},
		regionHolds: map[string]clock.Instant{}, namespaceHolds: map[string]clock.Instant{},
	}
}

// ObserveLoad records the report of the leader of group.
func (c *Coordinator) ObserveLoad(group string, report *peerpb.LoadReport, now clock.Instant) {
	c.balance.reports[group] = receivedLoad{report, now}
}

// findLoadReport returns nil unless the leader of group has reported recently.
func (c *Coordinator) findLoadReport(state *State, group string, now clock.Instant) *peerpb.LoadReport {
	if received := c.balance.reports[group]; state.Version >= sharedNodeVersion && now.Sub(received.receivedAt) <= maxLoadReportAge {
		return received.report
	}
	return nil
}

func (p *planner) planBalancingMoves(threshold int) {
	if p.now >= p.balance.nextCheckAt {
		p.balance.nextCheckAt = p.now.Add(balanceInterval)
		p.startBalancingRounds(threshold)
	}
	for _, region := range slices.Sorted(maps.Keys(p.balance.rounds)) {
		p.advanceBalancingRound(region)
	}
}

func (p *planner) startBalancingRounds(threshold int) {
	balance := &p.balance
	// Otherwise a group that the previous round filled could give nothing to a new one.
	hasNewGroup := len(p.state.Directory.Groups) > balance.groupCount
	balance.groupCount = len(p.state.Directory.Groups)
	if hasNewGroup {
		clear(balance.rounds) // The next round can move each namespace to its final group.
	}
	hasEnded := func(_ string, end clock.Instant) bool { return p.now >= end || hasNewGroup }
	maps.DeleteFunc(balance.regionHolds, hasEnded)
	maps.DeleteFunc(balance.namespaceHolds, hasEnded)

	loads := p.listGroupLoads()
	for _, region := range slices.Sorted(maps.Keys(loads)) {
		moves := selectBalancingMoves(loads[region], threshold)
		if len(moves) == 0 {
			continue
		}
		if balance.unevenRegions.observeKey(region, p.now); !balance.unevenRegions.hasHeld(region, minImbalanceDuration, p.now) {
			continue
		}
		round := &balancingRound{moves: moves, nextMoveAt: p.now}
		for _, group := range loads[region] {
			round.regionRate += group.initialRate
		}
		balance.rounds[region] = round
	}
	balance.unevenRegions.finishRound()
}

// advanceBalancingRound starts the moves that are due. It skips one that an operator or a failure has made obsolete.
func (p *planner) advanceBalancingRound(region string) {
	balance, round := &p.balance, p.balance.rounds[region]
	if p.now < round.nextMoveAt {
		return
	}
	balance.regionHolds[region] = p.now.Add(max(p.timing.FailbackHoldDown, minImbalanceDuration))
	owners, dueAt := newCountedPlacement(p.state, p.renewing, p.census.groupCounts), p.now
	for ; len(round.moves) > 0 && dueAt.Sub(p.now) < minBalancingStep; round.moves = round.moves[1:] {
		move := round.moves[0]
		namespace, destination := directory.FindNamespace(p.state.Directory, move.namespace), directory.FindGroup(p.state.Directory, move.destination)
		if namespace.GetGroup() != move.source || namespace.Move != nil || destination == nil || !owners.isAvailable(destination, namespace.Policy) {
			continue
		}
		dueAt = dueAt.Add(time.Duration(float64(fullRoundDuration) * float64(move.rate) / float64(round.regionRate)))
		balance.namespaceHolds[namespace.Name] = p.now.Add(namespaceHoldDownCount * p.timing.FailbackHoldDown)
		p.addCommand(&Command_StartMove{&StartMoveCommand{
			Namespace: namespace.Name, Epoch: namespace.Epoch, DestinationGroup: move.destination, BalancesLoad: true,
		}})
	}
	if round.nextMoveAt = dueAt; len(round.moves) == 0 {
		delete(balance.rounds, region)
	}
}

// listGroupLoads returns, by region, the groups that renew all of their leases and report their load.
func (p *planner) listGroupLoads() map[string][]*groupLoad {
	loads, owners := map[string][]*groupLoad{}, newCountedPlacement(p.state, p.renewing, p.census.groupCounts)
	for _, group := range p.state.Directory.Groups {
		report := p.findLoadReport(p.state, group.Name, p.now)
		isUnavailable := func(policy meridianv1.Policy) bool { return !owners.isAvailable(group, policy) }
		isHeld := p.balance.regionHolds[group.Region] != 0 || p.balance.rounds[group.Region] != nil
		if report == nil || isHeld || slices.ContainsFunc(initialPolicies, isUnavailable) {
			continue
		}
		load := &groupLoad{name: group.Name, initialRate: int(report.RequestsPerSecond), rate: int(report.RequestsPerSecond)}
		for _, reported := range report.Namespaces {
			namespace := directory.FindNamespace(p.state.Directory, reported.Name)
			if namespace.GetGroup() == group.Name && namespace.Move == nil && p.balance.namespaceHolds[reported.Name] == 0 {
				load.movable = append(load.movable, reported)
			}
		}
		loads[group.Region] = append(loads[group.Region], load)
	}
	return loads
}

// startBalancingMove keeps the home group of a namespace that has failed over, so that it still fails back.
func (t *transition) startBalancingMove(namespace *meridianv1.Namespace, destination string) *Rejection {
	rejection := t.startMove(namespace, LeaseID{destination, namespace.Policy})
	if rejection == nil {
		namespace.Move.SetsHomeGroup = namespace.HomeGroup == namespace.Group
	}
	return rejection
}
