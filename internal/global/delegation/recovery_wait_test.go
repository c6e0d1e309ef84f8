package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var shortRecoveryWait = testDrift.AddMargin(protocol.MaxValidity)

// cutClusterPower completes the verifying and the barrier round, with no group intact.
func (f *fixture) cutClusterPower() {
	for f.startTerm(true); f.state.IsFrozen(); {
		f.reportRecovery(nil, directory.ListAwaitedGroups(f.state.Directory.Recovery)[0].Name)
	}
}

func (f *fixture) reportBarrier(sender quorum.AcceptorID, recoveryID uint64, age time.Duration) time.Duration {
	barrier := &peerpb.RecoveryBarrier{RecoveryId: recoveryID, AgeMs: clock.ToMilliseconds(age), ReplicaSetHash: f.config.HashReplicaSet()}
	f.coordinator.reports.Record(sender, &peerpb.AcceptorReport{RecoveryBarrier: barrier}, f.now)
	return f.coordinator.GetRecoveryRemainder(f.state, f.config, f.now)
}

// reportBarriers returns the remainder of the wait after each of groups, and a voter, has reported age.
func (f *fixture) reportBarriers(recoveryID uint64, age time.Duration, groups ...string) time.Duration {
	for _, group := range groups {
		f.reportBarrier(getReplicaID(group), recoveryID, age)
	}
	return f.reportBarrier(quorum.AcceptorID{Node: "voter"}, recoveryID, age)
}

func TestWaitCountsFromTheLatestBarrierOfAnyGroup(t *testing.T) {
	f := newFixture(t)
	f.cutClusterPower()
	f.runFor(time.Second)
	id := f.state.Directory.Recovery.Id
	full := f.reportBarriers(id, 0)
	require.Equal(t, full, f.reportBarriers(id, time.Hour, "a", "b", "c", "d"))
	require.Equal(t, full, f.reportBarriers(id+1, time.Hour, "e"))
	require.Equal(t, testDrift.AddMargin(time.Second), f.reportBarriers(id, protocol.MaxValidity-time.Second, "e"))
}

func TestBarrierCountsOnlyForTheReplicasThatAVoterHasHadAsLong(t *testing.T) {
	f := newFixture(t)
	f.cutClusterPower()
	f.runFor(time.Second)
	id, groups := f.state.Directory.Recovery.Id, []string{"a", "b", "c", "d", "e"}
	require.Zero(t, f.reportBarriers(id, time.Hour, groups...))
	require.Greater(t, f.reportBarrier(quorum.AcceptorID{Node: "voter"}, id, 0), protocol.MaxValidity)

	f.config.Nodes = append(f.config.Nodes, config.Node{Name: "added", Region: "a", Group: "a"})
	require.Greater(t, f.reportBarriers(id, time.Hour, groups[1:]...), protocol.MaxValidity)
}

func TestBarriersDoNotShortenTheWaitForAnAttestedGroup(t *testing.T) {
	f := newFixture(t)
	f.requireAdminSuccess(`attest_destroyed {group: "e"}`)
	f.cutClusterPower()
	f.runFor(time.Second)
	require.Greater(t, f.reportBarriers(f.state.Directory.Recovery.Id, time.Hour, "a", "b", "c", "d"), protocol.MaxValidity)
}

func TestLogOfAnEarlierFormatWaitsForItsLongerValidity(t *testing.T) {
	f := newFixture(t)
	f.state.Version, f.state.Directory.Version = shortValidityVersion-1, shortValidityVersion-1
	f.cutClusterPower()
	f.requireOwnerAfter(recoveryWait, "a")
}

