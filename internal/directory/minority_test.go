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
	majorityLog = &meridianv1.Directory{LogId: 1, Index: 5, Voters: []*meridianv1.Voter{{Node: "b"}, {Node: "c"}, {Node: "d"}}}
	minorityLog = &meridianv1.Directory{LogId: 2, Index: 9, Voters: []*meridianv1.Voter{{Node: "a"}, {Node: "b"}, {Node: "unlisted"}}}
)

// twoLogFollower has four configured voters. minorityLog answers each of its queries at once.
type twoLogFollower struct {
	*Follower
	environment *actortest.Environment
	now         clock.Instant
	queries     []*peerpb.DirectoryQuery
}

func newTwoLogFollower(first *meridianv1.Directory) *twoLogFollower {
	cfg := &config.Config{Nodes: []config.Node{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "d", Voter: true}}}
	f := &twoLogFollower{now: clock.Instant(time.Hour)}
	f.environment = actortest.NewEnvironment("d", cfg, &f.now, actortest.NewRandom())
	f.Follower = NewFollower(f.environment)
	f.Accept(first)
	f.RequestConfirmation()
	return f
}

// runRound passes minConfirmationInterval. If hasMajorityLog, that log answers the query of three rounds before.
func (f *twoLogFollower) runRound(hasMajorityLog bool) {
	var query *peerpb.DirectoryQuery
	for _, sent := range f.environment.Sent {
		if sent.GetDirectoryQuery().GetChallenge() != nil {
			query = sent.GetDirectoryQuery()
		}
	}
	f.queries = append(f.queries, query)
	if index := len(f.queries) - 4; hasMajorityLog && index >= 0 {
		f.AcceptConfirmation(NewConfirmation(f.queries[index], majorityLog))
	}
	f.AcceptConfirmation(NewConfirmation(query, minorityLog))
	f.now = f.now.Add(minConfirmationInterval)
	f.Tick()
}

func TestFollowerConfirmsNoMinorityLogWhileAMajorityLogAnswers(t *testing.T) {
	for _, first := range []*meridianv1.Directory{majorityLog, minorityLog} {
		f := newTwoLogFollower(first)
		for round := range 2 * majorityLogTimeout / minConfirmationInterval {
			f.runRound(true)
			require.False(t, f.Current() == minorityLog && f.IsConfirmedSince(0), "first log %d, round %d", first.LogId, round)
		}
		require.Same(t, majorityLog, f.Current())
		require.True(t, f.IsConfirmedSince(0))
	}
}

func TestFollowerConfirmsAMinorityLogIfNoOtherAnswers(t *testing.T) {
	for first, timeout := range map[*meridianv1.Directory]time.Duration{majorityLog: majorityLogTimeout, minorityLog: firstAnswerTimeout} {
		f := newTwoLogFollower(first)
		for range timeout / minConfirmationInterval {
			f.runRound(false)
		}
		require.False(t, f.IsConfirmedSince(0))
		f.runRound(false)
		require.True(t, f.IsConfirmedSince(f.now.Add(-2*minConfirmationInterval)), "the follower repeats its query by itself")
		require.Same(t, minorityLog, f.Current())
	}
}

func TestFollowerLeavesAConfirmedMinorityLogForASlowerMajorityLog(t *testing.T) {
	f := newTwoLogFollower(minorityLog)
	for range 10 {
		f.runRound(false)
	}
	require.True(t, f.IsConfirmedSince(0))
	for range 10 {
		f.runRound(true)
	}
	require.Same(t, majorityLog, f.Current())
}
