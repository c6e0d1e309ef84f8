package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (f *fixture) getFastValidity() time.Duration {
	return directory.GetLeaseTiming(f.state.Directory, policyFast).Duration + clock.FromMilliseconds(f.findNamespace("fast").LeaseOverrunMs)
}

func TestChangeToFastGivesTheOverrunAtOnce(t *testing.T) {
	f := newFastFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "a" policy: POLICY_FAST}`)
	f.releaseOwnership("a")
	require.EqualValues(t, secondaryOverrun.Milliseconds(), f.findNamespace("a").LeaseOverrunMs)
}

func TestOverrunFollowsTheFastLease(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireAdminSuccess(`set_duration {duration_ms: 30000}`)
	require.Equal(t, directory.MinFastValidity, f.getFastValidity())
	for _, duration := range []time.Duration{6 * time.Second, 9 * time.Second, time.Second} {
		f.requireAdminSuccess(fmt.Sprintf(`set_duration {policy: POLICY_FAST duration_ms: %d}`, duration.Milliseconds()))
		require.Greater(t, f.getFastValidity(), directory.GetTakeoverTTL(duration, testDrift))
		require.GreaterOrEqual(t, directory.GetLongestValidity(f.state.Directory, f.findNamespace("fast")), f.getFastValidity())
	}
}

func TestMaxTTLNearTheLeaseGetsARoundTripOfOverrun(t *testing.T) {
	for maxTTLMilliseconds, expected := range map[int]uint32{3000: 0, 3200: 200, 3500: 500, 3600: 500, 5000: 1500} {
		f := newFastFixture(t)
		f.requireAdminSuccess(fmt.Sprintf(`move_namespace {name: "fast" max_ttl_ms: %d}`, maxTTLMilliseconds))
		f.releaseOwnership("fast")
		require.Equal(t, expected, f.findNamespace("fast").LeaseOverrunMs, maxTTLMilliseconds)
	}
}

func TestOnlyFailoverGroupIsRetriedWithinSeconds(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireAdminSuccess(`set_failover_regions {name: "fast" failover_regions: ["c"]}`)
	for _, delay := range []time.Duration{testHoldDown / fallbacksPerHoldDown, 2 * testHoldDown / fallbacksPerHoldDown} {
		f.reportStalledCopy()
		f.runFor(ReportInterval)
		require.Empty(t, f.getSecondaryGroup())
		f.requireTransitionAfter(delay, func() bool { return f.getSecondaryGroup() == "c" })
	}
}

func TestLocalOverrunEndsTheSecondaryUntilItsDeadlinesHavePassed(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "fast" region: "b"}`)
	require.False(t, directory.ExtendsLocalSessions(f.state.Directory, f.findNamespace("fast")))
	moveID := f.findNamespace("fast").Move.Id
	request := &Command_NamespaceReport{&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_LOCAL_OVERRUN_NEEDED, Group: "a", Namespace: "fast", MoveId: moveID,
	}}
	require.Nil(t, f.commitAction(request))
	require.True(t, directory.ExtendsLocalSessions(f.state.Directory, f.findNamespace("fast")))

	require.Nil(t, f.commitAction(&Command_AbortMove{&AbortMoveCommand{Namespace: "fast", MoveId: moveID}}))
	residual := f.findNamespace("fast").ResidualValidity
	require.Equal(t, f.getFastValidity(), directory.GetResidualRemainder(residual))
	require.Equal(t, "a", residual.SourceGroup)
	f.runFor(2 * promiseDuration)
	require.Nil(t, f.findNamespace("fast").Secondary, "the owner may not know of the abort")
	require.Nil(t, f.commitAction(&Command_ConfirmSource{&SourceProgress{Group: "a", Index: residual.Index}}))
	f.runFor(2 * promiseDuration)
	require.NotNil(t, f.findNamespace("fast").Secondary)
	require.NotNil(t, f.commitAction(request), "the request is for an earlier move")
}
