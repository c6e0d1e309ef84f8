package e2e

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestOperatedElectors(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}})
	c.runStep("changed list, move and revocation", testElectionMoveAndRevocation)
	c.runStep("deleted namespace", testElectorReportsDeletedNamespace)
}

// hangingElector is an instance whose work on the election "hung" ignores its context.
type hangingElector struct {
	*client.Elector
	stop context.CancelFunc
	// leaderships maps an election to its latest *client.Leadership.
	leaderships sync.Map
}

func (c *testCluster) startHangingElector(connection *client.Client, set, label string, elections ...string) *hangingElector {
	e, testEnded := &hangingElector{}, c.t.Context().Done()
	config := client.ElectorConfig{Set: set, Elections: elections, Label: label, TTL: 4 * time.Second, ShutdownTimeout: time.Second}
	config.Prepare = func(campaignCtx context.Context, _ string) (client.LeadFunc, error) {
		return func(ctx context.Context, election string, leadership *client.Leadership) {
			e.leaderships.Store(election, leadership)
			if <-ctx.Done(); election == "hung" {
				<-testEnded
				return
			}
			assert.NoError(c.t, campaignCtx.Err(), "the prepared state must outlast the work")
		}, nil
	}
	var ctx context.Context
	var err error
	ctx, e.stop = context.WithCancel(c.ctx)
	e.Elector, err = connection.StartElector(ctx, config)
	require.NoError(c.t, err)
	return e
}

// startIdentityElector returns once the elector leads. The certificate of identity must exist.
func (c *testCluster) startIdentityElector(identity, set string) *hangingElector {
	settings := c.copyCredentials(identity)
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(c.t, err)
	connection, err := client.Connect(c.ctx, client.Config{Endpoints: settings.Endpoints, TLS: tlsConfig})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	elector := c.startHangingElector(connection, set, identity, "a")
	elector.waitForLeadership(c.t, "a")
	return elector
}

func (e *hangingElector) waitForLeadership(t *testing.T, election string) (leadership *client.Leadership) {
	t.Helper()
	waitUntil(t, func(t *assert.CollectT) {
		value, _ := e.leaderships.Load(election)
		leadership, _ = value.(*client.Leadership)
		require.True(t, leadership != nil && leadership.Valid())
	})
	return leadership
}

func testElectionMoveAndRevocation(t *testing.T, c *testCluster) {
	const set = "us-east/operated"
	cli, first := c.newCLI(usEast), c.startHangingElector(c.newClient(usEast), set, "first", "kept", "moved")
	kept := first.waitForLeadership(t, "kept")
	require.ErrorIs(t, first.SetElections(c.ctx, []string{"a\n"}), client.ErrInvalidArgument)
	require.NoError(t, first.SetElections(c.ctx, []string{"hung", "kept"}))
	hung := first.waitForLeadership(t, "hung")
	second := c.startHangingElector(c.newClient(usEast), set, "second")
	require.NoError(t, second.SetElections(c.ctx, []string{"hung", "moved"}))
	second.waitForLeadership(t, "moved")

	deadline := time.Now().Add(hung.Remaining())
	cli.runCommand("election-set", "revoke", set, "hung")
	require.False(t, hung.Valid())
	require.True(t, time.Now().After(deadline), "the term ended before its deadline")
	second.waitForLeadership(t, "hung")

	require.NoError(t, first.SetElections(c.ctx, []string{"hung", "kept", "moved"}))
	cli.runCommand("election-set", "move", set, "moved", "--to", "first")
	first.waitForLeadership(t, "moved")
	require.True(t, kept.Valid(), "the first term of the other election")

	second.stop()
	require.ErrorIs(t, second.Wait(), client.ErrShutdownTimeout)
	waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, cli.runCommand("election-set", "show", set), "Without a leader: hung\n")
	})
}

func testElectorReportsDeletedNamespace(t *testing.T, c *testCluster) {
	cli := c.newCLI(usEast)
	cli.runCommand("namespace", "create", "deleted", "--region", usEast)
	elector := c.startHangingElector(c.newClient(usEast), "deleted/set", "only", "a")
	elector.waitForLeadership(t, "a")
	cli.runCommand("namespace", "delete", "deleted", "--confirm", "deleted")
	require.ErrorIs(t, elector.Wait(), client.ErrNotFound)
}
