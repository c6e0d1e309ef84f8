package lockstate

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

const testWallTime = 1_800_000_000_000_000

func newHistorySettings() *meridianv1.HistorySettings {
	return &meridianv1.HistorySettings{RetentionMs: 1e9, StartIndex: 2}
}

// historyFixture does the replica's part for a fixture.
type historyFixture struct {
	*fixture
	archive *grantarchive.Archive
}

func newHistoryFixture(t *testing.T, f *fixture) *historyFixture {
	archive := grantarchive.New(filepath.Join(t.TempDir(), "history"))
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	f.context.Stamp.WallTime = testWallTime
	return &historyFixture{f, archive}
}

func (f *historyFixture) enableHistory() {
	f.applyView(2, &meridianv1.Namespace{Group: "local", Epoch: 1, TableId: 1, History: newHistorySettings()})
}

// archiveGrants returns the names in the blocks that are final at commitIndex.
func (f *historyFixture) archiveGrants(commitIndex uint64) (names []string) {
	f.context.Now = f.context.Now.Add(blockDuration)
	f.state.TickGrantRecorders(f.context)
	work := f.state.TakeGrantWork(f.context, commitIndex)
	require.NoError(f.t, f.archive.Write(work.Writes, testWallTime))
	for _, read := range work.Reads {
		page, err := f.archive.ReadPage(&read.Query)
		require.NoError(f.t, err)
		read.Answer(f.context, page)
	}
	for _, write := range work.Writes {
		var record grantlog.Record
		for decoder := (grantlog.Decoder{Data: write.Block.Records}); decoder.ReadRecord(&record); {
			names = append(names, string(record.Name))
		}
	}
	return names
}

func buildHistoryRead() *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HISTORY}}
}

func (f *historyFixture) listHistory() (lines []string) {
	f.response = nil
	for f.read(buildHistoryRead()); f.response == nil; {
		f.archiveGrants(f.context.Index)
	}
	require.Equal(f.t, statusOK, f.response.Status, f.response.Message)
	for _, record := range f.response.Page.History {
		if record.Token == 0 {
			lines = append(lines, record.GapCause.String())
		} else {
			lines = append(lines, fmt.Sprint(record.Name, " ", record.Label, " ", record.EndCause))
		}
	}
	return lines
}

func TestHistoryHasTheCauseOfEachEnd(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.read(buildHistoryRead()).Status)
	f.acquire(1, "earlier")
	f.enableHistory()
	f.write(buildRelease(1, f.acquire(1, "a", "b").Token, "a"))
	acquisition := buildAcquire(1, false, "canceled")
	f.write(acquisition)
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 1, Name: "canceled", AcquireId: acquisition.Id})
	f.acquire(2, "closed")
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 2})
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "forced", Token: f.acquire(3, "forced").Token})
	require.Subset(t, f.listHistory(), []string{"earlier session-b END_CAUSE_UNSPECIFIED", "b session-b END_CAUSE_UNSPECIFIED"})

	f.state = f.restoreSnapshot()
	f.state.StartLeading(f.context.Now)
	f.apply(f.advanceClock(time.Minute)...)
	f.reclaim(100)
	require.Equal(t, []string{
		"GAP_CAUSE_NOT_ENABLED", "earlier session-b END_CAUSE_EXPIRED", "a session-b END_CAUSE_RELEASED", "b session-b END_CAUSE_EXPIRED",
		"canceled session-b END_CAUSE_CANCELED", "closed session-c END_CAUSE_SESSION_CLOSED", "forced session-d END_CAUSE_REVOKED",
	}, f.listHistory())
}

func TestHistoryWaitsForTheCommit(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.acquire(1, "a")
	f.response = nil
	f.read(buildHistoryRead())
	require.Empty(t, f.archiveGrants(f.context.Index-1))
	require.Nil(t, f.response)
	require.Equal(t, []string{"a"}, f.archiveGrants(f.context.Index))
	require.Len(t, f.response.Page.History, 2)
}

