package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoriesOfTwoLogsWithEqualIndexesDiffer(t *testing.T) {
	for _, version := range []uint32{historyIDVersion - 1, historyIDVersion} {
		var indexes, ids []uint64
		for branchID := range uint64(2) {
			f := newFixture(t)
			f.state.Version, f.state.BranchId = version, 7+branchID
			f.requireAdminSuccess(`set_history {name: "a" history {retention_ms: 60000}}`)
			enabled := f.findNamespace("a").History
			indexes, ids = append(indexes, enabled.StartIndex), append(ids, enabled.Id)

			f.state.BranchId = 99
			f.requireAdminSuccess(`set_history {name: "a" history {retention_ms: 90000}}`)
			require.Equal(t, enabled.Id, f.findNamespace("a").History.Id)
			require.Equal(t, enabled.Id, restoreHistorySettings(enabled).Id)
		}
		require.Equal(t, indexes[0], indexes[1])
		require.Equal(t, version >= historyIDVersion, ids[0] != ids[1])
	}
}
