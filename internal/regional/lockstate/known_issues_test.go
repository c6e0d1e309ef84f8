package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestAnsweredProbeGivesNoOtherLockToADeadWaiter(t *testing.T) {
	const waiterSessionID, maxSilence = 1, 2 * staleTimeout
	f := newFixture(t)
	f.acquire(holderSessionID, "a")
	expiring, waiter := buildAcquire(holderSessionID+1, false, "b"), buildAcquire(waiterSessionID, true, "b")
	expiring.Attach, waiter.AcquireId = &meridianv1.Attach{TtlMs: uint32(expiringHolderTTL.Milliseconds())}, 1<<20
	f.write(expiring)
	f.write(buildAcquire(waiterSessionID, true, "a"))
	f.write(waiter.CloneVT())
	for f.resyncCount == 0 {
		f.measureTicks(testTick)
	}
	require.Equal(t, statusQueued, f.write(waiter).Status)
	f.measureTicks(maxSilence + 5*testTick)
	f.releaseHolder("a")
	failure := knownissuetest.Check(!f.getLock("a").Held, "the lock is granted after a silence of over %s", maxSilence)
	knownissuetest.ExpectFailure(t, failure, "granted after a silence")
}
