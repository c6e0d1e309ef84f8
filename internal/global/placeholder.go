package global

// A log below format version 4 cannot record unlisted nodes, and a leader of release 0.5.0 ignores them. But every
// release keeps a log frozen while its round awaits a group. So a voter that knows of an unlisted node takes
// the leadership, and starts a round that also awaits directory.PlaceholderGroup.
//
// Invariant: only the leader that has started a round reports the placeholder in its fencing round, after
// every real group, and once the grants of the unlisted nodes have expired.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// versionReportTimeout is how long a follower waits for the first version report of a term.
const versionReportTimeout = 2 * time.Second

// leadershipRequest has the instant from which the leader of term counts as outdated.
type leadershipRequest struct {
	term  uint64
	dueAt clock.Instant
}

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
	case l.awaitsOnlyPlaceholder() && (recovery.Verifying || l.mayFinishRecovery(now)): // The fencing round awaits it again.
		report := &peerpb.RecoveryReport{Group: newPlaceholderGroup(), Recovery: &meridianv1.Recovery{Id: recovery.Id}}
		l.proposeCommand(&delegation.Command{Action: &delegation.Command_RecoveryReport{RecoveryReport: report}})
	}
}

// replaceOutdatedLeader requests the leadership from a release that can neither add nor report the placeholder.
// Such a leader is known by its lack of version reports, which an upgraded one sends during a recovery.
func (v *Voter) replaceOutdatedLeader(now clock.Instant) {
	switch request := &v.upgrade.leadershipRequest; {
	case v.Directory().Recovery == nil:
		*request = leadershipRequest{}
	case v.leader != nil:
		for _, node := range v.member.ListOtherNodes() {
			v.member.SendVersionReportTo(node, directory.LatestVersion)
		}
	case v.upgrade.voters.IncludesAll([]string{v.member.Leader()}, now):
		*request = leadershipRequest{v.member.Term(), clock.Never}
	case request.term != v.member.Term():
		*request = leadershipRequest{v.member.Term(), now.Add(versionReportTimeout)}
	case now >= request.dueAt && v.needsPlaceholder(now):
		v.member.RequestLeadership()
	}
}
