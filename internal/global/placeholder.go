package global

// A stored log below format version 4 cannot record unlisted nodes, but it stays frozen while its round awaits a group.
// So a leader that knows of an unlisted node starts a round that also awaits directory.PlaceholderGroup.
//
// Invariant: only the leader that has started a round reports the placeholder in its barrier round, after
// every real group, and once the grants of the unlisted nodes have expired.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// newPlaceholderGroup sets a region, because the attestation of any group would match an empty one.
func newPlaceholderGroup() *meridianv1.RecoveryGroup {
	return &meridianv1.RecoveryGroup{Name: directory.PlaceholderGroup, Region: directory.PlaceholderGroup}
}

func (v *Voter) isPlaceholderAwaited() bool {
	return slices.ContainsFunc(directory.ListAwaitedGroups(v.Directory().GetRecovery()), directory.IsPlaceholderGroup)
}

func (v *Voter) awaitsOnlyPlaceholder() bool {
	return v.isPlaceholderAwaited() && len(directory.ListAwaitedGroups(v.Directory().Recovery)) == 1
}

// hasPlaceholder reports whether this round or the next awaits the placeholder.
func (v *Voter) hasPlaceholder() bool {
	return v.isPlaceholderAwaited() || slices.ContainsFunc(v.promises.State().GetConfiguredGroups(), directory.IsPlaceholderGroup)
}

func (v *Voter) needsPlaceholder(now clock.Instant) bool {
	return v.hasPlaceholder() || !v.promises.State().CanRecordUnlistedNodes() && v.getUnlistedRemainder(now) > 0
}

// syncPlaceholder adds the placeholder to the log, or reports it.
func (l *leader) syncPlaceholder(now clock.Instant) {
	recovery := l.Directory().Recovery
	switch {
	case !l.hasAdoptedUnlistedNodes || !l.needsPlaceholder(now):
	case !l.hasPlaceholder() || !l.hasStartedRound: // An earlier leader's file may have omitted nodes that this one lists.
		l.proposeCommand(l.newTermStart(true))
	case l.awaitsOnlyPlaceholder() && (recovery.Verifying || l.mayFinishRecovery(now)): // The barrier round awaits it again.
		report := &peerpb.RecoveryReport{Group: newPlaceholderGroup(), Recovery: &meridianv1.Recovery{Id: recovery.Id}}
		l.proposeCommand(&delegation.Command{Action: &delegation.Command_RecoveryReport{RecoveryReport: report}})
	}
}
