package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// The returning reader is older than the queued writer, so it enters beside the offer of a later reader.
func TestReturningReaderAheadOfAWriterWithdrawsNoOffer(t *testing.T) {
	const holderID, returningID, offeredID, writerID = 1, 2, 3, 4
	f := newFixture(t)
	table, token := f.getTable(), f.acquire(holderID, "a").Token
	returning, offered := buildAcquire(returningID, true, "a"), buildAcquire(offeredID, true, "a")
	returning.Shared, returning.AcquireId = true, 1
	offered.Shared, offered.AcquireId, offered.SingleUse = true, 2, true // A single-use acquisition gets an offer.
	require.Equal(t, statusQueued, f.write(returning.CloneVT()).Status)
	require.Equal(t, statusQueued, f.write(offered).Status)
	require.Equal(t, statusQueued, f.write(buildAcquire(writerID, true, "a")).Status)
	f.apply(&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: table.buildSessionList([]lockstore.SessionSlot{table.FindSession(returningID)})}})
	f.write(buildRelease(holderID, token, "a"))

	require.Equal(t, statusOK, f.write(returning).Status)
	offerCount, _ := table.GetOffers(table.FindLock("a"))
	require.Equal(t, 1, offerCount)
	require.EqualValues(t, 1, table.Sessions.Get(table.FindSession(offeredID)).NotificationCount, "each offer raises the count")
}
