package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestClientLearnsOfTheRetransmissionOfAnElectionMove(t *testing.T) {
	f := newSecondaryFixture(t)
	client := f.connect()
	client.send(
		&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: "west", Name: "lock"},
		&meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Namespace: "west", Name: "set", Token: 1, ElectionMove: &meridianv1.ElectionMove{Election: "book"},
		},
	)
	require.Len(t, f.decodeBatches(f.takeBatches()), 2)
	require.Empty(t, client.takeResponses())
	f.declareLeader("west-1", 2, 0)
	require.Len(t, f.decodeBatches(f.takeBatches()), 2, "a new leader gets the batch again")
	responses := client.takeResponses()
	require.Equal(t, []uint64{2}, listIDs(responses))
	require.Equal(t, meridianv1.Status_STATUS_RETRY, responses[0].Status)
}
