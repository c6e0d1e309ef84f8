package e2e

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestElectorCampaignsAgainAfterAFallbackChangesItsIdentity(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}, EditConfig: addLockIdentity})
	socketPath := filepath.Join(createDataDirectory(t), "agent.sock")
	agent := c.newIdentityCLI(lockIdentity).startCommand("agent", "--socket", socketPath)
	waitUntil(t, func(t *assert.CollectT) { require.Contains(t, agent.stderr.String(), "connected to a gateway") })
	config, err := c.GetClientConfig(usEast)
	require.NoError(t, err)
	config.Endpoints = append(config.Endpoints, "unix:"+socketPath)
	connection, err := client.Connect(c.ctx, config, client.WithWaitForAvailability())
	require.NoError(t, err)
	defer connection.Close()
	outcomes := make(chan error, 16)
	go func() {
		outcomes <- connection.RunElector(c.ctx, client.ElectorConfig{
			Set: "us-east/books", Label: "matcher", Elections: []string{"AAPL"}, TTL: 3 * time.Second,
			Lead: func(term context.Context, _ string, _ *client.Leadership) {
				outcomes <- nil
				<-term.Done()
			},
		})
	}()
	require.NoError(t, receiveValue(t, outcomes))
	agent.sendSignal(syscall.SIGTERM)
	require.NoError(t, receiveValue(t, outcomes))
}
