package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestCopyOfASessionOmitsUnchangedIDRanges(t *testing.T) {
	table := newFixture(t).getTable()
	sessionIndex := table.CreateSession(1, 1, "")
	table.Region, table.Sessions.Edit(sessionIndex).Region = 1, 2
	for index := range uint64(protocol.MaxAcquireIDRanges) {
		table.RecordUsedID(sessionIndex, 2*index+1)
	}
	size := len(table.EncodeChanges(&lockstore.ChangedRecords{SessionIDs: []uint64{1}}, 1<<20))
	require.Positive(t, size)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(size < 1<<10, "the change of one session has %d KiB", size>>10), "has 16 KiB")
}
