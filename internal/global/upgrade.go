package global

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/clock"
	"github.com/cinderholt/meridian/internal/delegation"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/replication"
)

// upgradeState records which voters and groups read directory.LatestVersion.
type upgradeState struct {
	voters, groups replication.VersionReports
	nextCheckAt    clock.Instant
}

// tickUpgrade raises the global log's format version once every voter and every
// group reads the latest. Those that are attested as destroyed do not count.
func (v *Voter) tickUpgrade() {
	now, state := v.environment.Now(), v.promises.State()
	if state == nil || state.Version == directory.LatestVersion || state.Restoring || v.member.Leader() == "" || now < v.upgrade.nextCheckAt {
		return
	}
	v.upgrade.nextCheckAt = now.Add(delegation.ReportInterval)
	if v.leader == nil {
		v.member.SendVersionReport(directory.LatestVersion)
		return
	}
	voters := slices.DeleteFunc(v.member.ListOtherNodes(), func(node string) bool { return directory.FindVoter(state.Directory, node).GetDestroyed() })
	if v.upgrade.voters.IncludesAll(voters, now) && v.upgrade.groups.IncludesAll(listSurvivingGroups(state.Directory), now) {
		v.environment.Logger().Info("raising the global log's format version", "version", state.Version+1)
		v.leader.proposeCommand(&delegation.Command{Action: &delegation.Command_Upgrade{Upgrade: state.Version + 1}})
	}
}

func (v *Voter) receiveVersionReport(envelope *peerpb.Envelope, report *peerpb.VersionReport) {
	switch node := v.environment.Config().FindNode(envelope.From); {
	case node == nil || report.GetLatestVersion() < directory.LatestVersion:
	case envelope.FromRole == meridianv1.Role_ROLE_VOTER:
		v.upgrade.voters.RecordReport(node.Name, v.environment.Now())
	case envelope.FromRole == meridianv1.Role_ROLE_REPLICA:
		v.upgrade.groups.RecordReport(node.Group, v.environment.Now())
	}
}

func listSurvivingGroups(current *meridianv1.Directory) (names []string) {
	for _, group := range current.Groups {
		if !group.Destroyed {
			names = append(names, group.Name)
		}
	}
	return names
}
