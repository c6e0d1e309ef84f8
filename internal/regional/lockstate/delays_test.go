package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const (
	fromRemote = true
	fromLocal  = false
)

func buildGet(name string) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: name}
}

func TestOnlyRemoteSessionsOutlastTheFastLease(t *testing.T) {
	f := newCopyFixture(t)
	local, remote := f.complete(fromLocal, buildAcquire(1, false, "a")), f.complete(fromRemote, buildAcquire(2, false, "b"))
	require.EqualValues(t, fastLeaseMilliseconds, local.ValidityMs)
	require.EqualValues(t, fastLeaseMilliseconds+overrunMilliseconds, remote.ValidityMs)

	require.Equal(t, remote.ValidityMs, f.complete(fromLocal, buildRenewal(2, remote.Incarnation)).ValidityMs)
	require.Equal(t, local.ValidityMs, f.complete(fromRemote, buildRenewal(1, local.Incarnation)).ValidityMs)
	for _, ids := range [][]uint64{{1, 2}, {2, 1}} {
		incarnations := map[uint64]uint64{1: local.Incarnation, 2: remote.Incarnation}
		renewal := buildRenewal(ids[0], incarnations[ids[0]])
		renewal.SessionIds, renewal.Incarnations = ids, []uint64{incarnations[ids[0]], incarnations[ids[1]]}
		require.Equal(t, local.ValidityMs, f.complete(fromRemote, renewal).ValidityMs)
	}
	validation := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "b", Token: remote.Token}
	require.Equal(t, local.ValidityMs, f.complete(fromRemote, validation).ValidityMs)

	f.apply(f.advanceClock(5 * time.Second)...)
	require.False(t, f.complete(fromLocal, buildGet("a")).State.Held)
	require.True(t, f.complete(fromLocal, buildGet("b")).State.Held)
}

func TestMaxTTLGivesALocalSessionNoOverrun(t *testing.T) {
	f := newCopyFixture(t)
	f.namespace.MaxTtlMs = 12_000
	f.apply(f.buildView("owner", f.namespace))
	require.EqualValues(t, fastLeaseMilliseconds, f.complete(fromLocal, buildAcquire(1, false, "a")).ValidityMs)
}

func TestSessionOfAnUnknownRegionIsLocal(t *testing.T) {
	f := newCopyFixture(t)
	f.gatewayRegion = 0
	id := f.send(fromRemote, buildAcquire(1, false, "a"))
	require.EqualValues(t, fastLeaseMilliseconds, f.outputs[id].GetValidityMs())
}

func TestLocalTrafficDoesNotWaitForTheSecondary(t *testing.T) {
	f := newCopyFixture(t)
	remote := f.complete(fromRemote, buildAcquire(3, false, "remote"))
	held := f.complete(fromLocal, buildAcquire(1, true, "hot"))
	f.complete(fromLocal, buildAcquire(2, true, "hot"))
	delayedID := f.send(fromRemote, buildAcquire(3, true, "hot"))
	changedIndex := f.getTable().tracker.changedIndex

	for _, request := range []*meridianv1.Request{
		buildRelease(1, held.Token, "hot"), buildAcquire(1, true, "hot"), buildGet("hot"), buildGet("remote"),
		buildAcquire(1, true, "remote"), buildAcquire(1, false, "other"), buildRenewal(3, remote.Incarnation),
	} {
		id := f.send(fromLocal, request)
		require.Contains(t, f.outputs, id, request)
		require.True(t, f.completedBatches[id])
	}
	require.Len(t, f.events, 1)
	require.Equal(t, changedIndex, f.getTable().tracker.changedIndex, "local traffic is not copied")
	require.NotContains(t, f.outputs, delayedID)
	require.False(t, f.completedBatches[delayedID])
}

func TestGrantOfSeveralLocksWaitsForEach(t *testing.T) {
	f := newCopyFixture(t)
	held := f.complete(fromRemote, buildAcquire(1, false, "b"))
	f.complete(fromLocal, buildAcquire(2, true, "a", "b"))
	f.send(fromRemote, buildRelease(1, held.Token, "b"))
	require.Empty(t, f.events)
	f.synchronize()
	require.Len(t, f.events, 1)
}

