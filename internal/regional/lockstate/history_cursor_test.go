package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Both histories lack HistorySettings.id, like those that release 0.7.0 has enabled.
func TestEarlierHistoryRejectsAnotherClustersCursor(t *testing.T) {
	other, f := newHistoryFixture(t, newFixture(t)), newHistoryFixture(t, newFixture(t))
	followHistory := func(f *historyFixture, cursor string) *meridianv1.Response {
		request := buildHistoryRead()
		request.List.History, request.List.PageToken, f.response = &meridianv1.HistoryQuery{Follow: true}, cursor, nil
		for f.read(request); f.response == nil; {
			f.archiveGrants(f.context.Index)
		}
		return f.response
	}
	for i, cluster := range []*historyFixture{other, f} {
		cluster.enableHistory()
		cluster.acquire(1, "a")
		cluster.state.view.LogId = uint64(i + 1)
	}
	cursor := followHistory(other, "").Page.NextPageToken
	require.Equal(t, statusOK, followHistory(other, cursor).Status)
	response := followHistory(f, cursor)
	require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, response.Status)
	require.Contains(t, response.Message, "from another cluster")
}
