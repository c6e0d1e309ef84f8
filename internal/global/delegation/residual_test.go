package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	longName    = "long.job"
	longMaxTTL  = 90 * time.Second
	longOverrun = longMaxTTL - testDuration
)

// useFormat4 gives every voter the last format version without residual validity.
func (f *fixture) useFormat4() {
	const version = 4
	f.state.Version, f.state.Directory.Version = version, version
	for _, voter := range f.voters {
		voter.state.Version, voter.state.Directory.Version = version, version
	}
}

func newResumption(namespace *meridianv1.Namespace) isCommand_Action {
	return &Command_NamespaceReport{&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RESUMABLE, Group: namespace.SuspendedGroup, Namespace: namespace.Name, Epoch: namespace.Epoch,
	}}
}

// newLongFixture adds a namespace with longMaxTTL to group a.
func newLongFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireAdminSuccess(fmt.Sprintf(`create_namespace {name: %q region: "a" max_ttl_ms: %d}`, longName, longMaxTTL.Milliseconds()))
	require.Equal(t, "a", f.findNamespace(longName).Group)
	return f
}

// newSuspendedFixture is newLongFixture just after the expiry of the lease of group a.
func newSuspendedFixture(t *testing.T) *fixture {
	f := newLongFixture(t)
	f.addFastLeases()
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	require.NotEmpty(t, f.findNamespace("a").Group, "the other namespace has an owner at once")
	require.Equal(t, "a", f.findNamespace(longName).SuspendedGroup)
	return f
}

func (f *fixture) requireAssignmentAfter(name string, delay time.Duration) {
	f.t.Helper()
	require.Empty(f.t, f.findNamespace(name).Group)
	f.requireTransitionAfter(delay, func() bool { return f.findNamespace(name).Group != "" })
}

// getSuspendedWait is the rest of the wait in newSuspendedFixture, which returns about a second after the expiry.
func getSuspendedWait() time.Duration { return testDrift.AddMargin(longOverrun) - time.Second/2 }

func TestTakeoverOutlastsTheMaxTTLOfOneNamespace(t *testing.T) {
	f := newSuspendedFixture(t)
	suspended := f.findNamespace(longName)
	require.ErrorContains(t, toError(f.callAdmin(`move_namespace {name: "long.job" region: "b"}`)), "earlier holders")
	require.ErrorContains(t, toError(f.callAdmin(`move_namespace {name: "long.job" max_ttl_ms: 0}`)), "earlier holders")
	require.ErrorContains(t, toError(f.callAdmin(`delete_namespace {name: "long.job"}`)), "earlier holders")
	f.requireAssignmentAfter(longName, getSuspendedWait())
	require.Greater(t, f.findNamespace(longName).TableId, suspended.TableId)
	require.NotNil(t, f.commitAction(newResumption(suspended)))
}

func toError(rejection *Rejection) error {
	if rejection == nil {
		return nil
	}
	return fmt.Errorf("%s: %s", rejection.Status, rejection.Message)
}

func TestMaxTTLWithinTheLeaseDelaysNoTakeover(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`create_namespace {name: "short" region: "a" max_ttl_ms: 5000}`)
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("short")
	require.NotEmpty(t, f.findNamespace("short").Group)
}

func TestLeaseOverrunFallsOnlyWithAChangeOfOwner(t *testing.T) {
	f := newLongFixture(t)
	f.requireAdminSuccess(`set_duration {duration_ms: 2000}`)
	f.requireAdminSuccess(`set_duration {duration_ms: 60000}`)
	require.EqualValues(t, 88_000, f.findNamespace(longName).LeaseOverrunMs)
	f.requireAdminSuccess(`move_namespace {name: "long.job" region: "b"}`)
	f.releaseOwnership(longName)
	require.EqualValues(t, (longMaxTTL - protocol.MaxValidity).Milliseconds(), f.findNamespace(longName).LeaseOverrunMs)
}

