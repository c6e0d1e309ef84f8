package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// lockIdentity has only the lock right in usEast, after addLockIdentity.
const lockIdentity = "host"

func addLockIdentity(cfg *config.Config) {
	cfg.Access = append(cfg.Access, config.AccessRule{Identity: lockIdentity, Namespaces: []string{usEast}, Rights: []string{"lock"}})
}

func TestRevokedAgentEndsTheWaitsOfItsClients(t *testing.T) {
	const path = "us-east/book"
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}, EditConfig: addLockIdentity})
	c.acquireLock(usEast, path)
	socketPath := filepath.Join(createDataDirectory(t), "agent.sock")
	c.newIdentityCLI(lockIdentity).startCommand("agent", "--socket", socketPath)
	connection, err := client.Connect(c.ctx, client.Config{Endpoints: []string{"unix:" + socketPath}}, client.WithWaitForAvailability())
	require.NoError(t, err)
	defer connection.Close()
	session, err := connection.NewSession()
	require.NoError(t, err)
	result := make(chan error, 1)
	session.AcquireAsync(c.ctx, path, func(_ *client.Grant, err error) { result <- err })
	c.waitForWaiterCount(path, 1)

	c.newCLI(usEast).runCommand("certs", "revoke", "--cert-dir", c.CertificateDirectory(), lockIdentity)
	err = receiveValue(t, result)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "certificate")

	c.issueIdentity(lockIdentity)
	waitUntil(t, func(t *assert.CollectT) {
		_, err := connection.Get(c.ctx, path)
		require.NoError(t, err)
	})
}
