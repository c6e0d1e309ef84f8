package delegation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/cli/backup"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var recoveryWait = testDrift.AddMargin(protocol.MaxDelegationDuration)

func (f *fixture) startTerm(isUnproven bool) {
	f.changeLeader()
	require.Nil(f.t, f.commitAction(&Command_StartTerm{&StartTermCommand{Term: f.index, BranchId: uint64(f.now) + f.index<<50, Unproven: isUnproven}}))
}

// initializeAgain returns the fixture of a new log in regions, at the time of f.
func (f *fixture) initializeAgain(previous *meridianv1.Directory, regions ...string) *fixture {
	next := newStartingFixture(f.t, regions...)
	state, err := NewState(next.config, previous)
	require.NoError(f.t, err)
	next.now, next.state = f.now, state
	next.startTerm(false)
	for _, region := range regions {
		next.restartReplica(region, next.state.Directory)
	}
	for _, node := range next.members {
		next.restartVoter(node)
	}
	return next
}

func newRecoveryReport(recovery *meridianv1.Recovery, group string, runningPolicies ...meridianv1.Policy) isCommand_Action {
	reported := &meridianv1.RecoveryGroup{Name: group, Intact: len(runningPolicies) > 0, RunningPolicies: runningPolicies}
	return &Command_RecoveryReport{&peerpb.RecoveryReport{Recovery: recovery, Group: reported}}
}

// reportRecovery reports each of groups as intact, unless runningPolicies is empty.
func (f *fixture) reportRecovery(runningPolicies []meridianv1.Policy, groups ...string) {
	f.t.Helper()
	for _, group := range groups {
		require.Nil(f.t, f.commitAction(newRecoveryReport(f.state.Directory.Recovery, group, runningPolicies...)))
	}
}

func (f *fixture) requireOwnerAfter(wait time.Duration, name string) {
	f.t.Helper()
	f.requireTransitionAfter(wait, func() bool { return f.findNamespace(name).Group != "" })
}

func TestNewLogWaitsForEveryGroupAndThenForEveryGrant(t *testing.T) {
	old := newFixture(t)
	old.requireAdminSuccess(`create_namespace {name: "p" region: "b" policy: POLICY_PINNED failover_regions: "c"}`)
	f := old.initializeAgain(old.state.Directory, "a", "b", "c")
	require.NotZero(t, f.state.Directory.LogId)
	f.reportRecovery(nil, "a", "b", "c")
	f.requireAdminSuccess(`attest_destroyed {region: "d"}`)
	f.runFor(2 * recoveryWait)
	for _, request := range []string{`create_namespace {name: "n" region: "a"}`, `remove_group {name: "e"}`} {
		require.Contains(t, f.callAdmin(request).Message, "groups: e", "only the backup lists group e")
	}
	require.NotNil(t, f.commitAction(newRecoveryReport(&meridianv1.Recovery{Id: 7}, "e")))

	f.requireAdminSuccess(`attest_destroyed {group: "e"}`)
	f.requireOwnerAfter(recoveryWait, "a")
	require.Equal(t, LeaseID{"b", policyPinned}, getOwnerLease(f.findNamespace("p")))
	for _, saved := range old.state.Directory.Namespaces {
		require.NotEmpty(t, f.findNamespace(saved.Name).Group)
		require.Greater(t, f.findNamespace(saved.Name).TokenFloor, old.state.Directory.TokenLimit)
	}
}

func TestNewLogOutlastsWhatASurvivorReports(t *testing.T) {
	f := newFixture(t).initializeAgain(&meridianv1.Directory{}, "a")
	known := f.state.Directory.Recovery.CloneVT()
	directory.RaiseRecoveryBounds(known, &meridianv1.Directory{
		LongestDurationMs: 120_000, TokenLimit: maxWallClock, Groups: []*meridianv1.Group{{Name: "z", Region: "z"}},
	})
	require.Nil(t, f.commitAction(newRecoveryReport(known, "a")))
	require.True(t, f.state.IsFrozen())
	f.requireAdminSuccess(`attest_destroyed {region: "z"}`)
	f.requireOwnerAfter(2*recoveryWait, "a")
	require.EqualValues(t, maxWallClock, f.findNamespace("a").TokenFloor)
}

