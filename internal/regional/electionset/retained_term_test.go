package electionset

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// retainedTable reports each grant as revoked and released.
type retainedTable struct{ *fleet }

func (r retainedTable) ReadLock(name string, lock *Lock) {
	r.fleet.ReadLock(name, lock)
	lock.SessionID, lock.IsRetained = ^uint64(lock.Token), true
}

// A new planner learns the successor only from a repetition of the request.
func TestRevocationNamesTheSuccessorOfARetainedTerm(t *testing.T) {
	f, elections := startFleet(t, 3, 1)
	successor := f.queues[elections[0]][1]
	revoke := func(label string) error {
		move := &meridianv1.ElectionMove{Election: elections[0], Successor: label, Revoke: true}
		return f.registry.MoveElection(f.now, retainedTable{f}, &meridianv1.Request{Namespace: "orders", Name: "set", ElectionMove: move})
	}
	require.ErrorContains(t, revoke("absent"), "no available candidate")
	require.NoError(t, revoke(successor.poll.Label))
	f.runFor(settleTime)
	require.True(t, f.isLeader(successor, elections[0]))
}
