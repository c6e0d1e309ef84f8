package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor/actortest"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func deriveDirectory(parent *meridianv1.Directory, branchID uint64, index protocol.DirectoryIndex) *meridianv1.Directory {
	child := parent.CloneVT()
	AdvancePosition(child, branchID, index)
	return child
}

func TestFollowerChangesLogOrBranchOnlyOnConfirmation(t *testing.T) {
	root := &meridianv1.Directory{LogId: 1, Index: 1, Voters: []*meridianv1.Voter{{Node: "voter"}}}
	lost := deriveDirectory(root, 10, 5)
	for name, current := range map[string]*meridianv1.Directory{
		"new log":        {LogId: 2, Index: 2, Voters: []*meridianv1.Voter{{Node: "voter"}}},
		"shorter branch": deriveDirectory(root, 11, 3),
		"longer branch":  deriveDirectory(deriveDirectory(root, 10, 4), 11, 9),
	} {
		now, cfg := clock.Instant(time.Hour), &config.Config{Nodes: []config.Node{{Name: "voter", Voter: true}}}
		environment := actortest.NewEnvironment("follower", cfg, &now, actortest.NewRandom())
		follower := NewFollower(environment)
		require.True(t, follower.Accept(root) && follower.Accept(lost), name)
		follower.RequestConfirmation()
		environment.GetLastSent().GetDirectoryQuery().Known = nil
		delayed := new(History).NewConfirmation(environment.GetLastSent().GetDirectoryQuery(), lost)

		now += clock.Instant(time.Second)
		require.True(t, IsUnknownTo(current, follower.newQuery()), name)
		require.False(t, follower.Accept(current), name)
		require.True(t, follower.AcceptConfirmation("voter", new(History).NewConfirmation(environment.GetLastSent().GetDirectoryQuery(), current)), name)
		require.False(t, follower.Accept(lost) || follower.AcceptConfirmation("voter", delayed), name)
		require.Same(t, current, follower.Current(), name)
		require.Equal(t, current.LogId == lost.LogId, Lacks(current, GetPosition(lost)), name)
	}
}

func TestAncestorBeyondTheListIsNoContradiction(t *testing.T) {
	history := []*meridianv1.Directory{{Index: 1}}
	for i := range uint64(2 * maxAncestorCount) {
		history = append(history, deriveDirectory(history[i], i+1, protocol.DirectoryIndex(i+2)))
	}
	newest := history[len(history)-1]
	require.Len(t, newest.Ancestors, maxAncestorCount)
	for _, ancestor := range history {
		require.False(t, Lacks(newest, GetPosition(ancestor)))
	}
}

func TestLostBranchIsDetectedAfterAnyNumberOfElections(t *testing.T) {
	image := &meridianv1.Directory{BranchId: 1, Index: 10}
	lost, current := GetPosition(deriveDirectory(image, 1, 11)), image.CloneVT()
	current.Recovery = &meridianv1.Recovery{Verifying: true}
	for term := range uint64(2 * maxAncestorCount) {
		current = deriveDirectory(current, 2+term, GetPosition(current).Index+2)
		require.True(t, Lacks(current, lost), "term %d", term)
	}
	current.Recovery = nil
	require.Len(t, deriveDirectory(current, 1000, 1000).Ancestors, maxAncestorCount)
}
