package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestMoveKeepsARejectedRelease(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "a").Token
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.releaseToSuccessor(token, 2))
	f.acquire(2, "a")
	f.freezeForMove("remote")
	require.Equal(t, meridianv1.Status_STATUS_FAILED_PRECONDITION, f.transferTable().releaseToSuccessor(token, 2))
}

func TestMoveKeepsAnAbandonedTentativeGrant(t *testing.T) {
	f := newLegacyFixture(t)
	f.acquire(1, "a")
	f.write(f.sendCall(1, "a"))
	f.advanceClock(testTTL / 2)
	f.releaseHolder("a")
	f.freezeForMove("remote")
	for _, table := range []*Table{f.getTable(), f.transferTable().getTable()} {
		require.True(t, table.Locks.Get(table.FindLock("a")).IsAbandoned)
	}
}
