package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// secondaryOverrun is the delegation duration of the tests, less the fast one.
const secondaryOverrun = 5500 * time.Millisecond

// newSecondaryFixture gives the namespace "fast" of group a a complete copy in group c, which is the nearest.
func newSecondaryFixture(t *testing.T) *fixture {
	f := newFastFixture(t)
	f.setRoundTrips("a", "c", "d", "e", "b")
	f.runFor(time.Second)
	require.Equal(t, "c", f.findNamespace("fast").Secondary.GetGroup())
	require.Nil(t, f.commitAction(f.newCopyCompletion()))
	return f
}

func (f *fixture) setRoundTrips(group string, nearestRegions ...string) {
	update := &GroupRoundTrips{Group: group}
	for index, region := range nearestRegions {
		update.RoundTrips = append(update.RoundTrips, &peerpb.RoundTrip{Region: region, DurationMs: uint32(40 * (index + 1))})
	}
	require.Nil(f.t, f.commitAction(&Command_SetRoundTrips{update}))
}

func (f *fixture) assignSecondary(group string) {
	change := &SecondaryChange{Namespace: "fast", ReplacedId: f.findNamespace("fast").Secondary.GetId(), Group: group}
	require.Nil(f.t, f.commitAction(&Command_SetSecondaries{&SetSecondariesCommand{Changes: []*SecondaryChange{change}}}))
}

func (f *fixture) newCopyCompletion() isCommand_Action {
	secondary := f.findNamespace("fast").Secondary
	return &Command_NamespaceReport{&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_COPY_COMPLETE, Group: secondary.Group, Namespace: "fast", SecondaryId: secondary.Id,
	}}
}

func (f *fixture) requireEmptyTableAfterOverrun() {
	f.t.Helper()
	require.Empty(f.t, f.findNamespace("fast").Group)
	f.requireTransitionAfter(testDrift.AddMargin(secondaryOverrun)-time.Second, func() bool { return f.findNamespace("fast").Group != "" })
	namespace := f.findNamespace("fast")
	require.False(f.t, namespace.Imported)
	require.Zero(f.t, namespace.ActivatedSecondaryId)
}

func TestTakeoverActivatesTheCompleteCopy(t *testing.T) {
	f := newSecondaryFixture(t)
	before := f.findNamespace("fast")
	require.EqualValues(t, secondaryOverrun.Milliseconds(), before.LeaseOverrunMs)
	f.requireFastTakeoverAfter(fastPromiseDuration)

	after := f.findNamespace("fast")
	require.Equal(t, "c", after.Group)
	require.Equal(t, before.Secondary.Id, after.ActivatedSecondaryId)
	require.True(t, after.Imported)
	require.Greater(t, after.TableId, before.TableId)
	require.GreaterOrEqual(t, after.TokenFloor, before.TokenLimit)
	require.Equal(t, before.LeaseOverrunMs, after.LeaseOverrunMs)

	f.assignSecondary("d")
	require.Nil(t, f.findNamespace("fast").Secondary, "a new copy would lack local sessions with deadlines from group a")
	f.runFor(testDrift.AddMargin(secondaryOverrun))
	f.assignSecondary("d")
	require.Equal(t, "d", f.findNamespace("fast").Secondary.GetGroup())
}

func TestIncompleteCopyIsNotActivated(t *testing.T) {
	f := newSecondaryFixture(t)
	f.assignSecondary("c")
	staleCompletion := f.newCopyCompletion()
	f.assignSecondary("c")
	require.NotNil(t, f.commitAction(staleCompletion))
	f.requireFastTakeoverAfter(fastPromiseDuration)
	f.requireEmptyTableAfterOverrun()
}

func TestSecondaryIsActivatedWhenItRenewsAgain(t *testing.T) {
	f := newSecondaryFixture(t)
	f.stoppedGroups = []string{"a", "c"}
	f.runFor(fastPromiseDuration + 2*time.Second)
	require.Empty(t, f.findNamespace("fast").Group)
	f.stoppedGroups = []string{"a"}
	f.runFor(time.Second)
	require.Equal(t, "c", f.findNamespace("fast").Group)
	require.NotZero(t, f.findNamespace("fast").ActivatedSecondaryId)
}

