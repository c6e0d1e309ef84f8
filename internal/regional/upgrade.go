package regional

import (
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

// defersUpgrade is false where no downgrade is possible anyway.
func (r *Replica) defersUpgrade() bool {
	return r.isUpgradeManual && r.state.Version() == lockstate.LatestVersion-1 && r.directory.Current().GetVersion() < directory.LatestVersion
}

// isEveryMemberUpgraded needs no reports under the latest global format, which follows the upgrade of every replica.
// So a group that returns to disks from before the upgrade has the capabilities that gateways announce,
// even while a member is down.
func (r *Replica) isEveryMemberUpgraded(now clock.Instant) bool {
	return r.directory.Current().GetVersion() == directory.LatestVersion ||
		r.leadership.versionReports.IncludesAll(r.member.ListOtherNodes(), now)
}

// supportsFastLease reports whether the group's format version has stopped every replica that does not know POLICY_FAST.
func (r *Replica) supportsFastLease() bool { return r.state.Version() >= lockstate.FastPolicyVersion }

func (r *Replica) receiveVersionReport(from string, report *peerpb.VersionReport) {
	if r.leadership != nil && report.GetLatestVersion() >= lockstate.LatestVersion {
		r.leadership.versionReports.RecordReport(from, r.environment.Now())
	}
}
