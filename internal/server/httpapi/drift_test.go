package httpapi_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// An operator has raised max_clock_drift on the voter, and not on the replicas.
func TestOwnerWaitsForTheHighestClockDrift(t *testing.T) {
	t.Parallel()
	const ttl, drift = time.Second, clock.Drift(0.5)
	c := startCluster(t)
	edited := *c.config
	edited.Timing.MaxClockDrift = drift
	c.config = &edited
	c.stopNode(voterIndex)
	c.startNode(voterIndex)

	api := c.connect("worker", 0)
	// The first sessions can expire before the voter has sent the owner a message.
	polltest.WaitUntil(t, testTimeout, func() bool {
		successor := api.openSession("successor")
		session, sentAt := api.openSessionWithTTL("unrenewed", clock.ToMilliseconds(ttl)), time.Now()
		_, err := api.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: session, Lock: lockPath, AcquireId: 1})
		require.NoError(t, err)
		grant, err := api.startWait(t.Context(), successor, 1)()
		require.NoError(t, err)
		defer api.releaseLock(&meridianv1.ReleaseRequest{Session: successor, Lock: lockPath, Token: grant.Token})
		return time.Since(sentAt) >= drift.AddMargin(ttl)
	})
}
