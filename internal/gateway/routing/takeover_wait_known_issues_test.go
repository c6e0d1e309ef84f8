package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// The owner still renews its lease, so no takeover follows.
func TestGatewayThatIsCutOffFromAFastOwnerRejectsCallsOnTime(t *testing.T) {
	f := newSecondaryFixture(t)
	client := f.connect()
	delete(f.leaders, "west-1")
	f.advanceClock(f.config.Timing.UnreachableTimeout + time.Second)
	client.send(newAcquire("west"))
	f.advanceClock(time.Second)
	responses := client.takeResponses()
	require.Len(t, responses, 1)
	failure := knownissuetest.Check(responses[0].Status == meridianv1.Status_STATUS_UNAVAILABLE, "the call got %s: %s", responses[0].Status, responses[0].Message)
	knownissuetest.ExpectFailure(t, failure, "STATUS_RETRY: .*awaits its takeover")
}
