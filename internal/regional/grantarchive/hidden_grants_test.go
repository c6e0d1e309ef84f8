package grantarchive

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// newLongGrantModel returns grants that start at each revision up to count, and never end.
func newLongGrantModel(count int64, labelSize int) *model {
	m := newModel(rand.New(rand.NewPCG(1, 1)), 0)
	m.settings.RetentionMs = 0 // No segments are merged.
	for token := int64(1); token <= count; token++ {
		m.grants = append(m.grants, grantlog.Record{Token: token, GrantedAt: getTime(token), HasStart: true, Name: []byte("leader"), Label: make([]byte, labelSize)})
	}
	return m
}

func listRecordsAt(t *testing.T, archive *Archive, revision, lastRevision int64) []*meridianv1.HistoryRecord {
	return listRecords(t, archive, lastRevision, &meridianv1.ListQuery{History: &meridianv1.HistoryQuery{SinceUs: getTime(revision), UntilUs: getTime(revision)}})
}

// The source has lost the namespace after its last block. The recipient needs only that block, as if its size limit excluded the others.
func TestFetchSendsTheGrantsThatAreHeldBeforeAGap(t *testing.T) {
	const count = 600
	m, source, recipient := newLongGrantModel(count, 10<<10), newTestArchive(t), newTestArchive(t)
	require.NoError(t, source.Write([]grantlog.Write{m.buildWrite(0, count/2)}, getTime(0)))
	trimHistory(t, source)
	m.grants[0].SetEnd(&grantlog.Record{EndRevision: count, EndedAt: getTime(count), EndCause: released})
	m.grants[count/2].SetEnd(&m.grants[0])
	require.NoError(t, source.Write([]grantlog.Write{m.buildWrite(count/2, count-1), m.buildWrite(count-1, count), m.buildWrite(count, count+10)}, getTime(0)))

	fetch := &peerpb.GrantFetch{Namespace: testHistory.Namespace, StartIndex: testHistory.StartIndex, Ranges: []*peerpb.RevisionRange{{After: count, Last: count + 20}}}
	reply, err := source.AnswerFetch(fetch)
	require.NoError(t, err)
	require.Len(t, reply.Blocks, 1, "release 0.7.0 would not ask for the next page")
	var replyCount int
	for fetch.FirstOpenToken, reply = 1, nil; len(reply.GetBlocks()) == 0; fetch.FirstOpenToken = reply.NextOpenToken {
		reply, err = source.AnswerFetch(fetch)
		require.NoError(t, err)
		require.NoError(t, recipient.Write([]grantlog.Write{{Namespace: testHistory.Namespace, Settings: m.settings, Block: &peerpb.GrantBlock{}, HeldRecords: reply.OpenRecords}}, getTime(0)))
		replyCount++
	}
	require.NoError(t, recipient.Write([]grantlog.Write{{Namespace: testHistory.Namespace, Settings: m.settings, Block: reply.Blocks[0], IsFetched: true}}, getTime(0)))

	records := listRecordsAt(t, recipient, count+5, count+20)
	require.Len(t, records, count-2)
	for _, record := range records {
		require.Equal(t, meridianv1.EndCause_END_CAUSE_UNKNOWN, record.EndCause)
		require.Equal(t, getTime(record.Token), record.GrantedAtUs)
	}
	require.GreaterOrEqual(t, replyCount, 3)

	fetch.FirstOpenToken, fetch.Ranges[0].Last = 1, count+10
	reply, err = source.AnswerFetch(fetch)
	require.NoError(t, err)
	require.Empty(t, reply.OpenRecords, "a recipient with the next revision has them")
}

// The grants start in a deleted range and end in a gap, so only their spans show them.
func TestLostSpansAreReportedAsAGap(t *testing.T) {
	const count = 200
	m, archive := newLongGrantModel(count, 100), newTestArchive(t)
	m.grants[count/2].Label = []byte("on the damaged page")
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(0, count)}, getTime(0)))
	trimHistory(t, archive)
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(count, count+10)}, getTime(0)))
	require.Len(t, listRecordsAt(t, archive, count+5, count+20), count)

	content, err := os.ReadFile(archive.path)
	require.NoError(t, err)
	damaged := newTestArchive(t)
	require.NoError(t, os.WriteFile(damaged.path, bytes.ReplaceAll(content, []byte("damaged"), []byte("DAMAGED")), 0o600))
	for range 2 { // The second copy must keep the knowledge of the loss.
		require.NoError(t, damaged.closeStore())
		require.NoError(t, damaged.renameDamagedFile())
		require.NoError(t, finishImport(damaged))
		records := listRecordsAt(t, damaged, count+5, count+20)
		require.Less(t, len(records), count)
		require.Equal(t, meridianv1.GapCause_GAP_CAUSE_SIZE_LIMIT, records[0].GapCause)
	}
	hasGap := slices.ContainsFunc(listRecordsAt(t, damaged, count+5, count+10), func(record *meridianv1.HistoryRecord) bool { return record.Token == 0 })
	require.False(t, hasGap, "without a later gap, a segment or the table has each grant")
}

func TestWriteThatReachesDamageIsStored(t *testing.T) {
	m, archive, damaged := newModel(rand.New(rand.NewPCG(1, 1)), 40), newTestArchive(t), newTestArchive(t)
	require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(0, 20)}, getTime(0)))
	content, err := os.ReadFile(archive.path)
	require.NoError(t, err)
	clear(content[4*testPageSize:][:testPageSize]) // The root of the parts.
	require.NoError(t, os.WriteFile(damaged.path, content, 0o600))

	require.ErrorIs(t, damaged.Write([]grantlog.Write{m.buildWrite(20, m.revision)}, getTime(0)), grantlog.ErrCorrupt)
	require.NoError(t, finishImport(damaged))
	require.EqualValues(t, 20, countMissing(t, m, damaged))
}
