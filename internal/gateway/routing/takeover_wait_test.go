package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// newSecondaryFixture has the fast namespace west, with a complete copy in the group east.
func newSecondaryFixture(t *testing.T) *fixture {
	f := newFixture(t)
	published := f.buildDirectory(map[string]string{"west": "west"})
	published.Version, published.DurationMs = directory.FastValidityVersion, 15_000
	published.Namespaces[0].Policy = meridianv1.Policy_POLICY_FAST
	published.Namespaces[0].Secondary = &meridianv1.Secondary{Group: "east", Id: 1, IsComplete: true}
	f.receive(&peerpb.Envelope{Body: &peerpb.Envelope_Directory{Directory: published}})
	return f
}

func TestCallsAwaitATakeoverOnlyWhileTheSecondaryIsReachable(t *testing.T) {
	f := newSecondaryFixture(t)
	client := f.connect()
	delete(f.leaders, "west-1")
	f.advanceClock(f.config.Timing.UnreachableTimeout + time.Second)
	client.send(newAcquire("west"))
	f.advanceClock(time.Second)
	client.requireResponse(meridianv1.Status_STATUS_RETRY, "awaits its takeover")

	f = newSecondaryFixture(t)
	client = f.connect()
	clear(f.leaders)
	f.advanceClock(f.config.Timing.UnreachableTimeout + time.Second)
	client.send(newAcquire("west"))
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable")
}

func TestUnansweredAdminOperationIsNotRetriedBeforeATakeover(t *testing.T) {
	f := newSecondaryFixture(t)
	client := f.connect()
	newMove := func() *meridianv1.Request {
		return &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_MOVE_ELECTION, Namespace: "west", Name: "set", Token: 1, ElectionMove: &meridianv1.ElectionMove{Election: "book"},
		}
	}
	delete(f.leaders, "west-1")
	client.send(newMove(), &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Namespace: "west", Name: "lock"})
	require.Len(t, f.decodeBatches(f.takeBatches()), 2)
	f.advanceClock(f.config.Timing.UnreachableTimeout + time.Second)
	responses := client.takeResponses()
	require.Equal(t, []uint64{1, 2}, listIDs(responses))
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, responses[0].Status)
	require.Equal(t, meridianv1.Status_STATUS_RETRY, responses[1].Status)

	client.send(newMove()) // The owner never gets this request.
	f.advanceClock(time.Second)
	client.requireResponse(meridianv1.Status_STATUS_RETRY, "awaits its takeover")
}
