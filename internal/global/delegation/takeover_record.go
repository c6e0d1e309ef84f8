package delegation

// What operators are told about a takeover and its failback. No decision reads it.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// takeoverRecordVersion is the first global format version with Namespace.last_takeover.
const takeoverRecordVersion = 5

// startTakeoverRecord precedes the loss of the owner of namespace.
func (t *transition) startTakeoverRecord(namespace *meridianv1.Namespace) {
	if t.Version >= takeoverRecordVersion && namespace.Group != "" {
		namespace.LastTakeover = &meridianv1.TakeoverRecord{SourceGroup: namespace.Group, TimeSeconds: t.displaySeconds}
	}
}

// completeTakeoverRecord follows an assignment. It does nothing unless a takeover has left namespace without an owner.
func (t *transition) completeTakeoverRecord(namespace *meridianv1.Namespace) {
	if record := namespace.LastTakeover; record != nil && record.DestinationGroup == "" {
		record.DestinationGroup, record.TimeSeconds = namespace.Group, t.displaySeconds
		record.KeptRemoteSessions = namespace.ActivatedSecondaryId != 0
	}
}

// ListFailbacks returns the hold-down of each lease, as of the last Plan.
func (c *Coordinator) ListFailbacks(state *State, cfg *config.Config, now clock.Instant) (failbacks []*meridianv1.FailbackStatus) {
	p := planner{timing: cfg.Timing}
	for _, group := range state.Directory.Groups {
		for _, lease := range group.Leases {
			remainder := p.computeHoldDown(group)
			renewing, isRenewing := c.renewingLeases[LeaseID{group.Name, lease.Policy}]
			if isRenewing {
				remainder = max(remainder-now.Sub(renewing.since), 0)
			}
			failbacks = append(failbacks, &meridianv1.FailbackStatus{
				Group: group.Name, Policy: lease.Policy, IsRenewing: isRenewing, RemainingMs: clock.ToMilliseconds(remainder),
			})
		}
	}
	return failbacks
}
