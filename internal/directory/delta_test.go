package directory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newLargeDirectory(namespaceCount int) *meridianv1.Directory {
	first := &meridianv1.Directory{Version: DeltaVersion, LogId: 1, BranchId: 1, Index: 1}
	for index := range namespaceCount {
		first.Namespaces = append(first.Namespaces, &meridianv1.Namespace{Name: fmt.Sprintf("n%05d", index)})
	}
	return first
}

// deriveWithEpoch returns the next directory, which lacks name if epoch is negative.
func deriveWithEpoch(parent *meridianv1.Directory, name string, epoch int) *meridianv1.Directory {
	child := ReplaceNamespaces(parent, slices.Clone(parent.Namespaces))
	index, isListed := SearchNamespace(child, name)
	if child.Index++; isListed {
		child.Namespaces = slices.Delete(child.Namespaces, index, index+1)
	}
	if epoch >= 0 {
		child.Namespaces = slices.Insert(child.Namespaces, index, &meridianv1.Namespace{Name: name, Epoch: uint64(epoch)})
	}
	return child
}

// The history skips some directories, and a change is often undone by a later one.
func TestDeltaGivesTheCurrentDirectoryOrNone(t *testing.T) {
	random, directories := rand.New(rand.NewPCG(1, 2)), []*meridianv1.Directory{newLargeDirectory(4)}
	var history History
	appliedCount := 0
	for range 400 {
		current := deriveWithEpoch(directories[len(directories)-1], fmt.Sprintf("n%05d", random.IntN(6)), random.IntN(3)-1)
		if directories = append(directories, current); random.IntN(2) == 0 {
			continue
		}
		history.Record(current)
		recent := directories[max(len(directories)-12, 0):]
		for _, base := range recent {
			delta := history.BuildDelta(GetPosition(base), current)
			for _, known := range recent {
				if next := ApplyDelta(known, delta); next != nil {
					require.True(t, current.EqualVT(next), "from %d with a delta from %d", known.Index, base.Index)
					appliedCount++
				}
			}
		}
	}
	require.Greater(t, appliedCount, 1000)
}

func TestHistoryHasNoDeltaFromAnotherBranchOrAnEarlierFormat(t *testing.T) {
	for name, edit := range map[string]func(*meridianv1.Directory){
		"branch": func(next *meridianv1.Directory) { next.BranchId = 2 },
		"log":    func(next *meridianv1.Directory) { next.LogId = 2 },
		"format": func(next *meridianv1.Directory) { next.Version = DeltaVersion - 1 },
	} {
		var history History
		first := newLargeDirectory(2)
		next := deriveWithEpoch(first, "a", 1)
		edit(next)
		history.Record(first)
		history.Record(next)
		require.Nil(t, history.BuildDelta(GetPosition(first), next), name)
	}
}

func TestFollowerGetsOnlyTheChangesAndRepairsAGap(t *testing.T) {
	now := clock.Instant(time.Hour)
	environment := actortest.NewEnvironment("follower", &config.Config{}, &now, actortest.NewRandom())
	first, follower := newLargeDirectory(20_000), NewFollower(environment)
	var history History
	history.Record(first)
	follower.Accept(first)
	previous, current := first, first
	for epoch := range 2 * maxRepeatedStepCount {
		previous, current = current, deriveWithEpoch(current, "n10000", epoch+1)
		history.Record(current)
	}

	push := &peerpb.Envelope{From: "voter", Body: &peerpb.Envelope_DirectoryDelta{DirectoryDelta: history.BuildPush(GetPosition(previous), current)}}
	require.False(t, follower.AcceptDelta(push))
	query := environment.GetLastSent()
	require.Equal(t, "voter", query.To)
	answer := history.newAnswer(query, current)
	require.Less(t, answer.SizeVT(), 1000)
	require.True(t, follower.AcceptDelta(answer))
	require.True(t, current.EqualVT(follower.Current()))
	require.Same(t, first.Namespaces[0], follower.Current().Namespaces[0])

	query.GetDirectoryQuery().AcceptsDelta = false
	require.Same(t, current, history.newAnswer(query, current).GetDirectory(), "a node of release 0.6.0 needs the whole directory")
}

func TestRepeatedQueriesGetFewCopiesOfALargeDirectory(t *testing.T) {
	now := clock.Instant(time.Hour)
	environment := actortest.NewEnvironment("voter", &config.Config{}, &now, actortest.NewRandom())
	current, query := newLargeDirectory(20_000), &peerpb.Envelope{From: "gateway", Body: &peerpb.Envelope_DirectoryQuery{DirectoryQuery: &peerpb.DirectoryQuery{}}}
	var history History
	answers := map[*peerpb.Envelope]bool{}
	for range 20 {
		history.SendAnswer(environment, query, current)
		answers[environment.GetLastSent()], now = true, now.Add(minPollInterval)
	}
	require.Len(t, answers, 2)
}