func TestShortWaitExceedsUnknownTokensDespiteAWallClockSetback(t *testing.T) {
	f := newFixture(t)
	f.runFor(time.Minute)
	highestUnknownToken := minWallClock + int64(f.now.Add(time.Hour)) + tokenLead
	f.wallClockError = time.Hour - maxWallClockSetback
	f.cutClusterPower()
	f.requireOwnerAfter(shortRecoveryWait, "a")
	namespace := f.findNamespace("a")
	require.GreaterOrEqual(t, namespace.TokenFloor, highestUnknownToken)
	require.GreaterOrEqual(t, namespace.TokenLimit-namespace.TokenFloor, int64(firstRangeSize/len(f.state.Directory.Namespaces)-1))
}

func TestWallClockAfterThePlausibleYearsFinishesNoRecovery(t *testing.T) {
	f := newFixture(t)
	f.wallClockError = maxWallClock - minWallClock
	f.cutClusterPower()
	f.runFor(2 * shortRecoveryWait)
	require.Empty(t, f.findNamespace("a").Group)
}

func TestRegistrationVoidsTheReplacedHistorysReportOfMembers(t *testing.T) {
	f := newFixture(t)
	register := func(registration *peerpb.LogRegistration) *meridianv1.GroupMembers {
		require.Nil(t, f.commitAction(&Command_RegisterLog{registration}))
		return directory.FindGroup(f.state.Directory, "a").Members
	}
	recorded := register(&peerpb.LogRegistration{Group: "a", LogId: 1})
	delayed := &meridianv1.GroupMembers{Nodes: []string{"x"}, LogId: 1, Index: recorded.Index + 1}
	require.True(t, areMembersNewer(delayed, directory.FindGroup(f.state.Directory, "a")))
	register(&peerpb.LogRegistration{Group: "a", LogId: 1, ReplacedLogId: 1, HistoryId: 2, HistoryAgeMs: clock.ToMilliseconds(time.Hour)})
	require.False(t, areMembersNewer(delayed, directory.FindGroup(f.state.Directory, "a")))
}

func TestNewHistoryWaitsForTheLastRenewalOfTheOneThatItReplaces(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"global election": (*fixture).changeLeader,
		"acceptor restarts": func(f *fixture) {
			for region := range f.replicas {
				f.restartReplica(region, f.state.Directory)
			}
			for node := range f.voters {
				f.restartVoter(node)
			}
		},
	} {
		f := newFixture(t)
		registration, duration := &peerpb.LogRegistration{Group: "a", HistoryId: 1}, clock.FromMilliseconds(f.state.Directory.DurationMs)
		isRunning := func() bool { return f.coordinator.IsReplacedHistoryRunning(f.state, registration, testDrift, f.now) }
		f.runFor(time.Minute)
		require.True(t, isRunning())
		f.stoppedGroups = []string{"a"}
		f.runFor(duration - 2*time.Second)
		injectFault(f)
		f.runFor(2 * time.Second)
		require.True(t, isRunning(), name)
		f.runFor(f.state.getLongestWait(testDrift) - duration)
		require.False(t, isRunning(), name)
	}
}

func TestWaitCountsFromAnyVotersCompletionOfTheRound(t *testing.T) {
	f := newFixture(t)
	f.cutClusterPower()
	f.runFor(time.Second)
	reportCompletion := func(sender quorum.AcceptorID, recoveryID uint64) time.Duration {
		barrier := &peerpb.RecoveryBarrier{RecoveryId: recoveryID, CompletedAgeMs: clock.ToMilliseconds(protocol.MaxValidity - time.Second)}
		f.coordinator.reports.Record(sender, &peerpb.AcceptorReport{RecoveryBarrier: barrier}, f.now)
		return f.coordinator.GetRecoveryRemainder(f.state, f.config, f.now)
	}
	id, voter := f.state.Directory.Recovery.Id, quorum.AcceptorID{Node: "voter"}
	require.Greater(t, reportCompletion(getReplicaID("a"), id), protocol.MaxValidity)
	require.Greater(t, reportCompletion(voter, id+1), protocol.MaxValidity)
	require.Equal(t, testDrift.AddMargin(time.Second), reportCompletion(voter, id))
}
