package lockstate

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// BenchmarkLargeTable interleaves the sessions' locks, as concurrent clients do.
func BenchmarkLargeTable(b *testing.B) {
	const lockCount, sessionCount = 2_000_000, 20_000
	f := newFixture(b)
	for index := range uint64(sessionCount) {
		f.acquire(1+index, fmt.Sprint("standing-", index))
	}
	table := f.getTable()
	for index := uint64(sessionCount); index < lockCount; index++ {
		key := lockstore.WaiterKey{Session: table.FindSession(1 + index%sessionCount), Lock: table.CreateLock(fmt.Sprint("standing-", index)), AcquireID: index}
		table.SetHolder(key, table.AdvanceRevision(), 0)
	}
	snapshot := encodeSnapshot(b, f.state)

	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, f.state.CaptureSnapshot()(io.Discard))
		}
	})
	b.Run("restore", func(b *testing.B) {
		for b.Loop() {
			_, err := Restore(snapshot, 0)
			require.NoError(b, err)
		}
	})
	b.Run("list", func(b *testing.B) {
		query := &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS}
		c := &call{Context: &Context{}, request: &meridianv1.Request{List: query}}
		for b.Loop() {
			table.listRecords(c)
			query.PageToken = c.response.Page.NextPageToken
		}
	})
}