func TestSuspendedGroupResumesWithItsTable(t *testing.T) {
	f := newSuspendedFixture(t)
	suspended := f.findNamespace(longName)
	other := suspended.CloneVT()
	other.SuspendedGroup = "b"
	require.NotNil(t, f.commitAction(newResumption(other)))
	require.Nil(t, f.commitAction(newResumption(suspended)))
	resumed := f.findNamespace(longName)
	require.Equal(t, []any{"a", "", suspended.TableId, suspended.TokenFloor}, []any{resumed.Group, resumed.SuspendedGroup, resumed.TableId, resumed.TokenFloor})
}

func (f *fixture) registerNewHistory(group string) {
	f.t.Helper()
	const logID = 7
	require.Nil(f.t, f.commitAction(f.newRegistration(group, logID, 1, 2*f.state.Directory.LongestDurationMs)))
}

func (f *fixture) registerFirstLog(group string) {
	f.t.Helper()
	require.Nil(f.t, f.commitAction(f.newRegistration(group, 7, 0, 0)))
}

func TestNewHistoryEndsTheSuspension(t *testing.T) {
	f := newLongFixture(t)
	f.registerFirstLog("a")
	f.addFastLeases()
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	require.Equal(t, "a", f.findNamespace(longName).SuspendedGroup)
	lateReport := newResumption(f.findNamespace(longName))
	f.registerNewHistory("a")
	require.NotNil(t, f.commitAction(lateReport))
}

func TestNewHistoryOutlastsTheMaxTTL(t *testing.T) {
	f := newLongFixture(t)
	f.registerFirstLog("a")
	f.registerNewHistory("a")
	require.Equal(t, "a", f.findNamespace("a").Group)
	f.requireAssignmentAfter(longName, testDrift.AddMargin(longOverrun))
	require.Equal(t, "a", f.findNamespace(longName).Group)
}

func TestDeletionWithoutAnOwnerOutlastsTheResidualValidity(t *testing.T) {
	f := newSuspendedFixture(t)
	lateReport := newResumption(f.findNamespace(longName))
	f.requireAdminSuccess(`delete_namespace {name: "long.job" force: true}`)
	require.NotNil(t, f.commitAction(lateReport))
	f.requireTransitionAfter(getSuspendedWait(), func() bool { return f.findNamespace(longName) == nil })
}

func TestRestartsOfEveryVoterRepeatLittleOfTheWait(t *testing.T) {
	f := newSuspendedFixture(t)
	for range 4 {
		f.changeLeader()
		f.runFor(testDrift.AddMargin(longOverrun) / 3)
	}
	require.NotEmpty(t, f.findNamespace(longName).Group)
}

func TestTransferDelaysOnlyTheTakeoverOfItsNamespace(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.stoppedGroups = []string{"b"}
	f.runFor(3 * time.Second)
	f.releaseOwnership("a")
	f.requireTransitionAfter(promiseDuration-3*time.Second, func() bool { return f.findNamespace("b").Group != "b" })
	f.requireAssignmentAfter("a", 2*time.Second+ReportInterval)
}

func TestLoweredMaxTTLKeepsTheLongerResidualValidity(t *testing.T) {
	f := newLongFixture(t)
	for _, request := range []string{`max_ttl_ms: 0`, `region: "b"`} {
		f.requireAdminSuccess(`move_namespace {name: "long.job" ` + request + `}`)
		f.releaseOwnership(longName)
	}
	require.Zero(t, f.findNamespace(longName).LeaseOverrunMs)
	f.requireTransitionAfter(testDrift.AddMargin(longMaxTTL), func() bool { return f.findNamespace(longName).ResidualValidity == nil })
}

func TestUpgradeCoversEarlierTransfers(t *testing.T) {
	f := newFixture(t)
	f.useFormat4()
	require.Nil(t, f.commitAction(&Command_Upgrade{Upgrade: 5}))
	require.Equal(t, testDuration, directory.GetResidualRemainder(f.findNamespace("a").ResidualValidity))
	f.requireAdminSuccess(`create_namespace {name: "long.job" region: "a" max_ttl_ms: 60000}`)
	require.Equal(t, "a", f.findNamespace(longName).Group, "no recovery has happened")
}

