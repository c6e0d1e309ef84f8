package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

var (
	clusterLog = &meridianv1.Directory{LogId: 1, BranchId: 1, Index: 5, Voters: []*meridianv1.Voter{{Node: "b"},
		{Node: "c"}}}
	secondLog = &meridianv1.Directory{LogId: 2, BranchId: 2, Index: 9, Voters: []*meridianv1.Voter{{Node: "a"}}}
)

// twoLogFollower has the configured voters a, b and c.
type twoLogFollower struct {
	*Follower
	environment *actortest.Environment
	now         clock.Instant
}

func newTwoLogFollower(first *meridianv1.Directory) *twoLogFollower {
	cfg := &config.Config{Nodes: []config.Node{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c",
		Voter: true}}}
	f := &twoLogFollower{now: clock.Instant(time.Hour)}
	f.environment = actortest.NewEnvironment("b", cfg, &f.now, actortest.NewRandom())
	f.Follower = NewFollower(f.environment)
	f.Accept(first)
	return f
}

// sendQuery advances the clock by a second first.
func (f *twoLogFollower) sendQuery() *peerpb.DirectoryQuery {
	f.now = f.now.Add(time.Second)
	f.RequestConfirmation()
	return f.environment.GetLastSent().GetDirectoryQuery()
}

func (f *twoLogFollower) answerQuery(query *peerpb.DirectoryQuery, current *meridianv1.Directory, voters ...string) {
	for _, voter := range voters {
		f.AcceptConfirmation(voter, new(History).NewConfirmation(query, current))
	}
}

// A gateway answers NOT_FOUND from a confirmed directory.
func TestRestartedNodeConfirmsNoSecondLogInAShortOutage(t *testing.T) {
	for _, first := range []*meridianv1.Directory{secondLog, clusterLog} {
		f := newTwoLogFollower(first)
		for range 3600 {
			f.answerQuery(f.sendQuery(), secondLog, "a", "unlisted")
		}
		require.False(t, f.IsConfirmedSince(0))
		require.Same(t, first, f.Current())

		query := f.sendQuery()
		f.answerQuery(query, secondLog, "a")
		f.answerQuery(query, clusterLog, "b", "c")
		require.True(t, f.IsConfirmedSince(f.now-1))
		require.Same(t, clusterLog, f.Current())
	}
}

func TestEndorsementCoversOneBranch(t *testing.T) {
	f, secondBranch := newTwoLogFollower(clusterLog), deriveDirectory(&meridianv1.Directory{LogId: 1, BranchId: 1,
		Index: 2}, 7, 3)
	query := f.sendQuery()
	f.answerQuery(query, clusterLog, "b")
	f.answerQuery(query, secondBranch, "a")
	require.False(t, f.IsConfirmedSince(0))
}

func TestAbstentionEndorsesOnlyQueriesUpToItsOwn(t *testing.T) {
	f := newTwoLogFollower(clusterLog)
	query := f.sendQuery()
	f.AcceptConfirmation("b", NewAbstention(query))
	f.AcceptConfirmation("c", NewAbstention(query))
	require.False(t, f.IsConfirmedSince(0), "no voter has read a log")

	abstainedAt := f.now
	f.answerQuery(f.sendQuery(), secondLog, "a")
	require.Same(t, secondLog, f.Current())
	require.True(t, f.IsConfirmedSince(abstainedAt-1))
	require.False(t, f.IsConfirmedSince(abstainedAt))
}

func TestOneReadConfirmsTheAppliedLogUnlessAVoterNamesAnother(t *testing.T) {
	f := newTwoLogFollower(secondLog)
	f.SetAppliedPosition(GetPosition(secondLog))
	f.answerQuery(f.sendQuery(), secondLog, "a")
	require.True(t, f.IsConfirmedSince(f.now-1))

	// The nearer voter must not keep the group from the majority's log.
	for range 2 {
		query := f.sendQuery()
		f.answerQuery(query, secondLog, "a")
		f.answerQuery(query, clusterLog, "b", "c")
	}
	require.Same(t, clusterLog, f.Current())
	f.answerQuery(f.sendQuery(), secondLog, "a")
	require.Same(t, clusterLog, f.Current())
}

func TestUnconfirmedDirectoryYieldsToOneWithMostConfiguredVoters(t *testing.T) {
	f := newTwoLogFollower(secondLog)
	require.True(t, f.Accept(clusterLog))
	require.False(t, f.Accept(secondLog))

	f = newTwoLogFollower(secondLog)
	query := f.sendQuery()
	f.AcceptConfirmation("b", NewAbstention(query))
	f.AcceptConfirmation("c", NewAbstention(query))
	f.answerQuery(query, secondLog, "a")
	require.False(t, f.Accept(clusterLog), "a confirmed directory yields only to a confirmation")
}

func TestAbstentionsEndorseNoDelayedAnswerFromAnEarlierLog(t *testing.T) {
	f := newTwoLogFollower(clusterLog)
	delayedQuery, query := f.sendQuery(), f.sendQuery()
	f.AcceptConfirmation("b", NewAbstention(query))
	f.AcceptConfirmation("c", NewAbstention(query))
	f.answerQuery(query, clusterLog, "a")
	f.answerQuery(delayedQuery, secondLog, "a")
	require.Same(t, clusterLog, f.Current())
}

func TestAbstentionsConfirmNoLogWhileAnOmittedVoterMayRunAnother(t *testing.T) {
	f := newTwoLogFollower(clusterLog)
	query := f.sendQuery()
	f.AcceptConfirmation("b", NewAbstention(query))
	f.answerQuery(query, secondLog, "a")
	require.Same(t, clusterLog, f.Current(), "c is silent")
	f.answerQuery(query, clusterLog, "c")
	f.answerQuery(query, secondLog, "a")
	require.Same(t, clusterLog, f.Current(), "c names another log")
}
