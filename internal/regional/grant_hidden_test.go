package regional

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// Replica a has one block, and grants from before it whose records fill several replies.
func TestReplicaFetchesTheGrantsThatOutlastAGap(t *testing.T) {
	const grantCount = 50
	g := startHistoryGroup(t, "a", "b", "c")
	g.setRetention(time.Hour)
	g.receiveNamespace()
	g.runFor(5 * time.Second)
	now, settings := g.getWallTime().UnixMicro(), g.current.Namespaces[0].History
	write := grantlog.Write{Namespace: historyNamespace, Settings: settings, Block: &peerpb.GrantBlock{
		After: grantCount, Last: historyRevision, StartedAtUs: now, EndedAtUs: now, GapCause: meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED,
	}}
	for token := int64(1); token <= grantCount; token++ {
		write.HeldRecords = grantlog.AppendRecord(write.HeldRecords, grantlog.Base{}, &grantlog.Record{Token: token, Name: []byte("leader"), Label: make([]byte, 100<<10)})
	}
	require.NoError(t, g.archives["a"].Write([]grantlog.Write{write}, now))
	g.runFor(20 * time.Second)
	require.True(t, g.hasBlock("b"))
	page, err := g.archives["b"].ReadPage(&grantlog.Query{
		History: write.GetHistoryID(), List: &meridianv1.ListQuery{}, Cursor: grantlog.Cursor{Revision: grantCount - 1, IsInGap: true, LastRevision: historyRevision},
	})
	require.NoError(t, err)
	require.Len(t, page.History, 1)
	require.EqualValues(t, grantCount, page.History[0].Token)
}

// failingArchive replaces its file by an empty one before its next page, as after damage that another read of the job has reached.
type failingArchive struct {
	*grantarchive.Archive
	replacement *grantarchive.Archive
}

func (a *failingArchive) ReadPage(query *grantlog.Query) (*meridianv1.ListPage, error) {
	if a.replacement == nil {
		return a.Archive.ReadPage(query)
	}
	err := errors.Join(grantlog.ErrCorrupt, a.Close())
	a.Archive, a.replacement = a.replacement, nil
	return nil, err
}

func TestReadAfterTheLossOfTheArchiveWaitsForTheHeldGrants(t *testing.T) {
	n, serving := startViewTestNode(t)
	archive := &failingArchive{Archive: grantarchive.New(filepath.Join(t.TempDir(), "history"))}
	t.Cleanup(func() { require.NoError(t, archive.Close()) })
	n.replica.SetGrantArchive(archive, func() time.Time { return time.Unix(1_800_000_000, int64(n.now)) })
	recording := serving.CloneVT()
	recording.Index++
	recording.Namespaces[0].History = &meridianv1.HistorySettings{RetentionMs: 1e9, StartIndex: recording.Index}
	n.pushDirectory(recording)
	n.sendRequests(&peerpb.Batch{}, &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_ACQUIRE, SessionId: 1, Name: "held", Attach: &meridianv1.Attach{TtlMs: 60_000}})
	n.pushDirectory(recording)

	archive.replacement = grantarchive.New(filepath.Join(t.TempDir(), "history"))
	var reads []*meridianv1.Request
	for id := range uint64(2) {
		query := &meridianv1.HistoryQuery{Name: "held", SinceUs: time.Unix(1_800_000_001, int64(n.now)).UnixMicro()}
		reads = append(reads, &meridianv1.Request{Id: 2 + id, Operation: meridianv1.Operation_OPERATION_LIST, List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_HISTORY, History: query}})
	}
	n.sendRequests(&peerpb.Batch{Kind: peerpb.BatchKind_BATCH_KIND_READ}, reads...)

	var frame meridianv1.ResponseFrame
	for segment, rest, err := protocol.CutSegment(n.lastReply.Segments); err == nil; segment, rest, err = protocol.CutSegment(rest) {
		require.NoError(t, frame.UnmarshalVT(segment.Items))
	}
	require.Len(t, frame.Responses, 2)
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, frame.Responses[0].Status)
	require.Equal(t, meridianv1.Status_STATUS_RETRY, frame.Responses[1].Status, "the page lacks the holder: %v", frame.Responses[1].Page)
}
