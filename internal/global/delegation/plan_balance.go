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
)

// balanceState is what one global leader knows about load.
type balanceState struct {
	// reports is indexed by group.
	reports       map[string]receivedLoad
	unevenRegions conditionTimer[string]
	nextCheckAt   clock.Instant
	// regionHolds and namespaceHolds have the ends of the hold-downs in force.
	regionHolds, namespaceHolds map[string]clock.Instant
	// groupCount is that of the directory at the last check.
	groupCount int
}

type receivedLoad struct {
	report     *peerpb.LoadReport
	receivedAt clock.Instant
}

func newBalanceState() balanceState {
	return balanceState{
		reports: map[string]receivedLoad{}, unevenRegions: conditionTimer[string]{},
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
	balance := &p.balance
	if p.now < balance.nextCheckAt {
		return
	}
	balance.nextCheckAt = p.now.Add(balanceInterval)
	// Otherwise a group that the previous round filled could give nothing to a new one.
	hasNewGroup := len(p.state.Directory.Groups) > balance.groupCount
	balance.groupCount = len(p.state.Directory.Groups)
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
		balance.regionHolds[region] = p.now.Add(max(p.timing.FailbackHoldDown, minImbalanceDuration))
		for _, move := range moves {
			namespace := directory.FindNamespace(p.state.Directory, move.namespace)
			balance.namespaceHolds[namespace.Name] = p.now.Add(namespaceHoldDownCount * p.timing.FailbackHoldDown)
			p.addCommand(&Command_StartMove{&StartMoveCommand{
				Namespace: namespace.Name, Epoch: namespace.Epoch, DestinationGroup: move.destination, BalancesLoad: true,
			}})
		}
	}
	balance.unevenRegions.finishRound()
}

// listGroupLoads returns, by region, the groups that renew all of their leases and report their load.
func (p *planner) listGroupLoads() map[string][]*groupLoad {
	loads, owners := map[string][]*groupLoad{}, newPlacement(p.state, p.renewing)
	for _, group := range p.state.Directory.Groups {
		report := p.findLoadReport(p.state, group.Name, p.now)
		isUnavailable := func(policy meridianv1.Policy) bool { return !owners.isAvailable(group, policy) }
		if report == nil || p.balance.regionHolds[group.Region] != 0 || slices.ContainsFunc(initialPolicies, isUnavailable) {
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
