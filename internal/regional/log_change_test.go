package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

func newRecoveringDirectory(serving *meridianv1.Directory, groups ...*meridianv1.RecoveryGroup) *meridianv1.Directory {
	return &meridianv1.Directory{
		Version: directory.LatestVersion, LogId: 2, Index: 2, Groups: []*meridianv1.Group{{Name: "east"}, {Name: "west"}}, Voters: serving.Voters,
		Recovery: &meridianv1.Recovery{Id: 2, Groups: groups},
	}
}

func TestGroupContradictsALogThatHasItsReportFromBeforeItLeft(t *testing.T) {
	n, serving := startViewTestNode(t)
	n.confirmed = newRecoveringDirectory(serving, &meridianv1.RecoveryGroup{Name: "east", Reported: true})
	n.pushDirectory(n.confirmed)
	require.Equal(t, directory.GetPosition(serving), directory.GetPosition(n.replica.state.View()))
	require.Equal(t, directory.GetPosition(n.confirmed), directory.GetPosition(n.lastReport.GetContradicted()))
}

func TestGroupRegistersOnlyAfterTheLastReport(t *testing.T) {
	n, serving := startViewTestNode(t)
	n.confirmed = newRecoveringDirectory(serving, &meridianv1.RecoveryGroup{Name: "east"}, &meridianv1.RecoveryGroup{Name: "west"})
	n.pushDirectory(n.confirmed)
	require.EqualValues(t, 2, n.replica.state.View().LogId)
	require.Zero(t, n.registrationCount)

	complete := newRecoveringDirectory(serving, &meridianv1.RecoveryGroup{Name: "east", Reported: true}, &meridianv1.RecoveryGroup{Name: "west", Reported: true})
	complete.Index++
	n.pushDirectory(complete)
	require.Positive(t, n.registrationCount)
}
