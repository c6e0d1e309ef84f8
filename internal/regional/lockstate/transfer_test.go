package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

var testMoveStep = &statepb.MoveStep{Namespace: testNamespace, MoveId: 5}

func (f *fixture) freezeForMove(destinationGroup string) {
	f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 5, DestinationGroup: destinationGroup}})
	f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: testMoveStep}})
}

// transferTable releases the ownership of the frozen table, and returns its next owner.
func (f *fixture) transferTable() *fixture {
	f.apply(&statepb.Command{Kind: &statepb.Command_OwnershipRelease{OwnershipRelease: testMoveStep}})
	destination := newFixture(f.t)
	destination.setVersion(f.state.version)
	destination.context.Now, destination.lastRequestID = f.context.Now, f.lastRequestID
	chunk := &peerpb.ImportChunk{Namespace: testNamespace, MoveId: 5, Data: encodeChanges(f.t, f.getTable().Capture(), &lockstore.TableCapture{}), Final: true}
	destination.apply(&statepb.Command{Kind: &statepb.Command_ImportChunk{ImportChunk: chunk}})
	destination.applyView(6, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 5, Imported: true})
	return destination
}

// holdWithTTL returns a function that renews the new session.
func (f *fixture) holdWithTTL(ttl time.Duration) (renew func() *meridianv1.Response) {
	request := buildAcquire(1, false, "lock")
	request.Attach = &meridianv1.Attach{TtlMs: clock.ToMilliseconds(ttl)}
	incarnation := f.write(request).Incarnation
	return func() *meridianv1.Response { return f.read(buildRenewal(1, incarnation)) }
}

func TestFrozenTableRenewsUnlessItIsBeingDeleted(t *testing.T) {
	for destinationGroup, expectedStatus := range map[string]meridianv1.Status{"remote": statusOK, "": statusRetry} {
		f := newFixture(t)
		renew := f.holdWithTTL(testTTL)
		f.freezeForMove(destinationGroup)
		f.advanceClock(2 * testTTL)
		require.Equal(t, expectedStatus, renew().Status)
		f.setLease(0)
		require.Equal(t, statusRetry, renew().Status)
	}
}

func TestNextOwnerOutlastsRenewalsAfterTheOwnershipRelease(t *testing.T) {
	for _, test := range []struct {
		ttl, duration, expectedDuration time.Duration
	}{
		{time.Second, 15 * time.Second, minTransferTTL},
		{time.Second, 2 * time.Second, 2 * time.Second},
		{testTTL, 15 * time.Second, testTTL},
	} {
		source := newFixture(t)
		renew := source.holdWithTTL(test.ttl)
		source.freezeForMove("remote")
		source.state.view.Version, source.state.view.DurationMs = directory.LatestVersion, clock.ToMilliseconds(test.duration)
		destination := source.transferTable()

		source.advanceClock(test.expectedDuration - 100*time.Millisecond)
		response := renew()
		require.NotZero(t, response.Renewals, "%+v", test)
		require.LessOrEqual(t, response.ValidityMs, uint32(100))
		source.advanceClock(100 * time.Millisecond)
		require.Equal(t, statusRetry, renew().Status, "%+v", test)

		restored, err := Restore(encodeSnapshot(t, destination.state), destination.context.Now)
		require.NoError(t, err)
		transferredAt, drift := destination.context.Now, destination.context.Drift
		for _, state := range []*State{destination.state, restored} {
			destination.state, destination.context.Now = state, transferredAt
			require.Empty(t, destination.advanceClock(drift.AddMargin(test.expectedDuration)-1), "%+v", test)
			destination.context.Now = transferredAt
			require.NotEmpty(t, destination.advanceClock(drift.AddMargin(max(test.ttl, minTransferTTL))), "%+v", test)
		}
	}
}

func TestLongFreezeIsReportedAsUnavailable(t *testing.T) {
	f := newFixture(t)
	getStatus := func() meridianv1.Status {
		return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: "lock"}).Status
	}
	f.freezeForMove("remote")
	require.Equal(t, statusRetry, getStatus())
	f.advanceClock(maxRetryDuration + 1)
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, getStatus())

	f.applyView(7, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, Move: &meridianv1.Move{Id: 7, DestinationGroup: "remote"}})
	f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: &statepb.MoveStep{Namespace: testNamespace, MoveId: 7}}})
	require.Equal(t, statusRetry, getStatus())
}

