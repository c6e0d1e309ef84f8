package clusterstatus

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestNameOfAnElectionSetIsNeverShellSyntax(t *testing.T) {
	for name, expectedArgument := range map[string]string{
		"books":             "b/books",
		"a b; rm $(x) \"":   "'b/a b; rm $(x) \"'",
		"a'; rm x; '":       "b/SET",
		"a` or run `rm x":   "b/SET",
		"a\\":               "b/SET",
		"a\u00a0; rm \"x\"": "b/SET",
	} {
		cluster := newFakeCluster()
		cluster.getReplica("b1").Namespaces[0].ElectionSets = []*meridianv1.ElectionSetStatus{{Name: name, LeaderlessCount: 1}}
		report, err := BuildReport(t.Context(), cluster)
		require.NoError(t, err)
		require.Len(t, report.Warnings, 1)
		require.NotContains(t, report.Warnings[0].Message, "`")
		require.Equal(t, []string{"meridian election-set show " + expectedArgument, ""}, strings.Split(report.Warnings[0].Action, "`")[1:])
	}
}
