package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestReturningWriterChangesFewWaiters(t *testing.T) {
	const readerCount = 3 * tickBudget
	f := newFixture(t)
	f.skipsInvariants = true
	table, token := f.getTable(), f.acquire(holderSessionID, "a").Token
	writer := buildAcquire(holderSessionID+1, true, "a")
	writer.AcquireId = 1
	f.write(writer.CloneVT())
	f.apply(&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: table.buildSessionList([]lockstore.SessionSlot{table.FindSession(writer.SessionId)})}})
	buildReader := func(index int) *meridianv1.Request {
		request := buildNumberedReader(index)
		request.SingleUse = true // It gets an offer.
		return request
	}
	f.writeAll(readerCount, buildReader)
	f.write(buildRelease(holderSessionID, token, "a"))
	lockIndex := table.FindLock("a")
	for table.FindNextWaiter(lockIndex) != 0 {
		require.Equal(t, statusOK, f.write(buildReader(int(table.Waiters.Get(table.FindNextWaiter(lockIndex)).AcquireID-1))).Status)
	}
	previousCount, _ := table.GetOffers(lockIndex)
	require.Equal(t, statusQueued, f.write(writer).Status)
	offerCount, _ := table.GetOffers(lockIndex)
	failure := knownissuetest.Check(previousCount-offerCount <= 2*tickBudget, "one command has withdrawn %d offers", previousCount-offerCount)
	knownissuetest.ExpectFailure(t, failure, `withdrawn 49\d\d\d offers`)
}