func TestReleasedBackupIsRestoredTwiceWithRisingTokens(t *testing.T) {
	for _, generation := range []uint32{0, 20} {
		saved, err := backup.Read("testdata/backup-v1.json", "")
		require.NoError(t, err)
		saved.Generation = generation
		f, highest := newStartingFixture(t, "a"), int64(getGenerationLimit(generation))
		for range 2 {
			f = f.initializeAgain(saved, "a", "b", "c", "d", "e")
			f.reportRecovery(nil, "a", "b", "c", "d", "e")
			f.runFor(recoveryWait + time.Second)
			for range 20 {
				f.requireAdminSuccess(`create_namespace {name: "later" region: "a"}`)
				require.GreaterOrEqual(t, f.findNamespace("later").TokenFloor, highest)
				highest = f.findNamespace("later").TokenLimit
				f.requireAdminSuccess(`delete_namespace {name: "later"}`)
				f.releaseOwnership("later")
			}
		}
	}
}

func TestNewLogNeedsAPlausibleWallClock(t *testing.T) {
	f := newFixture(t).initializeAgain(&meridianv1.Directory{}, "a")
	f.wallClockError = -minWallClock
	f.reportRecovery(nil, "a")
	f.runFor(2 * recoveryWait)
	require.Empty(t, f.findNamespace("a").Group)
	f.wallClockError = 0
	f.runFor(time.Second)

	f.wallClockError = -minWallClock
	f.requireAdminSuccess(`create_namespace {name: "n" region: "a"}`)
	require.Greater(t, f.findNamespace("n").TokenFloor, int64(minWallClock))
}

func TestTokenRangesRiseUnderAnyWallClock(t *testing.T) {
	const year = 365 * 24 * time.Hour
	f := newFixture(t)
	for _, wallClockError := range []time.Duration{0, -year, time.Hour, 0, 230 * year, 0, 160 * year, -50 * year, 0} {
		previous := f.findNamespace("a")
		f.wallClockError = wallClockError
		require.Nil(t, f.requestTokens("a"))
		next := f.findNamespace("a")
		require.GreaterOrEqual(t, next.TokenFloor, previous.TokenLimit)
		require.GreaterOrEqual(t, next.TokenLimit-next.TokenFloor, int64(minRangeSize))
		require.Less(t, next.TokenLimit, int64(maxWallClock))
	}
}

func TestUnprovenLogContinuesIfEveryGroupIsIntact(t *testing.T) {
	f := newFixture(t)
	expected := f.findNamespace("a")
	f.startTerm(true)
	f.stoppedGroups = []string{"a"}
	f.reportRecovery(policies, "b", "c", "d", "e")
	f.runFor(2 * recoveryWait)
	require.NotNil(t, f.commitAction(&Command_Revoke{f.getAnyPeerEpoch("a")}))
	f.reportRecovery([]meridianv1.Policy{policyPinned}, "a")
	require.Nil(t, f.state.Directory.Recovery)
	require.True(t, expected.EqualVT(f.findNamespace("a")))
}

func TestUnprovenLogKeepsOnlyRunningLeasesIfAGroupIsUnprovenToo(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`move_namespace {name: "d" region: "e"}`)
	previous := f.state.Directory
	f.startTerm(true)
	f.reportRecovery(nil, "a")
	f.reportRecovery([]meridianv1.Policy{policyPinned}, "b")
	f.reportRecovery(policies, "d", "e")
	f.requireAdminSuccess(`attest_destroyed {region: "c"}`)
	for _, name := range []string{"a", "b", "c", "d"} {
		require.Empty(t, f.findNamespace(name).Group, name)
	}
	f.reportRecovery(nil, "a", "b", "d", "e")
	f.requireOwnerAfter(shortRecoveryWait, "a")
	require.Equal(t, previous.LogId, f.state.Directory.LogId)
	require.True(t, directory.FindNamespace(previous, "e").EqualVT(f.findNamespace("e")))
}

func TestContradictedLogStartsAgainOnce(t *testing.T) {
	f := newFixture(t)
	f.startTerm(true)
	contradiction := &Command_RecoveryReport{&peerpb.RecoveryReport{Contradicted: directory.GetPosition(f.state.Directory).ToMessage()}}
	require.Nil(t, f.commitAction(contradiction))
	require.NotZero(t, f.state.Directory.LogId)
	require.Empty(t, f.findNamespace("a").Group)
	require.NotNil(t, f.commitAction(contradiction))
}

func TestOnlyABarrierRoundAwaitsConfiguredGroups(t *testing.T) {
	for _, isIntact := range []bool{true, false} {
		f := newFixture(t)
		start := &StartTermCommand{Term: 9, BranchId: 9, Unproven: true, ConfiguredGroups: []*meridianv1.RecoveryGroup{{Name: "z", Region: "z"}}}
		require.Nil(t, f.commitAction(&Command_StartTerm{start}))
		f.reportRecovery(policies, "b", "c", "d", "e")
		if isIntact {
			f.reportRecovery(policies, "a")
			require.Nil(t, f.state.Directory.Recovery)
		} else {
			f.reportRecovery(nil, "a", "a", "b", "c", "d", "e")
			require.Contains(t, f.callAdmin(`create_namespace {name: "n" region: "a"}`).Message, "groups: z")
		}
	}
}

