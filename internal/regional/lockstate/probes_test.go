package lockstate

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const probeTestTick = 20 * time.Millisecond

func TestActiveSessionsWaitersAreVisitedOncePerReprobeInterval(t *testing.T) {
	const intervalCount = 4
	f := newFixture(t)
	f.acquire(1, "a")
	require.Equal(t, statusQueued, f.acquire(2, "a").Status)
	rules, visitCount := f.getTable().current, 0
	for range intervalCount * reprobeInterval / probeTestTick {
		f.answerProbe(1)
		f.answerProbe(2)
		rules.probes = nil // A visit creates the waiter's record again.
		require.Empty(t, f.advanceClock(probeTestTick))
		if rules.probes != nil {
			visitCount++
		}
	}
	require.InDelta(t, intervalCount, visitCount, 1)
}

func TestProbeTimesOutBetweenPeriodicVisits(t *testing.T) {
	for delay := time.Second; delay < 2*time.Second; delay += 5 * probeTestTick {
		f := newFixture(t)
		f.acquire(1, "a")
		f.acquire(2, "a")
		for range delay / probeTestTick {
			f.answerProbe(2)
			require.Empty(t, f.advanceClock(probeTestTick))
		}
		for range (staleTimeout + scanInterval) / probeTestTick {
			require.Empty(t, f.advanceClock(probeTestTick))
		}
		f.releaseHolder("a")
		require.Equal(t, 1, f.resyncCount, "the stale waiter must get an offer")
		require.Empty(t, f.advanceClock(protocol.ProbeTimeout-time.Millisecond))
		isSuspension := func(command *statepb.Command) bool { return command.GetSuspend() != nil }
		require.True(t, slices.ContainsFunc(f.advanceClock(time.Millisecond), isSuspension), "delay=%v", delay)
	}
}