func TestMissingTableIsReportedAsUnavailable(t *testing.T) {
	f := newFixture(t)
	getStatus := func() meridianv1.Status {
		return f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: "lock"}).Status
	}
	for _, index := range []uint64{2, 4} { // Each absence has its own period.
		f.applyView(index, &meridianv1.Namespace{Group: "local", Epoch: index, TableId: index})
		f.applyView(index+1, &meridianv1.Namespace{Group: "remote", Epoch: index + 1, TableId: index + 1})
		for _, expectedStatus := range []meridianv1.Status{statusRetry, statusRetry, meridianv1.Status_STATUS_UNAVAILABLE} {
			require.Equal(t, expectedStatus, getStatus())
			f.advanceClock(maxRetryDuration/2 + 1)
		}
	}
	f.advanceClock(maxRetryDuration)
	require.Equal(t, statusRetry, getStatus())
}

func TestWaiterGetsAFullProbeTimeoutAfterAnUnfreezeOrAnElection(t *testing.T) {
	for _, isUnfrozen := range []bool{true, false} {
		f := newTentativeGrant(t, 2)
		f.getTable().scheduleCheck(f.getTable().FindSession(2), 0)
		require.Empty(t, f.advanceClock(0))
		if f.context.Now = f.context.Now.Add(2 * time.Second); isUnfrozen {
			f.freezeForMove("remote")
			f.apply(&statepb.Command{Kind: &statepb.Command_Unfreeze{Unfreeze: testMoveStep}})
		} else {
			f.state.StartLeading(f.context.Now)
		}
		require.Empty(t, f.advanceClock(0))
		require.NotEmpty(t, f.advanceClock(protocol.ProbeTimeout))
	}
}

func TestForcedReleaseIsAcknowledgedOnlyOnceThePreviousOwnerCannotOutlastIt(t *testing.T) {
	source := newFixture(t)
	source.holdWithTTL(time.Second)
	token := source.getLock("lock").Token
	source.freezeForMove("remote")
	destination := source.transferTable()
	drift := destination.context.Drift
	for _, expectedDelay := range []time.Duration{drift.AddMargin(minTransferTTL) - drift.SubtractMargin(time.Second) + time.Millisecond, 0} {
		response := destination.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "lock", Token: token})
		require.Equal(t, statusOK, response.Status)
		require.Equal(t, clock.ToMilliseconds(expectedDelay), response.RetryAfterMs)
		destination.advanceClock(minTransferTTL)
	}
}

func TestPreviousOwnerReportsNoSessionOfTheNextAsExpired(t *testing.T) {
	source := newFixture(t)
	renew := source.holdWithTTL(testTTL)
	source.freezeForMove("remote")
	incarnation := source.transferTable().acquire(2, "other").Incarnation
	require.Equal(t, statusRetry, source.read(buildRenewal(2, incarnation)).Status)
	require.Equal(t, statusOK, renew().Status)
}

func TestPreviousOwnerRenewsNoHTTPSession(t *testing.T) {
	source := newFixture(t)
	renewal := buildRenewal(1, source.acquire(1, "lock").Incarnation)
	renewal.SingleUse = true
	source.freezeForMove("remote")
	require.Equal(t, statusOK, source.read(renewal).Status)
	source.transferTable()
	require.Equal(t, statusRetry, source.read(renewal).Status)
	renewal.SingleUse = false
	require.Equal(t, statusOK, source.read(renewal).Status)
}

func TestSessionWithAHandleIsRenewedByThePreviousOwnerOrClosedByTheNext(t *testing.T) {
	source := newFixture(t)
	open := func(f *fixture, sessionID uint64, ttl time.Duration) (renewal, closing *meridianv1.Request) {
		incarnation := f.write(&meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: sessionID,
			Attach: &meridianv1.Attach{TtlMs: clock.ToMilliseconds(ttl)},
		}).Incarnation
		renewal = buildRenewal(sessionID, incarnation)
		renewal.SingleUse = true
		return renewal, &meridianv1.Request{
			Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: sessionID, Incarnation: incarnation,
		}
	}
	shortRenewal, shortClosing := open(source, 1, time.Second)
	longRenewal, longClosing := open(source, 2, testTTL)
	source.freezeForMove("remote")
	destination := source.transferTable().newLeader()
	require.Equal(t, statusRetry, source.read(longRenewal).Status)
	require.Equal(t, statusOK, destination.write(longClosing).Status)
	_, newClosing := open(destination, 3, time.Second)
	require.Equal(t, statusOK, destination.write(newClosing).Status)

	for _, f := range []*fixture{source, destination} {
		f.context.Now = f.context.Now.Add(minTransferTTL - 10*time.Millisecond)
	}
	require.Equal(t, statusOK, source.read(shortRenewal).Status)
	require.Equal(t, statusRetry, destination.write(shortClosing.CloneVT()).Status)
	source.context.Now = source.context.Now.Add(10 * time.Millisecond)
	require.Equal(t, statusRetry, source.read(shortRenewal).Status)
	destination.context.Now = destination.context.Now.Add(minTransferTTL / 4)
	require.Equal(t, statusOK, destination.write(shortClosing).Status)
}
