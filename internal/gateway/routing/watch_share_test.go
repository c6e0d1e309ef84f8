package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestLeadersLimitEndsOnlyTheWatchesOfTheReader(t *testing.T) {
	f := newFixture(t)
	limited, other := f.connect(), f.connect()
	other.connection.options.Identity++
	limited.send(newWatch("lock"))
	limitedReads := f.takeBatches()
	other.send(newWatch("lock"))
	f.respondToBatches(limitedReads, &meridianv1.Response{Status: meridianv1.Status_STATUS_FAILED_PRECONDITION, Message: "its share"})
	limited.requireResponse(meridianv1.Status_STATUS_FAILED_PRECONDITION, "its share")
	f.answerBatches(f.takeBatches(), newState(1, 0))
	require.Equal(t, []int64{1}, other.takeRevisions())
}
