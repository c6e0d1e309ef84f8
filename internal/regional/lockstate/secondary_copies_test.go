package lockstate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestActivationKeepsRemoteGrantsAndQueues(t *testing.T) {
	f := newCopyFixture(t)
	remote := f.complete(fromRemote, buildAcquire(1, false, "remote"))
	f.complete(fromLocal, buildAcquire(2, false, "local"))
	f.complete(fromLocal, buildAcquire(3, true, "local"))
	first, second := buildAcquire(5, true, "local"), buildAcquire(4, true, "local")
	f.complete(fromRemote, first)
	f.complete(fromRemote, second)
	shownCount := f.complete(fromRemote, buildRenewal(1, remote.Incarnation)).Renewals[0]

	owner := f.takeOver()
	require.Equal(t, 3, owner.getTable().Sessions.GetCount(), "the local sessions are gone")
	require.Equal(t, remote.Token, owner.getLock("remote").Token)
	require.False(t, owner.getLock("local").Held, "a waiter may have been lost with the owner")
	require.Positive(t, owner.resyncCount)
	require.Equal(t, statusQueued, owner.write(repeatAcquire(second)).Status)
	require.Greater(t, owner.write(repeatAcquire(first)).Token, int64(activatedTokenFloor))

	owner.apply(owner.advanceClock(overrunMilliseconds * time.Millisecond)...)
	require.Greater(t, owner.read(buildRenewal(1, remote.Incarnation)).Renewals[0], shownCount+1<<31)
}

func repeatAcquire(original *meridianv1.Request) *meridianv1.Request {
	repeated := original.CloneVT()
	repeated.Id, repeated.AcquireId = 0, original.Id
	return repeated
}

func TestSessionOfTheSecondarysRegionBecomesLocal(t *testing.T) {
	f := newCopyFixture(t)
	f.gatewayRegion = protocol.GetRegionID("near")
	held := f.complete(fromRemote, buildAcquire(1, false, "a"))
	owner := f.takeOver()
	owner.getTable().Namespace.LeaseOverrunMs = overrunMilliseconds
	require.Empty(t, owner.advanceClock(overrunMilliseconds*time.Millisecond), "it keeps the deadline that it got as a remote session")
	require.EqualValues(t, fastLeaseMilliseconds, owner.read(buildRenewal(1, held.Incarnation)).ValidityMs)
}

func TestActivatedHolderExpiresAfterTheResidualValidityUnlessItRenews(t *testing.T) {
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(1, false, "silent"))
	renewing := f.complete(fromRemote, buildAcquire(2, false, "renewing"))
	owner := f.takeOver()
	owner.read(buildRenewal(2, renewing.Incarnation))
	require.Empty(t, owner.advanceClock(owner.context.Drift.AddMargin(overrunMilliseconds*time.Millisecond)))
	owner.apply(owner.advanceClock(time.Second)...)
	owner.reclaim(10)
	require.False(t, owner.getLock("silent").Held)
	require.True(t, owner.getLock("renewing").Held)
}

// A follower drops the renewals of a table that it lacks, and a restarted one has lost its records.
func TestRenewalSurvivesAFollowerThatActivatesTheCopyLater(t *testing.T) {
	f := newCopyFixture(t)
	held := f.complete(fromRemote, buildAcquire(1, false, "a"))
	successor, follower := f.secondary.newFollower(), f.secondary.newFollower()
	leader := f.takeOver()
	leader.shareRequest(buildRenewal(1, held.Incarnation), leader, follower)
	follower.catchUpWith(leader)
	successor.catchUpWith(leader)
	successor.startTerm(3, follower)
	successor.requireSessionAge(0)
}

func TestActivationKeepsRemoteMinimumHoldsAndOutlastsLocalOnes(t *testing.T) {
	const hold = 8 * time.Second
	buildJob := func(sessionID uint64, name string) *meridianv1.Request {
		request := buildAcquire(sessionID, true, name)
		request.MinHoldMs = clock.ToMilliseconds(hold)
		return request
	}
	f := newCopyFixture(t)
	f.advanceClock(time.Hour)
	f.complete(fromRemote, buildRelease(1, f.complete(fromRemote, buildJob(1, "remote")).Token, "remote"))
	f.complete(fromLocal, buildJob(2, "local"))
	waiter := buildJob(3, "local")
	f.complete(fromRemote, waiter)

	f.secondary.advanceClock(hold / 2)
	owner := f.takeOver()
	remainder := clock.FromMilliseconds(owner.getLock("remote").RetainedMs)
	require.True(t, remainder >= hold/2 && remainder < hold, remainder)
	require.Equal(t, statusLocked, owner.write(buildAcquire(4, false, "remote")).Status)
	require.Equal(t, statusQueued, owner.write(repeatAcquire(waiter)).Status)
	owner.advanceClock(owner.context.Drift.AddMargin(hold) + time.Second)
	require.Equal(t, statusOK, owner.write(buildAcquire(4, false, "remote")).Status)
	require.Equal(t, statusOK, owner.write(repeatAcquire(waiter)).Status)
}

