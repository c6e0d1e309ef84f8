package regional

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallEntryWaitsForTheLeadersWrite(t *testing.T) {
	leader := startContendedLeader(t)
	leader.receiveRequest(newAcquire(2, "first"))
	leader.receiveRequest(newAcquire(2, "second"))
	require.Len(t, leader.replica.leadership.proposals, 1)

	large := newAcquire(2, "third")
	large.Value = make([]byte, minOverlappingEntrySize)
	leader.receiveRequest(large)
	require.Len(t, leader.replica.leadership.proposals, 2)
	require.Equal(t, []uint64{2, 3, 4}, leader.takeAnsweredIDs())
}