func TestLossOfOwnerAndSecondaryWaitsForTheRemoteHolders(t *testing.T) {
	f := newSecondaryFixture(t)
	f.stoppedGroups = []string{"a", "c"}
	f.requireTransitionAfter(fastPromiseDuration, func() bool { return f.findNamespace("fast").Group != "a" })
	f.requireEmptyTableAfterOverrun()
	require.Equal(t, "d", f.findNamespace("fast").Group)
}

func TestSecondaryEndsWheneverItsCopyMayBeStale(t *testing.T) {
	registerLog := func(group string) func(*fixture) {
		return func(f *fixture) {
			require.Nil(f.t, f.commitAction(&Command_RegisterLog{&peerpb.LogRegistration{Group: group, LogId: 1, HistoryId: 1}}))
		}
	}
	callAdmin := func(request string) func(*fixture) { return func(f *fixture) { f.requireAdminSuccess(request) } }
	move := func(request string) func(*fixture) {
		return func(f *fixture) {
			f.requireAdminSuccess(request)
			require.NotNil(f.t, f.findNamespace("fast").Secondary, "the move may be aborted")
			f.releaseOwnership("fast")
		}
	}
	for name, change := range map[string]func(*fixture){
		"move":                      move(`move_namespace {name: "fast" region: "c"}`),
		"policy":                    move(`move_namespace {name: "fast" policy: POLICY_MAJORITY}`),
		"maximum TTL":               move(`move_namespace {name: "fast" max_ttl_ms: 12000}`),
		"registration of owner":     registerLog("a"),
		"registration of secondary": registerLog("c"),
		"attestation of owner":      callAdmin(`attest_destroyed {group: "a"}`),
		"attestation of secondary":  callAdmin(`attest_destroyed {region: "c"}`),
		"recovery":                  func(f *fixture) { f.startTerm(true) },
		"removal of secondary": func(f *fixture) {
			f.requireAdminSuccess(`delete_namespace {name: "c" force: true}`)
			f.releaseOwnership("c")
			f.requireAdminSuccess(`remove_group {name: "c"}`)
		},
		"deletion by a lost owner": func(f *fixture) {
			f.requireAdminSuccess(`delete_namespace {name: "fast" force: true}`)
			f.requireFastTakeoverAfter(fastPromiseDuration)
			require.Empty(f.t, f.findNamespace("fast").Group)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSecondaryFixture(t)
			change(f)
			require.NotNil(t, f.findNamespace("fast"))
			require.Nil(t, f.findNamespace("fast").Secondary)
		})
	}
}

func TestOnlyAnUpgradedGroupOfAnotherRegionBecomesSecondary(t *testing.T) {
	f := newFixture(t)
	for _, group := range []string{"a", "b", "c"} {
		require.Nil(t, f.commitAction(&Command_AddFastLease{group}))
	}
	f.requireAdminSuccess(`create_namespace {name: "fast" region: "a" policy: POLICY_FAST failover_regions: ["b", "d"]}`)
	for group, isExpected := range map[string]bool{"a": false, "b": true, "c": false, "d": false, "unknown": false} {
		f.assignSecondary(group)
		require.Equal(t, isExpected, f.findNamespace("fast").Secondary != nil, group)
	}
}

func TestNamespaceWithAShortMaxTTLHasNoSecondary(t *testing.T) {
	f := newFastFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "fast" max_ttl_ms: 3000}`)
	f.releaseOwnership("fast")
	f.runFor(promiseDuration)
	f.assignSecondary("c")
	require.Nil(t, f.findNamespace("fast").Secondary)
	require.Zero(t, f.findNamespace("fast").LeaseOverrunMs)
}

func TestRestoreAssignsNoSecondaryOfTheBackup(t *testing.T) {
	f := newSecondaryFixture(t)
	state, err := NewState(f.config, f.state.Directory)
	require.NoError(t, err)
	restored := (&fixture{state: state}).findNamespace("fast")
	require.Equal(t, meridianv1.Policy_POLICY_FAST, restored.Policy)
	require.Nil(t, restored.Secondary)
	require.Zero(t, restored.LeaseOverrunMs)
}