func TestHistoryOmitsGrantsAfterTheEndOfTheLease(t *testing.T) {
	for _, isTakenOver := range []bool{false, true} {
		f := newHistoryFixture(t, newFixture(t))
		f.enableHistory()
		f.archiveGrants(f.context.Index)
		f.context.Stamp.UnleasedPolicies = 1 << meridianv1.Policy_POLICY_ANY_PEER
		f.acquire(1, "a")
		require.Empty(t, f.archiveGrants(f.context.Index))
		f.context.Stamp.UnleasedPolicies = 0
		if isTakenOver {
			f.applyView(3, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 3, History: newHistorySettings()})
			require.Equal(t, []string{"GAP_CAUSE_TAKEOVER"}, f.listHistory())
		} else {
			f.apply() // The client's retry would now get the token.
			require.Equal(t, []string{"a"}, f.archiveGrants(f.context.Index))
		}
	}
}

func TestGapCoversTheEntriesThatALogHasLost(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.acquire(1, "a")
	f.archiveGrants(f.context.Index)
	// The log is restored an hour later. It has no lease, but a session still raises its revision.
	f.context.Stamp = EntryStamp{testWallTime + time.Hour.Microseconds(), 1 << meridianv1.Policy_POLICY_ANY_PEER}
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: 2})
	f.applyView(3, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 3, History: newHistorySettings()})
	require.Equal(t, "GAP_CAUSE_TAKEOVER", f.listHistory()[2])
	require.EqualValues(t, testWallTime, f.response.Page.History[2].GrantedAtUs)
}

func TestHistoryEndsTheGrantsOfALostTable(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.acquire(1, "a")
	f.archiveGrants(f.context.Index)
	f.applyView(3, &meridianv1.Namespace{Group: "local", Epoch: 2, TableId: 3, History: newHistorySettings()})
	f.acquire(2, "a")
	require.Equal(t, []string{"GAP_CAUSE_NOT_ENABLED", "a session-b END_CAUSE_UNKNOWN", "GAP_CAUSE_TAKEOVER", "a session-c END_CAUSE_UNSPECIFIED"}, f.listHistory())
}

func TestHistoryWaitsForTheSecondary(t *testing.T) {
	owner := newCopyFixture(t)
	f := newHistoryFixture(t, owner.fixture)
	owner.namespace.History = newHistorySettings()
	f.apply(owner.buildView("owner", owner.namespace))
	owner.send(fromRemote, buildAcquire(1, false, "a"))
	id := owner.send(fromLocal, buildHistoryRead())
	require.Empty(t, f.archiveGrants(f.context.Index))
	require.NotContains(t, owner.outputs, id)
	require.False(t, owner.completedBatches[id])
	owner.synchronize()
	require.Equal(t, []string{"a"}, f.archiveGrants(f.context.Index))
	require.Len(t, owner.outputs[id].Page.History, 2)
	require.True(t, owner.completedBatches[id])
}

func TestTableWithoutAHistoryRecordsNothing(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.apply(&statepb.Command{Kind: &statepb.Command_Reclaim{}})
	require.False(t, f.state.RecordsGrants() || f.state.HasGrantWork())
}

func TestHistoryAcceptsOnlyItsOwnCursors(t *testing.T) {
	f := newHistoryFixture(t, newFixture(t))
	f.enableHistory()
	f.acquireWithID(1, "ledger")
	own := grantlog.HistoryID{Namespace: testNamespace, StartIndex: newHistorySettings().StartIndex}
	readFrom := func(token string) *meridianv1.Response {
		request := buildHistoryRead()
		request.List.PageToken, f.response = token, nil
		for f.read(request); f.response == nil; {
			f.archiveGrants(f.context.Index)
		}
		return f.response
	}
	require.Equal(t, statusOK, readFrom(grantlog.Cursor{Revision: 1, LogID: unnamedLogID}.Encode(own)).Status)
	for expectedMessage, token := range map[string]string{
		`of namespace "quotes"`: grantlog.Cursor{Revision: 1}.Encode(grantlog.HistoryID{Namespace: "quotes", StartIndex: own.StartIndex}),
		"deleted or disabled":   grantlog.Cursor{Revision: 1}.Encode(grantlog.HistoryID{Namespace: own.Namespace, StartIndex: own.StartIndex - 1}),
		"or belongs to another": grantlog.Cursor{Revision: 1}.Encode(grantlog.HistoryID{Namespace: own.Namespace, StartIndex: own.StartIndex, RandomID: 9}),
		"from another cluster":  grantlog.Cursor{Revision: 1 << 62}.Encode(own),
	} {
		response := readFrom(token)
		require.Equal(t, meridianv1.Status_STATUS_INVALID_ARGUMENT, response.Status, expectedMessage)
		require.Contains(t, response.Message, expectedMessage)
	}
}