func TestAddedGroupRegistersOnceAnEarlierGroupHasAppliedIt(t *testing.T) {
	f := newStartingFixture(t, "a", "b")
	require.True(t, f.coordinator.IsGroupRecorded(f.state, "a"), "every state of the log lists a founding group")
	f.config.Nodes = append(f.config.Nodes, config.Node{Name: "z", Region: "z", Group: "z"})
	f.requireAdminSuccess(`add_group {name: "z" region: "z"}`)
	f.restartReplica("z", f.state.Directory)
	f.runAcceptor(getReplicaID("z"), f.replicas["z"])
	f.unresponsiveNodes = []string{"a", "b"}
	f.runFor(time.Second)
	require.False(t, f.coordinator.IsGroupRecorded(f.state, "z"))
	f.unresponsiveNodes = []string{"a"}
	f.runFor(time.Second)
	require.True(t, f.coordinator.IsGroupRecorded(f.state, "z"))
}

// newRecoveredFixture returns a log whose tokens have just started from the wall clock.
func newRecoveredFixture(t *testing.T) *fixture {
	f := newFixture(t).initializeAgain(&meridianv1.Directory{}, "a", "b")
	f.reportRecovery(nil, "a", "b")
	f.requireOwnerAfter(recoveryWait, "b")
	return f
}

func (f *fixture) requireTokensWithinLead() {
	f.t.Helper()
	require.LessOrEqual(f.t, f.state.Directory.TokenLimit, minWallClock+int64(f.now)+tokenLead)
}

func TestRapidMovesDoNotOutrunTheWallClock(t *testing.T) {
	f := newRecoveredFixture(t)
	for moveIndex := range 100 {
		f.requireAdminSuccess(fmt.Sprintf(`move_namespace {name: "a" region: %q}`, []string{"b", "a"}[moveIndex%2]))
		f.releaseOwnership("a")
		f.runFor(ReportInterval)
	}
	f.requireTokensWithinLead()
}

func TestTokenRangesGrowWithTheWallClock(t *testing.T) {
	const tokensPerDay = 180_000 * 24 * 3600
	f, entryCount := newRecoveredFixture(t), 0
	getDaysOfTokens := func() int64 {
		return (f.findNamespace("a").TokenLimit - f.findNamespace("a").TokenFloor) / tokensPerDay
	}
	advanceClock := func(duration time.Duration) {
		for range duration / time.Second {
			if f.now = f.now.Add(time.Second); f.state.HasShortTokenRange(minWallClock + int64(f.now)) {
				require.Nil(t, f.commitAction(&Command_GrowTokenRanges{true}))
				f.requireTokensWithinLead()
				entryCount++
			}
		}
	}
	advanceClock(time.Hour)
	require.Greater(t, getDaysOfTokens(), int64(31))
	advanceClock(24 * time.Hour)
	require.Greater(t, getDaysOfTokens(), int64(550))
	require.Less(t, entryCount, 15)

	f.runFor(time.Second)
	f.requireAdminSuccess(`move_namespace {name: "a" region: "b"}`)
	f.releaseOwnership("a")
	require.Greater(t, getDaysOfTokens(), int64(550), "a new owner needs no time to reach that size")
}

func TestOnlyTheFirstRoundWithoutAPredecessorHasNoWait(t *testing.T) {
	for name, test := range map[string]struct {
		isUnproven    bool
		reportedLimit int64
		expectedOwner string
	}{
		"first round":             {expectedOwner: "a"},
		"unproven history":        {isUnproven: true},
		"group of an earlier log": {reportedLimit: minWallClock},
	} {
		f := newStartingFixture(t, "a").initializeAgain(nil, "a")
		f.runFor(time.Second)
		require.Empty(t, f.findNamespace("a").Group, name)
		f.startTerm(test.isUnproven)
		for f.state.IsFrozen() {
			reported := f.state.Directory.Recovery.CloneVT()
			directory.RaiseRecoveryBounds(reported, &meridianv1.Directory{TokenLimit: test.reportedLimit})
			require.Nil(t, f.commitAction(newRecoveryReport(reported, "a")))
		}
		f.runFor(time.Second)
		require.Equal(t, test.expectedOwner, f.findNamespace("a").Group, name)
		require.NotZero(t, f.state.Directory.LogId)
	}
}
