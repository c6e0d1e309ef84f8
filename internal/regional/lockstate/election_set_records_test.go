package lockstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/regional/electionset"
	"github.com/cinderholt/meridian/internal/regional/lockstore"
)

// pollSet polls as the only member of the set name, whose session is 1.
func (f *fixture) pollSet(name string, isLeaving bool) *meridianv1.Response {
	elections := []string{"a", "b"}
	return f.read(&meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Name: name,
		ElectionSet: &meridianv1.ElectionSetPoll{
			MemberId: 1, SessionId: 1, Label: getSessionLabel(1), Weight: 1, Leaving: isLeaving,
			Elections: elections, ElectionsDigest: protocol.HashElections(elections),
		},
	})
}

// runFor applies every command that the leader proposes during duration.
func (f *fixture) runFor(duration time.Duration) {
	for range duration / setCheckInterval {
		if commands := f.advanceClock(setCheckInterval); len(commands) > 0 {
			f.apply(commands...)
			f.reclaim(100)
		}
	}
}

func (f *fixture) newLeader() *fixture {
	next := f.newFollower()
	next.state.StartLeading(next.context.Now)
	return next
}

// sumSets returns the elections that status counts as leaderless, and as led by an unresponsive member.
func (f *fixture) sumSets() (counts [2]uint32) {
	for _, status := range f.state.SummarizeElectionSets(f.context.Now)[testNamespace] {
		counts[0], counts[1] = counts[0]+status.LeaderlessCount, counts[1]+status.UnresponsiveLeaderCount
	}
	return counts
}

func TestSetGetsNoAssignmentBeforeItsRecord(t *testing.T) {
	f := newFixture(t)
	f.answerProbe(1)
	for range 20 {
		f.context.Now = f.context.Now.Add(setCheckInterval)
		require.Nil(t, f.pollSet("set", false).ElectionSet.Assignment)
	}
	f.advanceClock(0)
	require.NotNil(t, f.pollSet("set", false).ElectionSet.Assignment)
}

func TestCrashedSetIsReportedByTheNextLeaderOrOwner(t *testing.T) {
	for name, replace := range map[string]func(*fixture) *fixture{
		"leader": (*fixture).newLeader,
		"owner": func(f *fixture) *fixture {
			f.freezeForMove("remote")
			return f.transferTable()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.acquire(1, "set/a")
			f.pollSet("set", false)
			f.advanceClock(0)
			f = replace(f)
			f.runFor(time.Second)
			require.Zero(t, f.sumSets(), "a live member may not have polled yet")
			f.runFor(testTTL - time.Second)
			require.Equal(t, [2]uint32{0, 2}, f.sumSets(), "its session has not expired")
			f.runFor(3 * time.Second)
			require.Equal(t, [2]uint32{2, 0}, f.sumSets())

			f = f.newLeader()
			require.Equal(t, [2]uint32{2, 0}, f.sumSets())
			f.runFor(electionset.FailedSetRetention)
			described := f.read(
				&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET_ELECTION_SET, Name: "set"},
			)
			require.EqualValues(t, 2, described.ElectionSetStatus.LeaderlessCount)
			f.runFor(
				f.context.Drift.AddMargin(electionset.FailedSetRetention) - electionset.FailedSetRetention + time.Second,
			)
			require.Zero(t, f.getTable().CountElectionSets())
			require.Empty(t, f.getTable().SizesByIdentity.Flush())
		})
	}
}

func TestEveryCrashedSetIsCountedAfterALeaderChange(t *testing.T) {
	const setCount = 5000
	f := newFixture(t)
	for index := range setCount {
		f.pollSet(fmt.Sprintf("%0*d", protocol.MaxNameLength-2, index), false)
	}
	f.runFor(testTTL)
	require.Equal(t, [2]uint32{2 * setCount, 0}, f.newLeader().sumSets())
}

func TestCleanStopRemovesTheRecord(t *testing.T) {
	f := newFixture(t)
	f.pollSet("set", false)
	f.advanceClock(0)
	base, destination := f.getTable().Capture(), lockstore.New()
	f.pollSet("set", true)
	f.advanceClock(0)
	require.Zero(t, f.getTable().CountElectionSets())

	require.NoError(t, loadChunk(destination, encodeChanges(t, base, &lockstore.TableCapture{}), LatestVersion))
	require.Equal(t, 1, destination.CountElectionSets())
	require.NoError(t, loadChunk(destination, encodeChanges(t, f.getTable().Capture(), base), LatestVersion))
	require.Zero(t, destination.CountElectionSets())
}

func TestRestartedSetIsNoLongerReported(t *testing.T) {
	f := newFixture(t)
	f.pollSet("set", false)
	f.runFor(testTTL)
	record, _ := f.getTable().FindElectionSet("set")
	require.NotZero(t, record.ListedUntilAge)
	f.pollSet("set", false)
	f.runFor(setCheckInterval)
	require.Zero(t, f.newLeader().sumSets())
}

func TestFullGroupRecordsNoSet(t *testing.T) {
	f := newFixture(t)
	f.state.capacity.MaxSize = 0
	require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, f.pollSet("set", false).Status)
	f.runFor(time.Second)
	require.Zero(t, f.getTable().CountElectionSets())
}
