package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

func TestGapStartsAfterTheLastIdleEntryWithALease(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.acquire(1, "a")
	f.archiveGrants(f.context.Index)
	for hour, unleasedPolicies := range []uint32{0, 0, 1 << meridianv1.Policy_POLICY_ANY_PEER} {
		f.context.Stamp = EntryStamp{testWallTime + int64(hour)*time.Hour.Microseconds(), unleasedPolicies}
		f.apply()
		f.state.CloseIdleBlocks()
		f.archiveGrants(f.context.Index)
	}
	f.context.Stamp.UnleasedPolicies = 0
	f.applyView(3, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 3, History: newHistorySettings()})
	require.Equal(t, "GAP_CAUSE_TAKEOVER", f.listHistory()[2])
	require.Equal(t, testWallTime+time.Hour.Microseconds(), f.response.Page.History[2].GrantedAtUs)
}

func TestFrozenTableRecordsNoIdleTime(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.archiveGrants(f.context.Index)
	move := &meridianv1.Move{Id: 5, DestinationGroup: "remote"}
	f.applyView(5, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, History: newHistorySettings(), Move: move})
	f.apply(&statepb.Command{Kind: &statepb.Command_Freeze{Freeze: &statepb.MoveStep{Namespace: testNamespace, MoveId: move.Id}}})
	f.archiveGrants(f.context.Index)
	require.True(t, f.getTable().IsFrozen())
	f.context.Stamp.WallTime += time.Hour.Microseconds()
	f.apply()
	f.state.CloseIdleBlocks()
	require.Empty(t, f.state.TakeGrantWork(f.context, f.context.Index).Writes)
}

func TestStalledHistoryDropsNoBlockOfAnother(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.archiveGrants(f.context.Index)
	f.state.grants.pendingSize += 2 * maxPendingGrantSize // The blocks of another namespace wait for its secondary.
	f.acquire(1, "a")
	require.Equal(t, []string{"a"}, f.archiveGrants(f.context.Index))

	f.getTable().recorder.closedSize += 2 * maxPendingGrantSize
	f.acquire(1, "b")
	require.Empty(t, f.archiveGrants(f.context.Index), "the history that exceeds its share has a gap")
}

func TestEachIdentityHasItsOwnLimitOfHistoryReads(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	for range maxHistoryReadCount {
		f.read(buildHistoryRead())
	}
	require.Equal(t, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, f.read(buildHistoryRead()).Status)
	f.identity++
	require.NotEmpty(t, f.listHistory())
}

func TestGrantWhoseEndTheArchiveLacksIsNotListedAsHeld(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	token := f.acquire(1, "a").Token
	f.acquire(1, "b")
	f.archiveGrants(f.context.Index)
	f.write(buildRelease(1, token, "a"))
	f.getTable().recorder.open.block.Records = nil // As if the disk had lost the page with that end.
	require.Equal(t, []string{"GAP_CAUSE_NOT_ENABLED", "a session-b END_CAUSE_UNKNOWN", "b session-b END_CAUSE_UNSPECIFIED"}, f.listHistory())
}

func TestGrantThatEndsDuringAReadHasItsEnd(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	token := f.acquire(1, "a").Token
	f.archiveGrants(f.context.Index)
	f.read(buildHistoryRead())
	read := f.state.TakeGrantWork(f.context, f.context.Index).Reads[0]
	page, err := f.archive.ReadPage(&read.Query)
	require.NoError(t, err)
	f.write(buildRelease(1, token, "a"))
	f.response = nil
	read.Answer(f.context, page)
	f.archiveGrants(f.context.Index)
	require.Equal(t, meridianv1.EndCause_END_CAUSE_RELEASED, f.response.Page.History[1].EndCause)
}

func TestWaitingBlocksLeaveTheMemory(t *testing.T) {
	for _, isDiscarded := range []bool{false, true} {
		owner := newCopyFixture(t)
		f := newHistoryFixture(t, owner.fixture)
		owner.namespace.History = newHistorySettings()
		f.apply(owner.buildView("owner", owner.namespace))
		owner.send(fromRemote, buildAcquire(1, false, "a"))
		recorder := f.getTable().recorder
		recorder.open.block.Records = make([]byte, maxUnspilledGrantSize+1)
		recorder.closeBlock()
		spills := f.state.TakeGrantWork(f.context, f.context.Index).Spills
		require.Len(t, spills, 1)
		require.Zero(t, f.state.grants.pendingSize+recorder.closedSize)
		require.True(t, f.state.HasSpilledGrants())

		if isDiscarded {
			f.apply(owner.buildTakeover("owner"))
		} else {
			owner.synchronize()
		}
		writes := f.state.TakeGrantWork(f.context, f.context.Index).Writes
		require.Equal(t, !isDiscarded, len(writes) > 0 && writes[len(writes)-1].Spill == spills[0].Spill)
		require.False(t, f.state.HasSpilledGrants())
	}
}

func TestReadWaitsForSpilledHeldGrants(t *testing.T) {
	owner := newCopyFixture(t)
	f := newHistoryFixture(t, owner.fixture)
	owner.send(fromRemote, buildAcquire(1, false, "a"))
	owner.namespace.History = newHistorySettings()
	f.apply(owner.buildView("owner", owner.namespace))
	f.getTable().recorder.open.heldRecords = make([]byte, maxUnspilledGrantSize+1)
	f.state.TickGrantRecorders(f.context)
	require.Len(t, f.state.TakeGrantWork(f.context, f.context.Index).Spills, 1)

	owner.send(fromLocal, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HISTORY}})
	require.Empty(t, f.state.TakeGrantWork(f.context, f.context.Index).Reads)
	owner.synchronize()
	require.Len(t, f.state.TakeGrantWork(f.context, f.context.Index).Reads, 1)
}
