package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
)

func TestHTTPRenewalIsRetriedAsSoonAsItsNamespaceHasMoved(t *testing.T) {
	f := newFixture(t)
	f.publishOwners(map[string]string{"moved": "west", "west": "west"})
	client := f.connect()
	sendRenewals := func() {
		moved, unmoved := newRenewal("moved"), newRenewal("west")
		moved.SingleUse, unmoved.SingleUse = true, true
		client.send(moved, unmoved, newRenewal("moved"))
	}
	sendRenewals()
	f.advanceClock(10 * actor.TickInterval)
	require.Len(t, f.takeBatches(), 1)
	sendRenewals()
	require.Empty(t, client.takeResponses())

	f.publishOwners(map[string]string{"moved": "east", "west": "west"})
	responses := client.takeResponses()
	require.ElementsMatch(t, []uint64{1, 4}, listIDs(responses))
	for _, response := range responses {
		require.Equal(t, meridianv1.Status_STATUS_RETRY, response.Status)
	}
}
