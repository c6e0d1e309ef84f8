package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestPendingRequestsAreAnsweredAsSoonAsTheirNamespaceHasMoved(t *testing.T) {
	f := newFixture(t)
	f.publishOwners(map[string]string{"moved": "west", "west": "west"})
	client := f.connect()
	sendRequests := func() {
		moved, unmoved := newRenewal("moved"), newRenewal("west")
		moved.SingleUse, unmoved.SingleUse = true, true
		client.send(moved, unmoved, newRenewal("moved"), newAcquire("moved"), newAcquire("west"),
			&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: "moved", Name: "lock"},
			&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Namespace: "moved", Name: "lock", Token: 1})
	}
	sendRequests()
	f.advanceClock(10 * actor.TickInterval)
	sendRequests()
	f.takeBatches()
	require.Empty(t, client.takeResponses())

	f.publishOwners(map[string]string{"moved": "east", "west": "west"})
	responses := client.takeResponses()
	require.ElementsMatch(t, []uint64{1, 4, 6, 8, 11, 13}, listIDs(responses))
	for _, response := range responses {
		require.Equal(t, meridianv1.Status_STATUS_RETRY, response.Status)
		require.Equal(t, f.directoryIndex, response.DirectoryIndex)
	}
	f.advanceClock(actor.TickInterval)
	var resentIDs []uint64
	for _, batch := range f.takeBatches() {
		if batch.ToGroup == "east" {
			resentIDs = append(resentIDs, listIDs(f.decodeBatches([]*peerpb.Envelope{batch}))...)
		}
	}
	require.Equal(t, []uint64{3, 10}, resentIDs, "the native renewals go to the new owner")
}

func TestBacklogIsAnsweredAsSoonAsItsNamespaceHasMoved(t *testing.T) {
	const requestCount = 100_000
	f := newFixture(t)
	client := f.connect()
	for range 4 {
		client.send(newRemoteAcquires(requestCount)...)
	}
	require.True(t, f.router.findGroup("west").flow.HasBacklog(peerpb.BatchKind_BATCH_KIND_WRITE))
	f.publishOwners(map[string]string{"west": "east"})
	require.Len(t, client.takeResponses(), 4*requestCount)
}
