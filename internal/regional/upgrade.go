package regional

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/lockstate"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// maxVersionReportAge excludes a replica that has been downgraded since its report.
const maxVersionReportAge = time.Second

// tickUpgrade raises the group's format version once every member reads the latest.
// The reports matter only for availability: a replica stops at an unknown version.
func (r *Replica) tickUpgrade(now clock.Instant) {
	switch leader := r.leadership; {
	case r.state.Version() == lockstate.LatestVersion || r.member.Leader() == "":
	case leader == nil:
		r.environment.Send(&peerpb.Envelope{
			To: r.member.Leader(), ToRole: meridianv1.Role_ROLE_REPLICA,
			Body: &peerpb.Envelope_VersionReport{VersionReport: &peerpb.VersionReport{LatestVersion: lockstate.LatestVersion}},
		})
	case leader.version < lockstate.LatestVersion && r.areFollowersUpgraded(now) && r.member.Propose(lockstate.EncodeUpgradeEntry(leader.version)):
		r.environment.Logger().Info("raising the group's format version", "version", lockstate.LatestVersion)
		leader.version = lockstate.LatestVersion
		leader.unappliedEntryCount++
	}
}

func (r *Replica) receiveVersionReport(from string, report *peerpb.VersionReport) {
	if r.leadership != nil && report.GetLatestVersion() >= lockstate.LatestVersion {
		r.leadership.versionReportDeadlines[from] = r.environment.Now().Add(maxVersionReportAge)
	}
}

func (r *Replica) areFollowersUpgraded(now clock.Instant) bool {
	for _, node := range r.member.Membership().Nodes {
		if node != r.environment.Node().Name && r.leadership.versionReportDeadlines[node] <= now {
			return false
		}
	}
	return true
}
