package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A gateway polls for a frozen caller too, so a follower that recorded the poll would prolong that caller's locks.
func TestNewLeaderCountsAPollOnlyForASessionWithoutLocks(t *testing.T) {
	const pollDelay = 4 * time.Second
	for holdsLock, expectedAge := range map[bool]time.Duration{true: pollDelay, false: 0} {
		leader := newFixture(t)
		granted := leader.acquire(1, "a")
		if !holdsLock {
			leader.releaseHolder("a")
		}
		successor, follower := leader.newFollower(), leader.newFollower()
		leader.advanceClock(pollDelay)
		poll := buildRenewal(1, granted.Incarnation)
		poll.UnlessHolding = true
		leader.shareRequest(poll, successor, follower)
		successor.catchUpWith(leader)
		successor.startTerm(3, follower)
		age, _ := successor.getTable().getListedAge(successor.getTable().FindSession(1), false, successor.context.Now)
		require.Equal(t, expectedAge, age, "holdsLock=%t", holdsLock)
	}
}

// A follower that sees a lock does not record the poll, so a later leader may count from an earlier renewal.
func TestPollProlongsNoTokenValidity(t *testing.T) {
	const pollDelay = 4 * time.Second
	f := newFixture(t)
	incarnation := f.acquire(1, "a").Incarnation
	f.releaseHolder("a")
	f.advanceClock(pollDelay)
	poll := buildRenewal(1, incarnation)
	poll.UnlessHolding = true
	f.read(poll)
	table := f.getTable()
	require.Equal(t, testTTL-pollDelay, table.getCertainValidity(table.FindSession(1), f.context.Now))
}
