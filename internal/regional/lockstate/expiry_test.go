package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestExpiryWaitsForDriftAndStopsRenewals(t *testing.T) {
	f := newFixture(t)
	incarnation := f.acquire(1, "a").Incarnation
	require.Empty(t, f.advanceClock(f.context.Drift.AddMargin(testTTL)-1))
	expiry := f.advanceClock(1)
	require.Len(t, expiry, 1)

	// The expiry is proposed but not yet applied.
	require.Equal(t, []uint64{0}, f.read(buildRenewal(1, incarnation)).Renewals)
	require.Equal(t, statusRetry, f.acquire(1, "b").Status)
	require.Zero(t, f.response.ValidityMs)

	f.apply(expiry...)
	require.Equal(t, statusOK, f.acquire(2, "a").Status, "the lock is free before it is reclaimed")
	f.reclaim(100)
	delayed := buildAcquire(1, false, "c")
	delayed.Incarnation = incarnation
	require.Equal(t, statusExpired, f.write(delayed).Status)
}

func TestMassExpiryHandsOnContendedLocksFirstAndSkipsEndedWaiters(t *testing.T) {
	f := newFixture(t)
	for i := range 1000 {
		f.acquire(1, fmt.Sprint("plain/", i))
	}
	f.acquire(2, "contended")
	f.acquire(3, "contended")
	f.advanceClock(testTTL)
	f.acquire(4, "contended")
	f.apply(f.advanceClock(3 * time.Second)...)
	f.answerProbe(4)

	f.reclaim(10)
	require.Len(t, f.events, 1)
	require.EqualValues(t, 4, f.events[0].SessionId)
	require.Greater(t, f.getTable().LockCount(), 990)
	for f.state.MayNeedReclaim() {
		f.reclaim(10)
	}
	require.Equal(t, 1, f.getTable().LockCount())
	require.Equal(t, 1, f.getTable().Sessions.GetCount())
}

func TestWaiterThatIgnoresAProbeIsSkipped(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.advanceClock(testTTL)
	f.acquire(2, "a")
	waiting := buildAcquire(3, true, "a")
	waiting.AcquireId = 1
	f.write(waiting.CloneVT())
	f.acquire(4, "unrelated")
	f.acquire(5, "unrelated")
	require.Empty(t, f.advanceClock(f.context.Drift.AddMargin(testTTL)-testTTL-probeLeadTime))
	require.Equal(t, 2, f.resyncCount)

	f.write(waiting.CloneVT())
	expiresAt, probeCount := f.context.Now.Add(probeLeadTime), 2
	if f.state.Version() >= CurrentRulesVersion {
		probeCount++
		require.Empty(t, f.advanceClock(400*time.Millisecond))
		require.Equal(t, probeCount, f.resyncCount, "session 3 is probed again")
		f.write(waiting)
	}
	f.apply(f.advanceClock(expiresAt.Sub(f.context.Now))...)
	f.reclaim(10)
	require.Len(t, f.events, 1)
	require.EqualValues(t, 3, f.getLock("a").SessionId)
	require.Equal(t, probeCount+1, f.resyncCount, "session 2 is told to queue again")
}

func TestExpiryHandsOnElectionsFirst(t *testing.T) {
	f := newFixture(t)
	for i := range uint64(100) {
		f.acquire(1+i/50, fmt.Sprint("contended/", i))
	}
	campaign := buildAcquire(2, true, "election")
	campaign.Value = []byte("leader")
	f.write(campaign)
	f.advanceClock(testTTL)
	for i := range 100 {
		f.acquire(3, fmt.Sprint("contended/", i))
	}
	f.acquire(3, "election")
	timeouts := f.advanceClock(3 * time.Second)
	f.answerProbe(3)
	f.apply(timeouts...)

	f.reclaim(1)
	require.EqualValues(t, 3, f.getLock("election").SessionId)
}

func TestDisconnectedWaiterIsSkipped(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	incarnation := f.acquire(2, "a").Incarnation
	f.connection = 2
	f.acquire(3, "a")
	f.connection = 1
	for _, sessionID := range []uint64{2, 3} {
		f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: sessionID})
	}
	f.releaseHolder("a")
	require.EqualValues(t, 3, f.getLock("a").SessionId, "session 3 uses another connection")
	require.Greater(t, f.read(buildRenewal(2, incarnation)).Renewals[0], uint64(1), "session 2 learns that it must queue again")
}