func TestFateOfADelayedResponse(t *testing.T) {
	for name, test := range map[string]struct {
		action         func(*copyFixture)
		expectedStatus meridianv1.Status
	}{
		"acknowledged": {(*copyFixture).synchronize, statusOK},
		"replaced":     {(*copyFixture).assignSecondary, statusOK},
		"without a secondary": {func(f *copyFixture) {
			f.namespace.Secondary = nil
			f.apply(f.buildView("owner", f.namespace))
		}, statusOK},
		"taken over": {func(f *copyFixture) { f.apply(f.buildTakeover("owner")) }, statusRetry},
		"overdue":    {func(f *copyFixture) { f.context.Now = f.context.Now.Add(2 * maxDelay) }, meridianv1.Status_STATUS_UNAVAILABLE},
		"without a lease": {func(f *copyFixture) {
			f.setFastLease(0)
			f.synchronize()
			f.context.Now = f.context.Now.Add(2 * maxDelay)
		}, meridianv1.Status_STATUS_UNAVAILABLE},
		"acknowledged under an earlier ID": {func(f *copyFixture) {
			f.state.ReceiveCopyReply(f.context, f, &peerpb.CopyReply{Namespace: testNamespace, SecondaryId: 1, Index: f.context.Index})
			f.context.Now = f.context.Now.Add(2 * maxDelay)
		}, meridianv1.Status_STATUS_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCopyFixture(t)
			f.assignSecondary()
			id := f.send(fromRemote, buildAcquire(1, false, "a"))
			f.advanceCopies()
			require.NotContains(t, f.outputs, id)
			test.action(f)
			f.advanceCopies()
			require.Equal(t, test.expectedStatus, f.outputs[id].Status)
			require.Equal(t, test.expectedStatus == statusOK, f.outputs[id].Token != 0)
			require.True(t, f.completedBatches[id])
			require.Zero(t, f.state.delayedSize)
		})
	}
}

func TestNewLeaderDelaysOnlyWhatItCannotRuleOut(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		f := newCopyFixture(t)
		held := f.complete(fromRemote, buildAcquire(1, false, "a"))
		f.logAcknowledgements()
		if f.send(fromRemote, buildRelease(1, held.Token, "a")); isAcknowledged {
			f.synchronize()
			f.logAcknowledgements()
		}
		f.replaceLeader(f.restoreSnapshot())
		id := f.send(fromLocal, buildGet("a"))
		require.Equal(t, isAcknowledged, f.outputs[id] != nil)
		f.synchronize()
		require.NotNil(t, f.outputs[id])
		require.Zero(t, f.takeOver().getTable().LockCount())
	}
}

// A gateway sends only incomplete batches to the next leader.
func TestDividedBatchIsCompleteAfterTheDelayedResponsesOfEveryPart(t *testing.T) {
	const batchID = 1000
	for _, isAcknowledgedEarly := range []bool{false, true} {
		f := newCopyFixture(t)
		applyPart := func(isRemote bool, request *meridianv1.Request, id, dividedBatchID uint64) {
			f.isRemote = isRemote
			part := f.buildBatch(request)
			part.Id, part.DividedBatchId = id, dividedBatchID
			f.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: part}})
		}
		delayed := buildAcquire(1, false, "a")
		applyPart(fromRemote, delayed, 0, batchID)
		applyPart(fromLocal, buildAcquire(2, false, "b"), 0, batchID)
		require.True(t, f.completedBatches[f.send(fromLocal, buildAcquire(2, false, "c"))], "another batch overtakes it")
		if isAcknowledgedEarly {
			f.synchronize()
			require.Empty(t, f.state.dividedBatches, "the last part may never be logged")
		}
		require.False(t, f.completedBatches[batchID])

		applyPart(fromLocal, buildAcquire(2, false, "d"), batchID, 0)
		require.Equal(t, isAcknowledgedEarly, f.completedBatches[batchID])
		f.synchronize()
		require.Contains(t, f.outputs, delayed.Id)
		require.True(t, f.completedBatches[batchID])
		require.Empty(t, f.state.dividedBatches)
	}
}
