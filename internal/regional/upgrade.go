package regional

import (
	"slices"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// tickUpgrade raises the group's format version once every member reads the latest.
// The reports matter only for availability: a replica stops at an unknown version.
func (r *Replica) tickUpgrade(now clock.Instant) {
	switch leader := r.leadership; {
	case r.state.Version() == lockstate.LatestVersion || r.member.Leader() == "" || r.defersUpgrade():
	case leader == nil:
		r.member.SendVersionReport(lockstate.LatestVersion)
	case leader.version < lockstate.LatestVersion && r.isEveryMemberUpgraded(now) &&
		r.member.Propose(lockstate.EncodeUpgradeEntry(leader.version)):
		r.environment.Logger().Info("raising the group's format version", "version", lockstate.LatestVersion)
		leader.version = lockstate.LatestVersion
		r.recordProposal(0, 0, 0, earlyTerms{})
		r.state.StartLogClock(now)
	}
}

// RequireManualUpgrade makes the replica keep its group at the previous release's format until
// it receives FinishUpgrade. The global log follows the groups, so it keeps its format too.
func (r *Replica) RequireManualUpgrade() { r.isUpgradeManual = true }

// oldestPeerVersion is the format version of the oldest log that a peer of the previous release keeps in a manual upgrade.
const oldestPeerVersion = 5

// defersUpgrade is false where no downgrade is possible anyway.
func (r *Replica) defersUpgrade() bool {
	return r.isUpgradeManual && r.state.Version() >= oldestPeerVersion && r.state.Version() < lockstate.LatestVersion &&
		r.directory.Current().GetVersion() < directory.LatestVersion
}

// isEveryMemberUpgraded waits for no member that is down under the latest global format, because the group cannot
// serve without the capabilities that gateways announce. If that format registers this log, every member has been
// upgraded, and the group has returned to earlier disks. Otherwise a member that answers may run an earlier release.
// It would stop at the upgrade entry, and a recovery of the global log would then wait for it.
func (r *Replica) isEveryMemberUpgraded(now clock.Instant) bool {
	awaited := r.member.ListOtherNodes()
	if r.directory.Current().GetVersion() == directory.LatestVersion {
		if r.mayBeRegisteredLog() {
			return true
		}
		awaited = slices.DeleteFunc(awaited, func(node string) bool { return r.member.IsUnresponsive(node, r.leadership.startedAt, now) })
	}
	return r.leadership.versionReports.IncludesAll(awaited, now)
}

// supportsFastLease reports whether the group's format version has stopped every replica that does not know POLICY_FAST.
func (r *Replica) supportsFastLease() bool { return r.state.Version() >= lockstate.FastPolicyVersion }

func (r *Replica) receiveVersionReport(from string, report *peerpb.VersionReport) {
	if r.leadership != nil && report.GetLatestVersion() >= lockstate.LatestVersion {
		r.leadership.versionReports.RecordReport(from, r.environment.Now())
	}
}
