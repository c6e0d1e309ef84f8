package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var fastPromiseDuration = testDrift.AddMargin(directory.DefaultFastDuration)

// newFastFixture gives each group a fast lease, and group a the fast namespace "fast".
func newFastFixture(t testing.TB) *fixture {
	f := newFixture(t)
	for _, group := range f.state.Directory.Groups {
		require.Nil(t, f.commitAction(&Command_AddFastLease{group.Name}))
	}
	f.runFor(2 * promiseDuration)
	f.requireAdminSuccess(`create_namespace {name: "fast" region: "a" policy: POLICY_FAST}`)
	return f
}

func (f *fixture) requireFastTakeoverAfter(delay time.Duration) {
	f.t.Helper()
	f.stoppedGroups = []string{"a"}
	f.requireTransitionAfter(delay, func() bool { return f.findNamespace("fast").Group != "a" })
}

func TestFastTakeoverWaitsOnlyForItsOwnLease(t *testing.T) {
	f := newSecondaryFixture(t)
	f.requireFastTakeoverAfter(fastPromiseDuration)
	require.NotEmpty(t, f.findNamespace("fast").Group)
	require.Equal(t, "a", f.findNamespace("a").Group)
}

func TestRestartedReplicasAssumeTheLongestFastDuration(t *testing.T) {
	for name, test := range map[string]struct {
		prepareView func(*meridianv1.Directory)
		expected    time.Duration
	}{
		"current view":               {func(*meridianv1.Directory) {}, fastPromiseDuration},
		"view of an earlier release": {func(view *meridianv1.Directory) { view.FastDurationMs, view.LongestFastDurationMs = 0, 0 }, promiseDuration},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFastFixture(t)
			view := f.state.Directory.CloneVT()
			test.prepareView(view)
			f.restartReplica("b", view)
			require.InDelta(t, test.expected.Milliseconds(), findFastPromise(f.replicas["b"].ListPromises(f.now)).RemainingMs, 1)
		})
	}
}

// A transfer before the restart may have left holders with deadlines from a longer lease.
func TestRestartedVoterAssumesTheLongestDurationOfAnyPolicy(t *testing.T) {
	f := newFastFixture(t)
	f.restartVoter("b")
	require.InDelta(t, promiseDuration.Milliseconds(), findFastPromise(f.voters["b"].ListPromises(f.now)).RemainingMs, 1)
}

func findFastPromise(promises []*meridianv1.LeaseStatus) *meridianv1.LeaseStatus {
	for _, promise := range promises {
		if promise.Group == "a" && promise.Policy == policyFast {
			return promise
		}
	}
	return nil
}

func TestLongestFastDurationCoversEveryRunningLease(t *testing.T) {
	f := newFastFixture(t)
	f.requireAdminSuccess(`set_duration {duration_ms: 8000 policy: POLICY_FAST}`)
	f.runFor(2 * promiseDuration)
	f.requireAdminSuccess(`set_duration {duration_ms: 2000 policy: POLICY_FAST}`)
	f.runFor(ReportInterval)
	require.EqualValues(t, 8000, f.state.Directory.LongestFastDurationMs)
	require.EqualValues(t, testDuration.Milliseconds(), f.findAnyPeerLease("a").Terms.DurationMs)

	f.runFor(2 * promiseDuration)
	require.EqualValues(t, 2000, f.state.Directory.LongestFastDurationMs)
	f.requireFastTakeoverAfter(testDrift.AddMargin(2 * time.Second))
}

func TestFastDurationNeverExceedsTheDelegationDuration(t *testing.T) {
	f := newFastFixture(t)
	require.Contains(t, f.callAdmin(`set_duration {duration_ms: 9001 policy: POLICY_FAST}`).Message, "must not exceed the delegation duration (9s)")
	require.Contains(t, f.callAdmin(`set_duration {duration_ms: 2000 policy: POLICY_MAJORITY}`).Message, `only "fast" has a duration of its own`)
	for delegationMs, expected := range map[string]uint32{"2000": 2000, "9000": 3500} {
		f.requireAdminSuccess(`set_duration {duration_ms: ` + delegationMs + `}`)
		f.runFor(3 * promiseDuration)
		require.Equal(t, expected, directory.FindLease(f.findGroup("a"), policyFast).Terms.DurationMs)
		require.Equal(t, expected, f.state.Directory.LongestFastDurationMs)
	}
}

func TestOnlyAnUpgradedGroupGetsAFastLease(t *testing.T) {
	f := newFixture(t)
	for _, group := range []string{"a", "b"} {
		report := &peerpb.AcceptorReport{Members: f.findGroup(group).Members, SupportsFastLease: group == "a"}
		f.reports.Record(getReplicaID(group), report, f.now)
	}
	for _, command := range f.planCommands() {
		f.commitAction(command.Action)
	}
	f.runFor(time.Second)
	require.Nil(t, directory.FindLease(f.findGroup("b"), policyFast))

	f.requireAdminSuccess(`create_namespace {name: "fast" region: "a" policy: POLICY_FAST}`)
	for _, request := range []string{
		`create_namespace {name: "other" region: "b" policy: POLICY_FAST}`,
		`move_namespace {name: "b" policy: POLICY_FAST}`,
		`move_namespace {name: "fast" region: "b"}`,
	} {
		rejection := f.callAdmin(request)
		require.NotNil(t, rejection, request)
		require.Contains(t, rejection.Message, `group "b"`)
		require.Positive(t, rejection.RetryAfter)
	}
	f.stoppedGroups = []string{"a"}
	f.runFor(2 * promiseDuration)
	require.Empty(t, f.findNamespace("fast").Group)
}

func TestRestoreKeepsTheFastPolicyAndItsDuration(t *testing.T) {
	f := newFastFixture(t)
	f.requireAdminSuccess(`set_duration {duration_ms: 5000 policy: POLICY_FAST}`)
	f.requireAdminSuccess(`create_namespace {name: "old" region: "b" policy: POLICY_FAST}`)
	state, err := NewState(f.config, f.state.Directory)
	require.NoError(t, err)
	f = &fixture{t: t, index: initialIndex, state: state}
	f.startTerm(false)
	for _, group := range state.Directory.Groups {
		require.Nil(t, f.commitAction(&Command_RecoveryReport{&peerpb.RecoveryReport{
			Group: &meridianv1.RecoveryGroup{Name: group.Name}, Recovery: f.state.Directory.Recovery, SupportsFastLease: group.Name != "b",
		}}))
	}
	require.Nil(t, f.commitAction(&Command_FinishRestore{&FinishRestoreCommand{RecoveryId: f.state.Directory.Recovery.Id}}))
	require.Equal(t, LeaseID{"a", policyFast}, getOwnerLease(f.findNamespace("fast")))
	require.EqualValues(t, 5000, directory.FindLease(f.findGroup("a"), policyFast).Terms.DurationMs)
	require.Empty(t, f.findNamespace("old").Group, "a group of an earlier release would stop at the policy")
}

func TestNewLogOfAGroupWaitsForItsFastNamespaces(t *testing.T) {
	f := newFastFixture(t)
	require.Nil(t, f.commitAction(&Command_RegisterLog{&peerpb.LogRegistration{Group: "a", LogId: 1}}))
	f.requireAdminSuccess(`delete_namespace {name: "a" force: true}`)
	f.releaseOwnership("a")
	require.Contains(t, f.state.CheckLogRegistration(&peerpb.LogRegistration{Group: "a", LogId: 2, ReplacedLogId: 1}).Message, "still has namespaces")
}
