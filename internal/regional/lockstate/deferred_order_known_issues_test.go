package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestWaiterWithAHoldKeepsItsTurnAfterATakeover(t *testing.T) {
	f := newFixture(t)
	f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 2})
	first := buildAcquire(1, true, "a")
	first.MinHoldMs = 3000
	require.Equal(t, statusQueued, f.write(first).Status)
	status := f.acquire(2, "a").Status
	knownissuetest.ExpectFailure(t, knownissuetest.Check(status == statusQueued, "the later acquisition got %s", status), "got STATUS_OK")
}