func TestMaxTTLIsValidated(t *testing.T) {
	f := newLongFixture(t)
	f.addFastLeases()
	for request, expected := range map[string]string{
		`create_namespace {name: "x" region: "a" max_ttl_ms: 20001}`:       `starts with "long."`,
		`create_namespace {name: "long.x" region: "a" max_ttl_ms: 300001}`: "must be from 1s to 5m0s",
		`move_namespace {name: "a" max_ttl_ms: 999}`:                       "must be from 1s to 5m0s",
		`move_namespace {name: "long.job" policy: POLICY_FAST}`:            "under the policy fast",
	} {
		require.ErrorContains(t, toError(f.callAdmin(request)), expected, request)
	}
	f.useFormat4()
	require.ErrorContains(t, toError(f.callAdmin(`move_namespace {name: "a" max_ttl_ms: 5000}`)), "every node is upgraded")
}

func (f *fixture) addFastLeases() {
	for _, group := range f.state.Directory.Groups {
		require.Nil(f.t, f.commitAction(&Command_AddFastLease{group.Name}))
	}
}

// newAwaitedSourceFixture has just moved namespace a to group b.
func newAwaitedSourceFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.addFastLeases()
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.releaseOwnership("a")
	require.Equal(t, LeaseID{"a", policyAnyPeer}, getSourceLease(f.findNamespace("a")))
	return f
}

func TestResidualValidityStartsOnceTheSourceHasTheOutcome(t *testing.T) {
	f := newAwaitedSourceFixture(t)
	transferIndex := protocol.DirectoryIndex(f.index)
	f.reports.registeredIndexes["a"] = transferIndex - 1
	f.runFor(2 * promiseDuration)
	require.Nil(t, f.commitAction(&Command_AdvanceResiduals{&ResidualProgress{Index: uint64(transferIndex), ElapsedMs: 60_000}}))
	require.True(t, directory.AwaitsSource(f.findNamespace("a")))

	f.requireAdminSuccess(`move_namespace {name: "a" region: "c"}`)
	require.NotNil(t, f.commitAction(newOwnershipRelease(f.findNamespace("a"))), "a second source")
	f.reports.registeredIndexes["a"] = transferIndex
	f.requireTransitionAfter(promiseDuration, func() bool { return f.findNamespace("a").ResidualValidity == nil })
}

func TestLeaseOfALostSourceExpires(t *testing.T) {
	f := newAwaitedSourceFixture(t)
	f.stoppedGroups = []string{"a"}
	f.requireTransitionAfter(promiseDuration, func() bool { return f.findNamespace("a").ResidualValidity == nil })
}

func TestResidualValidityOutlastsTheOverrunOfALostSource(t *testing.T) {
	f := newLongFixture(t)
	f.addFastLeases()
	f.requireAdminSuccess(`move_namespace {name: "long.job" region: "b" max_ttl_ms: 0}`)
	f.releaseOwnership(longName)
	f.runFor(2 * promiseDuration)
	f.stoppedGroups = []string{"a"}
	f.runFor(testDrift.AddMargin(longMaxTTL) - time.Second)
	require.False(t, directory.AwaitsSource(f.findNamespace(longName)))
	require.NotNil(t, f.findNamespace(longName).ResidualValidity)
}

func TestDestinationOfAnEarlierFormatAwaitsNoSource(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	require.False(t, f.findNamespace("a").Move.RecordsSource)
}

// Such a group discards the table. After its upgrade, it would resume with an empty one, and repeat its tokens.
func TestGroupOfAnEarlierFormatCannotResume(t *testing.T) {
	f := newLongFixture(t)
	f.stoppedGroups = []string{"a"}
	f.requireTakeoverAfterPromise("a")
	f.addFastLeases()
	namespace := f.findNamespace(longName).CloneVT()
	require.NotNil(t, namespace.ResidualValidity)
	namespace.SuspendedGroup = "a"
	require.NotNil(t, f.commitAction(newResumption(namespace)))
}
