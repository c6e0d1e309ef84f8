package multiplexer

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func takeResponses(t *testing.T, stream *Stream) []*meridianv1.Response {
	var frame meridianv1.ResponseFrame
	items, _ := stream.TakeOutput(nil)
	require.NoError(t, frame.UnmarshalVT(items))
	return frame.Responses
}

func TestWatchesOfASlowClientSkipToTheLatestState(t *testing.T) {
	const watchCount, latestRevision, renewalID, endedID = 100, 2000, 500, 1
	m := newConnectedMultiplexer()
	stream := openStream(m, testProcess)
	sendState := func(id uint64, revision int64) {
		sendResponse(t, m, stream.id, &meridianv1.Response{Id: id, State: &meridianv1.LockState{Name: "book", Revision: revision}})
	}
	for revision := range int64(latestRevision) {
		for id := range uint64(watchCount) {
			sendState(id+1, revision+1)
		}
	}
	sendState(2, 5) // A new leader may be behind.
	sendResponse(t, m, stream.id, &meridianv1.Response{Id: endedID, Status: meridianv1.Status_STATUS_UNAVAILABLE})
	sendState(endedID, latestRevision+1)
	sendResponse(t, m, stream.id, &meridianv1.Response{Id: renewalID})
	require.NotEqual(t, clock.Never, stream.NextForwardTime(), "its renewals are still read")

	responses, revisions := takeResponses(t, stream), map[uint64]int64{}
	require.Less(t, len(responses), 20*watchCount)
	last := responses[len(responses)-3:]
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, last[0].Status)
	require.EqualValues(t, latestRevision+1, last[1].State.Revision)
	require.EqualValues(t, renewalID, last[2].Id, "an answer overtakes no state")
	for _, response := range responses[:len(responses)-3] {
		revisions[response.Id] = max(revisions[response.Id], response.State.Revision)
	}
	for id := range uint64(watchCount) {
		require.EqualValues(t, latestRevision, revisions[id+1])
	}
	require.Empty(t, takeResponses(t, stream))
	require.Zero(t, m.totalSize)
}
