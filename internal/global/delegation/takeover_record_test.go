package delegation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func (f *fixture) findFailbackOfA() *meridianv1.FailbackStatus {
	failbacks := f.coordinator.ListFailbacks(f.state, f.config, f.now)
	return failbacks[slices.IndexFunc(failbacks, func(failback *meridianv1.FailbackStatus) bool {
		return failback.Group == "a" && failback.Policy == policyAnyPeer
	})]
}

func TestTakeoverRecordOutlastsThePredictedFailback(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.findNamespace("a").LastTakeover)
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	record := f.findNamespace("a").LastTakeover
	require.Equal(t, []any{"a", "b", false}, []any{record.SourceGroup, record.DestinationGroup, record.KeptRemoteSessions})
	require.InDelta(t, (minWallClock+int64(f.now))/int64(time.Second), record.TimeSeconds, 1)
	require.False(t, f.findFailbackOfA().IsRenewing)
	require.EqualValues(t, testHoldDown.Milliseconds(), f.findFailbackOfA().RemainingMs)

	f.stoppedGroups = nil
	f.runFor(testHoldDown / 2)
	require.True(t, f.findFailbackOfA().IsRenewing)
	f.requireTransitionAfter(time.Duration(f.findFailbackOfA().RemainingMs)*time.Millisecond, func() bool { return f.findNamespace("a").Move != nil })
	f.releaseOwnership("a")
	require.Equal(t, "a", f.findNamespace("a").Group)
	require.True(t, record.EqualVT(f.findNamespace("a").LastTakeover))
}

func TestTakeoverRecordNamesTheActivatedSecondary(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireFastTakeoverAfter(fastPromiseDuration)
	record := f.findNamespace("fast").LastTakeover
	require.Equal(t, []any{"a", "c", true}, []any{record.SourceGroup, record.DestinationGroup, record.KeptRemoteSessions})
}

func TestResumptionIsNoTakeover(t *testing.T) {
	f := newSuspendedFixture(t)
	record := f.findNamespace(longName).LastTakeover
	require.Equal(t, []string{"a", ""}, []string{record.SourceGroup, record.DestinationGroup})
	require.Nil(t, f.commitAction(newResumption(f.findNamespace(longName))))
	require.Nil(t, f.findNamespace(longName).LastTakeover)
}

func TestFormat4HasNoTakeoverRecord(t *testing.T) {
	f := newFixture(t)
	f.useFormat4()
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	require.Nil(t, f.findNamespace("a").LastTakeover)
}
