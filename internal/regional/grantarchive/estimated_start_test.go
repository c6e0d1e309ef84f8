package grantarchive

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantlog"
)

// The grant starts at revision 15, in a gap from 10 to 20, and ends at 90.
func TestEstimatedStartIsWithinItsGap(t *testing.T) {
	for _, test := range []struct{ estimate, expected int64 }{{5, 10}, {17, 17}, {50, 20}} {
		m, archive := newLongGrantModel(0, 0), newTestArchive(t)
		m.grants = []grantlog.Record{{
			Token: 15, GrantedAt: getTime(test.estimate) - estimateError, Name: []byte("leader"), EndRevision: 90, EndedAt: getTime(90), EndCause: released,
		}}
		require.NoError(t, archive.Write([]grantlog.Write{m.buildWrite(0, 10), m.buildWrite(20, 100)}, getTime(0)))

		require.Empty(t, listRecordsAt(t, archive, 7, 100), "estimate=%d", test.estimate)
		listed := listRecordsAt(t, archive, 30, 100)
		require.Len(t, listed, 1, "estimate=%d", test.estimate)
		followed := listRecords(t, archive, 100, &meridianv1.ListQuery{History: &meridianv1.HistoryQuery{Follow: true}})
		for _, record := range []*meridianv1.HistoryRecord{listed[0], followed[len(followed)-1]} {
			require.True(t, record.IsStartEstimated)
			require.Equal(t, getTime(test.expected), record.GrantedAtUs)
		}
	}
}
