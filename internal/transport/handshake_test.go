package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAuthenticatedMembersOfTheClusterAreReportedAsUnlisted(t *testing.T) {
	nodes, reported := newCluster(t, "a1", "replica", "gateway", "impostor", "foreign"), make(chan string, 8)
	nodes[0].options.Config.Nodes = nodes[0].options.Config.Nodes[:1]
	nodes[0].options.ReportUnlistedNode = func(node string) { reported <- node }
	for _, index := range []int{1, 3, 4} {
		nodes[index].options.Config.Nodes[index].Group = "group"
	}
	nodes[3].loadCredentials(t, "gateway")
	nodes[4].options.Config.Cluster = "other"
	startNodes(t, nodes...)
	for _, node := range nodes[1:] {
		_, err := node.dialPeer("a1", controlLane)
		require.ErrorContains(t, err, "rejected by the peer")
	}
	require.Len(t, reported, 1)
	require.Equal(t, "replica", <-reported)
}
