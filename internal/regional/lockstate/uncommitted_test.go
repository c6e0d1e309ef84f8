package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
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

func TestRenewalOmitsAnUncommittedNotificationThatHasNoEvent(t *testing.T) {
	for name, request := range map[string]*meridianv1.Request{
		"disconnection": {Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: 2},
		"cancellation":  {Operation: meridianv1.Operation_OPERATION_CANCEL, SessionId: 2, Name: "b", AcquireId: 99, SingleUse: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.acquire(1, "a")
			incarnation := f.acquire(2, "a").Incarnation
			f.advanceClock(time.Millisecond)
			f.context.UncommittedSince = f.context.Now
			f.apply(&statepb.Command{Kind: &statepb.Command_Batch{Batch: f.buildBatch(request)}})
			require.Equal(t, []uint64{1}, f.read(buildRenewal(2, incarnation)).Renewals)

			f.context.UncommittedSince = 0
			require.Equal(t, []uint64{2}, f.read(buildRenewal(2, incarnation)).Renewals)
		})
	}
}
