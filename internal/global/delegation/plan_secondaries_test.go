package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (f *fixture) getSecondaryGroup() string { return f.findNamespace("fast").Secondary.GetGroup() }

func (f *fixture) reportStalledCopy() {
	f.coordinator.ObserveCopyFailure(f.state, &peerpb.NamespaceReport{Namespace: "fast", SecondaryId: f.findNamespace("fast").Secondary.Id})
}

func TestLapsedSecondaryIsReplacedUntilItIsStable(t *testing.T) {
	f := newSecondaryFixture(t)
	f.stoppedGroups = []string{"c"}
	f.requireTransitionAfter(3500*time.Millisecond, func() bool { return f.getSecondaryGroup() == "d" })
	f.stoppedGroups = nil
	f.requireTransitionAfter(testHoldDown, func() bool { return f.getSecondaryGroup() == "c" })
}

func TestStalledSecondaryIsRetriedWithBackoff(t *testing.T) {
	f := newSecondaryFixture(t)
	for _, delay := range []time.Duration{testHoldDown, 2 * testHoldDown} {
		f.reportStalledCopy()
		f.runFor(ReportInterval)
		require.Equal(t, "d", f.getSecondaryGroup())
		f.requireTransitionAfter(delay, func() bool { return f.getSecondaryGroup() == "c" })
	}
}

func TestStalledSecondaryEndsWithoutAReplacement(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireAdminSuccess(`set_failover_regions {name: "fast" failover_regions: ["c"]}`)
	f.reportStalledCopy()
	f.runFor(ReportInterval)
	require.Nil(t, f.findNamespace("fast").Secondary)
}

func TestSecondaryFollowsFailoverRegionsAndDrains(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireAdminSuccess(`set_failover_regions {name: "fast" failover_regions: ["a", "b", "e"]}`)
	f.runFor(ReportInterval)
	require.Equal(t, "b", f.getSecondaryGroup())
	f.requireAdminSuccess(`drain_region {region: "b" draining: true}`)
	f.runFor(ReportInterval)
	require.Equal(t, "e", f.getSecondaryGroup())
}

func TestWorkingCopyOutlastsLeaderChangesAndSimilarRoundTrips(t *testing.T) {
	f := newSecondaryFixture(t)
	expected := f.findNamespace("fast").Secondary
	f.changeLeader()
	require.Nil(t, f.commitAction(&Command_SetRoundTrips{&GroupRoundTrips{Group: "a", RoundTrips: []*peerpb.RoundTrip{{Region: "d", DurationMs: 35}}}}))
	f.runFor(3 * testHoldDown)
	require.True(t, expected.EqualVT(f.findNamespace("fast").Secondary))
}