func TestForcedReleaseWaitsOutTheHolder(t *testing.T) {
	f := newFixture(t)
	grant := f.acquire(1, "a")
	require.Equal(t, grant.Token, f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "a"}).State.Token)
	require.Empty(t, f.advanceClock(testTTL))
	require.Equal(t, []uint64{0}, f.read(buildRenewal(1, grant.Incarnation)).Renewals)
	require.Equal(t, statusLocked, f.write(buildAcquire(2, false, "a")).Status)
	f.apply(f.advanceClock(3 * time.Second)...)
	require.False(t, f.getLock("a").Held)
}

func TestRepeatedElectionsExpireOnlyTheUnresponsiveSession(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "unresponsive")
	incarnation := f.acquire(2, "renewed").Incarnation
	follower := f.newFollower()
	for range 9 {
		f.startTerm(3, follower)
		f.shareRequest(buildRenewal(2, incarnation), f, follower)
		require.Equal(t, []uint64{1}, f.read(buildRenewal(2, incarnation)).Renewals)
		f.apply(f.advanceClock(3 * time.Second)...)
	}
	require.False(t, f.getLock("unresponsive").Held)
	require.True(t, f.getLock("renewed").Held)
}

// BenchmarkRegrant measures the reclaim of contended locks on a follower.
func BenchmarkRegrant(b *testing.B) {
	const lockCount = 100_000
	for b.Loop() {
		b.StopTimer()
		f := newFixture(b)
		for i := range uint64(lockCount) {
			f.acquire(1, fmt.Sprint("lock/", i))
			f.acquire(2+i%500, fmt.Sprint("lock/", i))
		}
		f.context.Output = nil
		b.StartTimer()
		f.getTable().EndSession(f.getTable().FindSession(1))
		f.reclaim(2 * lockCount)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*lockCount), "ns/lock")
}

func TestExpiryIsReportedOnlyOnceItIsApplied(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		f := newFixture(t)
		incarnation := f.acquire(1, "a").Incarnation
		expiry := f.advanceClock(2 * testTTL)
		require.Equal(t, statusRetry, f.acquire(1, "b").Status)
		renewal := buildRenewal(1, incarnation)
		renewal.SingleUse = true
		require.True(t, f.read(renewal).Stale)
		if isApplied {
			f.apply(expiry...)
		} else {
			f.state.StartLeading(f.context.Now)
		}
		require.Equal(t, isApplied, f.read(renewal).Renewals[0] == 0)
		require.False(t, f.response.Stale)
		require.Equal(t, !isApplied, f.getLock("a").Held)
	}
}

func TestAnswerThatPrecedesItsSuspensionKeepsTheWaiter(t *testing.T) {
	f, waiting := newFixture(t), buildAcquire(3, true, "a")
	f.acquire(1, "a")
	f.acquire(2, "a")
	waiting.AcquireId = 1
	f.write(waiting.CloneVT())
	f.advanceClock(time.Second)
	f.releaseHolder("a")
	timeouts := f.advanceClock(protocol.ProbeTimeout)
	require.Len(t, timeouts[0].GetSuspend().GetAcquisitions(), 2)
	require.Equal(t, statusQueued, f.write(waiting).Status)
	f.apply(timeouts...)
	require.EqualValues(t, 3, f.getLock("a").SessionId)
}

func TestAttachFromAnotherGlobalLogIsRepeated(t *testing.T) {
	f, request := newFixture(t), buildAcquire(1, false, "a")
	request.Attach = &meridianv1.Attach{TtlMs: 1000, DirectoryIndex: 100, DirectoryLogId: f.state.view.LogId + 1}
	response := f.write(request.CloneVT())
	require.Equal(t, statusRetry, response.Status)
	request.Attach.DirectoryIndex, request.Attach.DirectoryLogId = response.DirectoryIndex, response.DirectoryLogId
	require.Equal(t, statusOK, f.write(request).Status)
}
