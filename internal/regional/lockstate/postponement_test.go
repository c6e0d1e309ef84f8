package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestAnsweredProbeGivesNoOtherLockToADeadWaiter(t *testing.T) {
	const waiterSessionID = 1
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
	f.measureTicks(500*time.Millisecond + 5*testTick)
	f.releaseHolder("a")
	require.False(t, f.getLock("a").Held)
}
