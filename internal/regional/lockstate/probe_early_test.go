package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// receiveRelease queues stale sessions 2 and 3 for lock "a", and shows its release to the leader.
func receiveRelease(t *testing.T) (*fixture, *meridianv1.Request) {
	f := newFixture(t)
	token := f.repeatAcquire(1).Token
	f.repeatAcquire(2)
	f.repeatAcquire(3)
	f.advanceClock(staleTimeout + scanInterval)
	getContext := func() *Context { return f.context }
	_, hasProbed := f.state.ProbeSuccessors(getContext, f.buildBatch(buildRelease(1, token+1, "a")))
	require.False(t, hasProbed)
	release := buildRelease(1, token, "a")
	answering, _ := f.state.ProbeSuccessors(getContext, f.buildBatch(release))
	require.NotZero(t, answering)
	require.Equal(t, 2, f.resyncCount)
	return f, release
}

func TestEarlyProbeIsNotRepeatedByItsGrant(t *testing.T) {
	f, release := receiveRelease(t)
	f.write(release)
	require.Equal(t, statusOK, f.repeatAcquire(2).Status)
	require.Equal(t, 3, f.resyncCount)
	require.Equal(t, [2]uint64{noAcquireID, 1}, [2]uint64{f.context.event.AcquireId, f.context.event.NotificationCount})
}

// Only a gap in the count tells the client of a grant that another command has made final.
func TestLostEarlyProbeLeavesItsNotificationUndelivered(t *testing.T) {
	f, release := receiveRelease(t)
	f.write(release)
	require.Equal(t, statusOK, f.acquire(2, "other").Status)
	require.EqualValues(t, 2, f.getLock("a").SessionId)
	require.Equal(t, 2, f.resyncCount)
}

func TestUnresponsiveWaitersTimeOutFromTheEarlyProbe(t *testing.T) {
	f, release := receiveRelease(t)
	f.advanceClock(probeTimeout / 2)
	f.write(release)
	f.apply(f.advanceClock(probeTimeout / 2)...)
	require.Equal(t, statusOK, f.write(buildAcquire(4, false, "a")).Status)
}