func TestActivationKeepsTheTombstoneOfASessionThatNoChunkHad(t *testing.T) {
	f := newCopyFixture(t)
	acquire := buildAcquire(1, false, "a")
	f.send(fromRemote, acquire)
	f.send(fromRemote, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 1})
	f.reclaim(10)
	f.synchronize()
	require.Equal(t, statusExpired, f.takeOver().write(acquire).Status)
}

func TestTakeoverActivatesOnlyTheCopyThatItNames(t *testing.T) {
	f := newCopyFixture(t)
	f.namespace.Secondary.Id++
	require.Nil(t, f.takeOver().getTable())
}

func TestChunkOfAnEndedCopyHasNoEffect(t *testing.T) {
	f := newCopyFixture(t)
	f.assignSecondary()
	f.advanceCopies()
	f.finishBackgroundWork()
	f.advanceCopies()
	delayed := takeAll(&f.chunks)
	f.assignSecondary()
	f.deliverChunk(delayed[0])
	require.Empty(t, f.secondary.state.copies)
}

// addRemoteLocks returns after the owner has granted them, without sending any chunk. It uses one entry, whose changes no replica can divide.
func (f *copyFixture) addRemoteLocks(prefix string, count int) {
	f.isRemote = fromRemote
	f.writeAll(count, func(i int) *meridianv1.Request {
		return buildAcquire(1, false, fmt.Sprint(prefix, strings.Repeat("x", 200), i))
	})
}

func TestLargeChangeReplacesTheCopyOnlyWithItsLastPiece(t *testing.T) {
	const lockCount = 6000
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(1, false, "a"))
	f.addRemoteLocks("large", lockCount)
	f.advanceCopies()
	f.finishBackgroundWork()
	f.advanceCopies()
	pieces := takeAll(&f.chunks)
	require.Greater(t, len(pieces), 10)
	for _, i := range []int{0, 1, 1, 3, 0, 2} {
		f.deliverChunk(pieces[i])
	}
	f.secondary.state = f.secondary.restoreSnapshot()
	held := f.secondary.state.copies[testNamespace]
	require.EqualValues(t, 3, held.pending.pieceCount)
	require.Equal(t, 1, held.complete.records.Locks.GetCount())

	// Each acknowledged piece is progress.
	f.context.Now = f.context.Now.Add(2 * time.Second)
	require.Len(t, f.state.ListStalledCopies(f.context.Now.Add(-time.Second)), 1)
	for _, reply := range takeAll(&f.replies) {
		f.state.ReceiveCopyReply(f.context, f, reply)
	}
	require.Empty(t, f.state.ListStalledCopies(f.context.Now.Add(-time.Second)))

	// The next leader's pieces are in another order, and those of the previous one are still in transit.
	delayed := takeAll(&f.chunks)
	f.replaceLeader(f.restoreSnapshot())
	f.exchangeMessages()
	f.chunks = append(delayed, f.chunks...)
	f.synchronize()
	require.Equal(t, f.getTable().Size, f.secondary.state.capacity.Size)
	require.Equal(t, 1+lockCount, f.takeOver().getTable().LockCount())
}

func TestSecondaryReportsItsCopyUntilTheDirectoryHasIt(t *testing.T) {
	f := newCopyFixture(t)
	require.Equal(t, peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_COMPLETE, f.secondary.restoreSnapshot().ListCopyReports()[0].Kind)
	f.namespace.Secondary.IsComplete = true
	f.secondary.apply(f.buildView("secondary", f.namespace))
	require.Empty(t, f.secondary.state.ListCopyReports())
}

func TestFullSecondaryKeepsItsCopyAndAcknowledgesNothing(t *testing.T) {
	f := newCopyFixture(t)
	f.complete(fromRemote, buildAcquire(1, false, "a"))
	f.secondary.state.capacity.MaxSize = f.secondary.state.capacity.Size
	id := f.send(fromRemote, buildAcquire(1, false, "b"))
	f.exchangeMessages()
	require.NotContains(t, f.outputs, id)
	require.Equal(t, peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_REFUSED, f.secondary.state.ListCopyReports()[0].Kind)
	require.Equal(t, 1, f.takeOver().getTable().LockCount())
}

func TestCorruptCopyIsNeverActivated(t *testing.T) {
	f := newCopyFixture(t)
	id := f.send(fromRemote, buildAcquire(1, false, "a"))
	f.advanceCopies()
	corrupt := f.chunks[0].CloneVT()
	corrupt.Data = corrupt.Data[:len(corrupt.Data)-1]
	f.deliverChunk(corrupt)
	f.secondary.state = f.secondary.restoreSnapshot()
	f.exchangeMessages()
	require.NotContains(t, f.outputs, id)
	require.Equal(t, peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_REFUSED, f.secondary.state.ListCopyReports()[0].Kind)
	require.Nil(t, f.takeOver().getTable())
}
