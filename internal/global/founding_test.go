package global

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

func (n *testNode) initializeVoter(cfg *config.Config) {
	fs := vfs.NewMemory()
	require.NoError(n.cluster.t, Initialize(fs, cfg, n.Node(), nil, false))
	n.startVoter(fs)
	n.mayFail = true
}

func TestFoundersWithDifferentOwnersStop(t *testing.T) {
	c := startCluster(t)
	clear(c.inFlight)
	for _, voter := range c.config.ListVoters() {
		c.nodes[voter].initializeVoter(c.config)
	}
	// Two voters are a renewal quorum for a second owner of namespace a.
	edited := *c.config
	edited.Namespaces = slices.Clone(edited.Namespaces)
	edited.Namespaces[0].Group = "d"
	c.nodes["voter-d"].initializeVoter(&edited)
	c.nodes["voter-e"].initializeVoter(&edited)
	c.runFor(30 * time.Second)

	for _, name := range c.config.ListVoters() {
		node := c.nodes[name]
		require.ErrorContains(t, node.failure, "different configuration",
			"%s runs with owner %s", name, node.voter.Directory().Namespaces[0].Group)
	}
}

func TestAddedVoterThatWasInitializedStopsAlone(t *testing.T) {
	c := startCluster(t)
	c.addVoterNode("voter-a2", "a")
	added := c.nodes["voter-a2"]
	added.initializeVoter(c.config) // It takes the member ID of voter-b.
	c.requireAdminSuccess(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_AddMember{AddMember: &meridianv1.AddMember{Node: added.name}}})
	require.ErrorContains(t, added.failure, "start without init")

	added.startVoter(vfs.NewMemory())
	c.runUntil(time.Minute, func() bool { return added.voter.Member().GetStatus().State == "follower" })
}
