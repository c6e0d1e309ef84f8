package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestStatusReportsAFollowerThatIsCutFromItsLeader(t *testing.T) {
	sites := map[string]string{"us-east-1": usEast, "us-east-2": usEast, "us-east-3": usEast}
	c := startCluster(t, devcluster.Options{Regions: threeRegions, SeparateSites: sites})
	leader, follower := c.findLeader(usEast), "us-east-1"
	if leader == follower {
		follower = "us-east-2"
	}
	require.NoError(t, c.Cut(leader, follower))
	cli := c.newCLI(euCentral)
	cli.waitForWarning("node_not_voting")
	waitUntil(t, func(t *assert.CollectT) { require.NotEmpty(t, cli.getStatus().Risks) })
}

func TestCrashedElectionSetOutlastsItsGroupsLeader(t *testing.T) {
	// copyDelay covers several of a follower's requests to its leader.
	const copyDelay = 5 * time.Second
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}})
	cli, elections := c.newCLI(usEast), []string{"a", "b"}
	// The member never polls again.
	response := dialGateway(t, c.getSettings(usEast)).sendRequest(&meridianv1.Request{
		Id: 1, Operation: meridianv1.Operation_OPERATION_POLL_ELECTION_SET, Namespace: usEast, Name: "books",
		ElectionSet: &meridianv1.ElectionSetPoll{MemberId: 1, Label: "matcher", Weight: 1, Elections: elections, ElectionsDigest: protocol.HashElections(elections)},
	})
	require.NotNil(t, response.ElectionSet, response.Message)
	waitUntil(t, func(t *assert.CollectT) {
		sets := cli.getStatus().ElectionSets
		require.Len(t, sets, 1)
		require.Zero(t, sets[0].MemberCount)
	})
	time.Sleep(copyDelay)

	require.NoError(t, c.Kill(c.findLeader(usEast)))
	cli.waitForWarning("elections_leaderless")
	cli.runCommand("election-set", "show", usEast+"/books")
}
