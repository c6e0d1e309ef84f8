package redundancy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
)

// listTestCandidates returns the candidates of region a. A node's name is its region, and then
// v for a voter, r for a replica or g for a gateway. Region w is the witnesses' site.
func listTestCandidates(names ...string) Candidates[string] {
	cfg, handles := &config.Config{}, map[string]string{}
	for _, name := range names {
		node := config.Node{Name: name, Region: name[:1], Voter: name[1] == 'v', Witness: name[0] == 'w'}
		if name[1] == 'r' {
			node.Group = node.Region
		}
		cfg.Nodes, handles[name] = append(cfg.Nodes, node), name
	}
	return ListCandidates(cfg, handles, "a")
}

func TestCandidatesAreTheBestNodesOfThirdRegions(t *testing.T) {
	candidates := listTestCandidates("av", "bv", "cg1", "cg2", "cr", "cv", "dr", "wv")
	require.Equal(t, [][]string{{"cv", "cr", "cg1"}, {"dr"}}, candidates.ListByRegion("b"))
	require.Equal(t, [][]string{{"wv"}}, listTestCandidates("av", "bv", "wv").ListByRegion("b"))
	require.Empty(t, listTestCandidates("av", "bv").ListByRegion("b"))
}

func TestSearchTriesEveryCandidateAndThenSlowsDown(t *testing.T) {
	candidates, now := listTestCandidates("av", "bv", "cv", "cr", "cg", "wv"), time.Unix(1, 0)
	var search Search[string]
	var rounds [][]string
	for range fastRoundCount {
		now = now.Add(probeInterval)
		rounds = append(rounds, search.SelectProbes(candidates, "b", now))
		require.Empty(t, search.SelectProbes(candidates, "b", now.Add(probeInterval-1)))
	}
	require.Equal(t, [][]string{{"cv", "cr"}, {"cv", "cr"}, {"cv", "cr"}, {"cg", "wv"}, {"cv", "wv"}, {"cr", "wv"}}, rounds[:6])
	require.Empty(t, search.SelectProbes(candidates, "b", now.Add(slowSearchInterval-1)))
	require.NotEmpty(t, search.SelectProbes(candidates, "b", now.Add(slowSearchInterval)))
}

func TestSearchStartsWithAWitnessIfThereIsNoThirdRegion(t *testing.T) {
	var search Search[string]
	require.Equal(t, []string{"wv"}, search.SelectProbes(listTestCandidates("av", "bv", "wv"), "b", time.Unix(1, 0)))
}

func TestFirstRelayToReplyIsUsedUntilItIsUnresponsive(t *testing.T) {
	candidates, now := listTestCandidates("av", "bv", "cv", "dv"), time.Unix(1, 0)
	var search Search[string]
	require.True(t, search.HandleReply("dv", now))
	now = now.Add(replyTimeout - 1)
	require.False(t, search.HandleReply("dv", now))

	now = now.Add(replyTimeout - 1)
	require.False(t, search.HandleReply("cv", now))
	require.Equal(t, []string{"dv"}, search.SelectProbes(candidates, "b", now))
	require.Equal(t, "dv", search.Relay())

	require.Equal(t, []string{"cv", "dv"}, search.SelectProbes(candidates, "b", now.Add(1)))
	require.Empty(t, search.Relay())
}
