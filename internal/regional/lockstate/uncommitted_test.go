package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestRenewalCountsNoUncommittedNotification(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	renewal := func() *meridianv1.Request {
		return buildRenewal(2, f.getTable().Sessions.Get(f.getTable().FindSession(2)).Incarnation)
	}
	f.acquire(2, "a")
	f.context.UncommittedSince = f.context.Now
	f.releaseHolder("a")
	require.Equal(t, []uint64{1}, f.read(renewal()).Renewals)

	f.advanceClock(time.Millisecond)
	f.context.UncommittedSince = f.context.Now // The grant is committed, and a later entry is not.
	require.Equal(t, []uint64{2}, f.read(renewal()).Renewals)
}

func TestCallerLearnsOfASessionsEndOnlyThroughTheLogWhileThatMayBeUncommitted(t *testing.T) {
	f := newFixture(t)
	incarnation := f.acquire(1, "a").Incarnation
	f.context.UncommittedSince = f.context.Now
	f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, SessionId: 1})
	renewal, entryCount := buildRenewal(1, incarnation), len(f.entries)
	renewal.SingleUse = true
	require.Equal(t, []uint64{0}, f.read(renewal).Renewals)
	require.Len(t, f.entries, entryCount+1)
}
