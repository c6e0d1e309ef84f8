package delegation

// A barrier round must outlast the grants and the tokens that the log does not know of.
//
// Each group measures for how long it has been unable to extend such a grant. So the wait
// overlaps that of a group whose own history is unproven, and outlasts a global election.
// A measurement says nothing about replicas that its sender's configuration omits. So it counts
// only for the leader's set of replicas, and only for as long as some voter has had that set.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// shortValidityVersion is the first format version at which every replica observes protocol.MaxValidity.
	shortValidityVersion = 3
	// maxWallClockSetback is how far the voters' wall clocks may be behind their highest earlier value.
	maxWallClockSetback = 35 * time.Second
	// firstRangeSize lasts for 6 hours at 180,000 operations per second.
	firstRangeSize = 1 << 32
)

// getMaxValidity returns the milliseconds that bound every response at a format version.
func getMaxValidity(version uint32) uint32 {
	if version < shortValidityVersion {
		return clock.ToMilliseconds(protocol.MaxDelegationDuration)
	}
	return clock.ToMilliseconds(protocol.MaxValidity)
}

// RecoveryTimer has the instant since which a voter has applied every report of a barrier round.
type RecoveryTimer struct {
	isRunning bool
	id        uint64
	since     clock.Instant
}

// ObserveState starts or stops the timer. now must be read after state was applied.
func (t *RecoveryTimer) ObserveState(state *State, now clock.Instant) {
	if id := state.GetDirectory().GetRecovery().GetId(); !state.GetRestoring() || state.IsFrozen() {
		*t = RecoveryTimer{}
	} else if !t.isRunning || t.id != id {
		*t = RecoveryTimer{true, id, now}
	}
}

// GetElapsed returns 0 unless the timer runs.
func (t *RecoveryTimer) GetElapsed(now clock.Instant) time.Duration {
	if !t.isRunning {
		return 0
	}
	return now.Sub(t.since)
}

// planRestore runs while State.Restoring is set and the log is not frozen. A log
// that was restored under format version 1 has no Recovery.
func (p *planner) planRestore(cfg *config.Config) {
	id := p.state.Directory.Recovery.GetId()
	p.recoveryTimer.ObserveState(p.state, p.now)
	isAwaited := func(group string) bool { return p.outdatedGroupRounds[group] != id }
	if p.GetRecoveryRemainder(p.state, cfg, p.now) == 0 && !slices.ContainsFunc(directory.ListUnregisteredGroups(p.state.Directory), isAwaited) { // Guard REGISTERED_BEFORE_FINISH.
		p.addCommand(&Command_FinishRestore{&FinishRestoreCommand{RecoveryId: id}})
	}
}

// ObserveOutdatedRegistration follows a registration that is rejected for its group's format. After the round's last
// report, it still shows that the group is in this log, so the other groups need not wait for its upgrade.
func (c *Coordinator) ObserveOutdatedRegistration(state *State, group string) {
	if !state.IsFrozen() {
		c.outdatedGroupRounds[group] = state.Directory.Recovery.GetId()
	}
}

// GetRecoveryWait returns the longest validity of a grant that the log does not know of.
func (s *State) GetRecoveryWait() time.Duration {
	if s.mustRecoveryOutlastLongHolders() {
		return max(protocol.MaxLongTTL, clock.FromMilliseconds(s.Directory.Recovery.GetWaitMs()))
	}
	return clock.FromMilliseconds(max(s.Directory.Recovery.GetWaitMs(), s.Directory.LongestDurationMs))
}

// GetRecoveryRemainder returns the rest of the wait for earlier grants, or 0 if it is not running.
func (c *Coordinator) GetRecoveryRemainder(state *State, cfg *config.Config, now clock.Instant) time.Duration {
	recovery := state.GetDirectory().GetRecovery()
	round := c.recoveryTimer
	if !round.isRunning || round.id != recovery.GetId() || !state.Restoring || state.IsFrozen() || state.HasNoPredecessor {
		return 0
	}
	validity := state.GetRecoveryWait()
	drift, replicaSetHash := cfg.Timing.MaxClockDrift, cfg.HashReplicaSet()
	// getBarrierEnd returns the earliest end that an acceptor of group has measured, or clock.Never.
	getBarrierEnd := func(group string) clock.Instant {
		end := clock.Never
		for sender, entry := range c.reports.reports {
			barrier := entry.report.GetRecoveryBarrier()
			if sender.Group == group && barrier != nil && barrier.RecoveryId == recovery.GetId() &&
				barrier.ReplicaSetHash == replicaSetHash { // Guard BARRIER_REPLICA_SET.
				end = min(end, entry.receivedAt.Add(drift.AddMargin(max(validity-clock.FromMilliseconds(barrier.AgeMs), 0))))
			}
		}
		return end
	}
	measuredEnd := getBarrierEnd("") // Guard BARRIER_VOTER_AGE: a voter's acceptor has no group.
	for _, group := range recovery.GetGroups() {
		measuredEnd = max(measuredEnd, getBarrierEnd(group.Name))
	}
	// A round omits a group that was attested before it. No other group's measurement covers that one.
	for _, group := range state.Directory.Groups {
		measuredEnd = max(measuredEnd, getBarrierEnd(group.Name))
	}
	// Another voter may have applied the last report long before this one led.
	for sender, entry := range c.reports.reports {
		if barrier := entry.report.GetRecoveryBarrier(); sender.Group == "" && barrier.GetCompletedAgeMs() > 0 && barrier.GetRecoveryId() == round.id {
			measuredEnd = min(measuredEnd, entry.receivedAt.Add(drift.AddMargin(max(validity-clock.FromMilliseconds(barrier.CompletedAgeMs), 0))))
		}
	}
	return max(min(round.since.Add(drift.AddMargin(validity)), measuredEnd).Sub(now), 0)
}

// getTokenMargin returns by how much the first token after a recovery must exceed the wall
// clock. It is the part of the lead and the setback that the wait has not covered.
func (s *State) getTokenMargin() protocol.Token {
	if s.Version < shortValidityVersion || s.HasNoPredecessor || s.Directory.Recovery == nil {
		return 0
	}
	return protocol.Token(max(tokenLead+maxWallClockSetback-clock.FromMilliseconds(s.Directory.Recovery.WaitMs), 0))
}

// setFirstTokenRange lengthens a range that starts ahead of the wall clock, and would otherwise be minimal.
func (t *transition) setFirstTokenRange(namespace *meridianv1.Namespace) {
	if floor, limit := directory.GetTokenRange(namespace); t.Version >= shortValidityVersion && !t.HasTokenCursor() {
		t.setTokenRange(namespace, floor, max(limit, floor+firstRangeSize))
	}
}
