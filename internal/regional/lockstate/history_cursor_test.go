package lockstate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func (f *historyFixture) followHistory(cursor string) *meridianv1.Response {
	request := buildHistoryRead()
	request.List.History, request.List.PageToken, f.response = &meridianv1.HistoryQuery{Follow: true}, cursor, nil
	for f.read(request); f.response == nil; {
		f.archiveGrants(f.context.Index)
	}
	return f.response
}

// Both histories lack HistorySettings.id, like those that release 0.7.0 has enabled.
func TestEarlierHistoryRejectsAnotherClustersCursor(t *testing.T) {
	other, f := newHistoryFixture(t, newFixture(t)), newHistoryFixture(t, newFixture(t))
	for i, cluster := range []*historyFixture{other, f} {
		cluster.enableHistory()
		cluster.acquire(1, "a")
		cluster.state.view.LogId = uint64(i + 1)
	}
	cursor := other.followHistory("").Page.NextPageToken
	require.Equal(t, statusOK, other.followHistory(cursor).Status)
	response := f.followHistory(cursor)
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, response.Status)
	require.Contains(t, response.Message, "from another cluster")
}

// A cursor of release 0.7.0 has the same bytes in every cluster that has enabled the history at its index.
func TestEarlierCursorIsRejectedByAnotherCluster(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	cursor := grantlog.Cursor{Revision: f.acquire(1, "skipped").Token}
	f.acquire(1, "listed")
	response := f.followHistory(cursor.Encode(grantlog.NewHistoryID(testNamespace, newHistorySettings())))
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, response.Status)

	_, replacement, _ := strings.Cut(response.Message, "continue with the cursor ")
	records := f.followHistory(replacement).Page.GetHistory()
	require.Len(t, records, 1)
	require.Equal(t, "listed", records[0].Name)
}

func TestRunningFollowerOutlastsAnUpgrade(t *testing.T) {
	const firstFloor, secondFloor = 1 << 40, 1 << 41
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	changeView := func(version uint32, floor int64) {
		view := f.state.view.CloneVT()
		view.Index, view.Version = view.Index+1, version
		view.Namespaces[0].TokenFloor, view.Namespaces[0].TokenLimit = floor, floor+1<<30
		f.apply(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: view}})
	}
	followFrom := func(revision int64) meridianv1.Status {
		return f.followHistory(grantlog.Cursor{Revision: revision}.Encode(grantlog.NewHistoryID(testNamespace, newHistorySettings()))).Status
	}
	changeView(unnamedCursorGlobalVersion, firstFloor)
	token := f.acquire(1, "a").Token
	require.Equal(t, statusOK, followFrom(token))

	changeView(unnamedCursorGlobalVersion+1, secondFloor)
	require.Equal(t, statusOK, followFrom(token))
	for _, foreignRevision := range []int64{firstFloor / 2, (firstFloor + secondFloor) / 2} {
		require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, followFrom(foreignRevision))
	}
	f.state.grants.lastUpgradingAt -= unnamedCursorGracePeriod.Microseconds()
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, followFrom(token))
}
