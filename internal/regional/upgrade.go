package regional

import (
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// tickUpgrade raises the group's format version once every member reads the latest.
// The reports matter only for availability: a replica stops at an unknown version.
func (r *Replica) tickUpgrade(now clock.Instant) {
	switch leader := r.leadership; {
	case r.state.Version() == lockstate.LatestVersion || r.member.Leader() == "":
	case leader == nil:
		r.member.SendVersionReport(lockstate.LatestVersion)
	case leader.version < lockstate.LatestVersion && leader.versionReports.IncludesAll(r.member.ListOtherNodes(), now) &&
		r.member.Propose(lockstate.EncodeUpgradeEntry(leader.version)):
		r.environment.Logger().Info("raising the group's format version", "version", lockstate.LatestVersion)
		leader.version = lockstate.LatestVersion
		leader.recordProposal(0, now)
	}
}

func (r *Replica) receiveVersionReport(from string, report *peerpb.VersionReport) {
	if r.leadership != nil && report.GetLatestVersion() >= lockstate.LatestVersion {
		r.leadership.versionReports.RecordReport(from, r.environment.Now())
	}
}
