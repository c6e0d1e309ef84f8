package delegation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// peakRate is the number of operations per second of a busy namespace.
const peakRate = 180_000

func getRangeSize(namespace *meridianv1.Namespace) int64 {
	return namespace.TokenLimit - namespace.TokenFloor
}

// requestTokens reports that the owner needs a longer range.
func (f *fixture) requestTokens(name string) *Rejection {
	namespace := f.findNamespace(name)
	return f.commitAction(&Command_NamespaceReport{&peerpb.NamespaceReport{
		Kind: peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_EPOCH_NEEDED, Group: namespace.Group, Namespace: name,
		Epoch: namespace.Epoch,
	}})
}

func requireDisjointRanges(t *testing.T, state *State) {
	namespaces := slices.SortedFunc(slices.Values(state.Directory.Namespaces), func(a, b *meridianv1.Namespace) int {
		return cmp.Compare(a.TokenFloor, b.TokenFloor)
	})
	var previousLimit int64
	for _, namespace := range namespaces {
		if namespace.TokenFloor < previousLimit || getRangeSize(namespace) <= 0 {
			t.Fatalf("the range of {%v} must be above %d, and not empty", namespace, previousLimit)
		}
		previousLimit = namespace.TokenLimit
	}
	require.LessOrEqual(t, previousLimit, state.Directory.TokenLimit)
}

func TestRangesOfAllNamespacesAreDisjoint(t *testing.T) {
	f := newRecoveredFixture(t)
	for _, step := range []func(){
		func() { f.requireAdminSuccess(`create_namespace {name: "orders" region: "b"}`) },
		func() { f.requireAdminSuccess(`create_namespace {name: "trades" region: "b"}`) },
		func() { require.Nil(t, f.requestTokens("a")) },
		func() { f.now = f.now.Add(time.Minute); require.Nil(t, f.commitAction(&Command_GrowTokenRanges{true})) },
	} {
		previousLimit := f.state.Directory.TokenLimit
		step()
		require.Greater(t, f.state.Directory.TokenLimit, previousLimit)
		requireDisjointRanges(t, f.state)
	}
}

func TestMoveKeepsItsRangeUnderAnyWallClock(t *testing.T) {
	f := newFixture(t)
	previous, cursor := f.findNamespace("a"), f.state.Directory.TokenLimit
	for i, wallClockError := range []time.Duration{0, -time.Minute, time.Hour, -time.Hour} {
		f.wallClockError = wallClockError
		f.requireAdminSuccess(fmt.Sprintf(`move_namespace {name: "a" region: %q}`, []string{"b", "a"}[i%2]))
		f.releaseOwnership("a")
		moved := f.findNamespace("a")
		require.Equal(t, previous.Epoch+uint64(i)+1, moved.Epoch)
		require.Equal(t, [3]int64{previous.TokenFloor, previous.TokenLimit, cursor},
			[3]int64{moved.TokenFloor, moved.TokenLimit, f.state.Directory.TokenLimit})
	}
}

func TestCreationsDoNotOutrunTheWallClock(t *testing.T) {
	f := newFixture(t)
	f.state.Directory.TokenLimit = minWallClock + int64(f.now) + shareLead // No tokens are available.
	for i := range 300 {
		f.requireAdminSuccess(fmt.Sprintf(`create_namespace {name: "n%d" region: "b"}`, i))
	}
	requireDisjointRanges(t, f.state)
	require.Less(t, f.state.Directory.TokenLimit, minWallClock+int64(f.now)+tokenLead)
}

func TestRecoveringLogAssignsNoRange(t *testing.T) {
	f := newFixture(t)
	f.state.Restoring, f.now = true, f.now.Add(time.Hour)
	cursor := f.state.Directory.TokenLimit
	require.NotNil(t, f.requestTokens("a"))
	require.False(t, f.state.HasShortTokenRange(minWallClock+int64(f.now)))
	require.Nil(t, f.commitAction(&Command_GrowTokenRanges{true}))
	require.Equal(t, cursor, f.state.Directory.TokenLimit)
}

func TestNewHistoryGetsNoRangeDuringARecovery(t *testing.T) {
	const logID = 7
	f := newFixture(t)
	require.Nil(t, f.commitAction(f.newRegistration("a", logID, 0, 0)))
	registration := f.newRegistration("a", logID, 1, 2*f.state.Directory.LongestDurationMs)
	f.state.Restoring = true
	require.NotNil(t, f.commitAction(registration))
	f.state.Restoring = false
	require.Nil(t, f.commitAction(registration))
}

