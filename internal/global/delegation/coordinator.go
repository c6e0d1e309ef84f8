package delegation

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Coordinator decides what the global leader proposes. It lasts for one term, so
// every wait that it measures restarts under a new leader.
type Coordinator struct {
	reports     *ReportTable
	leaderSince clock.Instant

	duration        durationChange
	destroyedVoters conditionTimer[string]
	destroyedGroups conditionTimer[string]
	renewingLeases  conditionTimer[LeaseID]
	pendingMoves    conditionTimer[moveKey]
	pruningPeriods  conditionTimer[uint64]
	// copyProgressAt has, by source group, the last progress of a table's first copy.
	copyProgressAt map[string]clock.Instant
	recoveryTimer  RecoveryTimer
	groupStarts    groupStarts
	residuals      *ResidualTimers
	// outdatedGroupRounds has, by group, the round of its latest ObserveOutdatedRegistration.
	outdatedGroupRounds map[string]uint64
	// outages has the latest takeover from each group.
	outages     map[string]outage
	lapses      map[LeaseID]lapseRecord
	suspensions []directory.LeaseID
	// moveAttempts has the latest move of each namespace that is not where it belongs.
	moveAttempts map[string]moveAttempt
	balance      balanceState
	secondaries  secondaryState
	census       *census

	moveScans, tokenScans scanPacer
}

// NewCoordinator returns the coordinator of a voter that became leader at now.
func NewCoordinator(reports *ReportTable, now clock.Instant) *Coordinator {
	return &Coordinator{
		reports:             reports,
		leaderSince:         now,
		residuals:           &ResidualTimers{},
		destroyedVoters:     conditionTimer[string]{},
		destroyedGroups:     conditionTimer[string]{},
		renewingLeases:      conditionTimer[LeaseID]{},
		pendingMoves:        conditionTimer[moveKey]{},
		pruningPeriods:      conditionTimer[uint64]{},
		copyProgressAt:      map[string]clock.Instant{},
		outdatedGroupRounds: map[string]uint64{},
		outages:             map[string]outage{},
		lapses:              map[LeaseID]lapseRecord{},
		moveAttempts:        map[string]moveAttempt{},
		balance:             newBalanceState(),
		secondaries:         newSecondaryState(),
		census:              newCensus(),
	}
}

// AdoptResidualTimers continues the measurements that the voter has made before its term.
func (c *Coordinator) AdoptResidualTimers(timers *ResidualTimers) { c.residuals = timers }

// HasCollectedReports reports whether the acceptors have had time to learn of this
// leader and report. Until then, a lease that does not seem to be renewing may be.
func (c *Coordinator) HasCollectedReports(now clock.Instant) bool {
	return now.Sub(c.leaderSince) > 4*ReportInterval
}

// planner holds the inputs and the output of one call of Plan.
type planner struct {
	*Coordinator
	state    *State
	timing   config.Timing
	now      clock.Instant
	renewing []*RenewingLease
	commands []*Command
}

// Plan returns the commands that are due in state, the leader's applied state.
// It returns a command again until state shows its effect; applying one twice is
// harmless. now must be read after state was applied.
func (c *Coordinator) Plan(state *State, cfg *config.Config, membership *peerpb.Membership, now clock.Instant) []*Command {
	p := &planner{Coordinator: c, state: state, timing: cfg.Timing, now: now, renewing: c.listRenewingLeases(state, now)}
	for _, lease := range p.renewing {
		c.renewingLeases.observeKey(LeaseID{lease.Group, lease.Policy}, now)
	}
	c.renewingLeases.finishRound()
	c.ObserveState(state, now)
	if state.IsFrozen() {
		return nil // Guard ALL_REPORTED: the wait of a restore must not start either.
	}

	if voters, changed := state.listVotingMembers(cfg, membership); changed {
		p.addCommand(&Command_SetVoters{&SetVotersCommand{Voters: voters}})
	}
	if state.Version >= acceptorSetVersion {
		p.planMembers()
		p.planReinstatements()
		p.planLongestDuration()
	}
	p.planFastLeases()
	p.planResiduals()
	p.planPruningPeriod()
	p.planTakeovers()
	if state.Restoring {
		p.planRestore(cfg)
	} else {
		p.planSuspensions()
		p.planNamespaces()
		p.planSecondaries()
		p.planBalancingMoves(cfg.GetRebalanceThreshold())
	}
	if state.Version >= failoverVersion {
		p.planRoundTrips()
	}
	return p.commands
}

// ObserveState starts the wait for each new attestation and duration. The leader
// calls it after every entry, so that a voter that is replaced and attested again,
// or a duration that is raised and lowered again, cannot inherit an earlier wait.
func (c *Coordinator) ObserveState(state *State, now clock.Instant) {
	c.duration.observeDirectory(state.Directory)
	c.census.observeDirectory(state.Directory)
	c.groupStarts.observeState(state, now)
	for _, voter := range slices.Concat(state.FormerVoters, state.Directory.Voters) {
		if voter.Destroyed {
			c.destroyedVoters.observeKey(voter.Node, now)
		}
	}
	c.destroyedVoters.finishRound()
	c.residuals.ObserveState(state, now)
	for _, group := range state.Directory.Groups {
		if group.Destroyed {
			c.destroyedGroups.observeKey(group.Name, now)
		}
	}
	c.destroyedGroups.finishRound()
}

func (p *planner) addCommand(action isCommand_Action) {
	p.commands = append(p.commands, &Command{Action: action})
}

// listRenewingLeases returns the unrevoked leases that a renewal quorum has
// recently acknowledged, and the pinned lease of each group that has one.
func (c *Coordinator) listRenewingLeases(state *State, now clock.Instant) []*RenewingLease {
	var renewing []*RenewingLease
	for _, group := range state.Directory.Groups {
		previousCount := len(renewing)
		for _, lease := range group.Leases {
			if c.hasRenewalQuorum(group, lease, now) {
				renewing = append(renewing, &RenewingLease{Group: group.Name, Policy: lease.Policy})
			}
		}
		if len(renewing) > previousCount {
			rate := c.findLoadReport(state, group.Name, now).GetRequestsPerSecond()
			renewing = append(renewing, &RenewingLease{Group: group.Name, Policy: policyPinned, RequestsPerSecond: rate})
		}
	}
	return renewing
}

func (c *Coordinator) hasRenewalQuorum(group *meridianv1.Group, lease *meridianv1.Lease, now clock.Instant) bool {
	getExpiry := func(sender quorum.AcceptorID) clock.Instant {
		return c.reports.getRenewingUntil(sender, LeaseID{group.Name, lease.Policy})
	}
	return !lease.Revoked && now <= quorum.GetQuorumInstant(lease.Terms, getExpiry)
}