func TestUpgradeReplacesOverlappingRanges(t *testing.T) {
	f := newFixture(t)
	f.state.Version, f.state.Directory.Version = tokenCursorVersion-1, tokenCursorVersion-1
	for _, namespace := range f.state.Directory.Namespaces {
		namespace.TokenFloor, namespace.TokenLimit, namespace.TokenWeight = minWallClock, minWallClock+maxRangeSize, 0
	}
	f.state.Directory.TokenLimit, f.now = minWallClock+maxRangeSize, f.now.Add(30*24*time.Hour)
	wallClock := minWallClock + int64(f.now)
	require.False(t, f.state.HasShortTokenRange(wallClock))
	require.Nil(t, f.commitAction(&Command_Upgrade{tokenCursorVersion}))
	require.True(t, f.state.HasShortTokenRange(wallClock))
	require.Nil(t, f.commitAction(&Command_GrowTokenRanges{true}))
	requireDisjointRanges(t, f.state)
	require.EqualValues(t, maxRangeSize, getRangeSize(f.findNamespace("a")))
	require.False(t, f.state.HasShortTokenRange(wallClock))
}

func TestNewLeaderWithoutAWallClockAssignsAFullRange(t *testing.T) {
	f := newFixture(t)
	f.now = f.now.Add(24 * time.Hour)
	require.Nil(t, f.commitAction(&Command_GrowTokenRanges{true}))
	next := &transition{State: f.state.CloneVT()}
	namespace := next.Directory.Namespaces[0]
	require.Nil(t, next.startTokenRange(namespace))
	require.Greater(t, getRangeSize(namespace), int64(peakRate*31*24*3600))
}

// The test omits Apply, which copies the state, so that it can have many namespaces.
func TestBusyNamespaceAmongManyGetsAMonthOfTokens(t *testing.T) {
	const monthOfTokens = peakRate * 31 * 24 * 3600
	for _, namespaceCount := range []int{5, 25, 100, 4096, 65536} {
		state := &State{Version: tokenCursorVersion, TokenFloor: minWallClock, Directory: &meridianv1.Directory{}}
		for range namespaceCount {
			state.Directory.Namespaces = append(state.Directory.Namespaces, &meridianv1.Namespace{Group: "a"})
		}
		clockToken, busy := protocol.Token(minWallClock), state.Directory.Namespaces[0]
		startEntry := func() *transition { return &transition{State: state, clockToken: clockToken} }
		assignAll := func() {
			entry := startEntry()
			for _, namespace := range state.Directory.Namespaces {
				if rejection := entry.startTokenRange(namespace); rejection != nil {
					t.Fatal(rejection.Message)
				}
			}
			requireDisjointRanges(t, state)
		}
		assignAll()
		var revision int64
		var lastShortAge time.Duration
		for age := time.Duration(0); age < 5*24*time.Hour; {
			step := max(age/32, time.Second).Truncate(time.Second)
			age += step
			clockToken += protocol.Token(step)
			revision = max(revision, busy.TokenFloor) + peakRate*int64(step/time.Second)
			if directory.NeedsTokenRange(busy, protocol.Token(revision)) {
				startEntry().extendTokenRange(busy)
			}
			if state.hasShortShare(clockToken) {
				startEntry().growTokenRanges()
			}
			if busy.TokenLimit-max(revision, busy.TokenFloor) < monthOfTokens {
				lastShortAge = age
			}
			require.LessOrEqual(t, state.getTokenCursor(), clockToken+tokenLead)
		}
		t.Logf("with %d namespaces, the busy one has a month of tokens after %s", namespaceCount, lastShortAge)
		require.Less(t, lastShortAge, 4*time.Hour)
		assignAll()
		require.Greater(t, getRangeSize(busy), int64(monthOfTokens), "after a takeover of all %d", namespaceCount)
		require.LessOrEqual(t, state.getTokenCursor(), clockToken+tokenLead)
	}
}

// A log keeps the earlier format during a rolling upgrade.
func TestRapidMovesBeforeTheCursorRaiseTokensWithinTheLead(t *testing.T) {
	f := newRecoveredFixture(t)
	f.state.Version, f.state.Directory.Version = tokenCursorVersion-1, tokenCursorVersion-1
	for moveIndex := range 100 {
		previousLimit := f.findNamespace("a").TokenLimit
		f.requireAdminSuccess(fmt.Sprintf(`move_namespace {name: "a" region: %q}`, []string{"b", "a"}[moveIndex%2]))
		f.releaseOwnership("a")
		require.GreaterOrEqual(t, f.findNamespace("a").TokenFloor, previousLimit)
		f.runFor(ReportInterval)
	}
	require.False(t, f.state.HasTokenCursor())
	f.requireTokensWithinLead()
}

func TestCreationsAndDeletionsDoNotOutrunTheWallClock(t *testing.T) {
	f := newFixture(t)
	f.state.Directory.TokenLimit = minWallClock + int64(f.now) + shareLead
	for range 2000 {
		f.requireAdminSuccess(`create_namespace {name: "temporary" region: "b"}`)
		f.requireAdminSuccess(`delete_namespace {name: "temporary" force: true}`)
		f.releaseOwnership("temporary")
		f.now = f.now.Add(time.Millisecond)
	}
	require.Less(t, f.state.Directory.TokenLimit, minWallClock+int64(f.now)+tokenLead)
}
