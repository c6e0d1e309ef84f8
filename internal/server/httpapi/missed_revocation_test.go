package httpapi_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// The first node is down during the revocation, and never gets the file.
func TestNodeThatMissedARevocationRejectsTheCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for index := range c.config.Nodes {
		c.stopNode(index)
	}
	shared, outdated := c.config, *c.config
	outdated.TLS.Directory = t.TempDir()
	for _, name := range []string{"ca.crt", "east-0.crt", "east-0.key", "worker.crt", "worker.key"} {
		require.NoError(t, os.Symlink(filepath.Join(shared.TLS.Directory, name), filepath.Join(outdated.TLS.Directory, name)))
	}
	c.config = &outdated // The worker has no list either.
	worker := c.connect("worker", 0)
	nativeConfig := client.Config{Endpoints: []string{shared.Nodes[0].ClientAddress}, TLS: c.loadCredentials("worker").DialConfig("")}
	serial, err := pki.ReadSerial(shared.TLS.Directory, "worker")
	require.NoError(t, err)
	require.NoError(t, pki.RevokeCertificate(shared.TLS.Directory, serial, "worker"))
	c.startNode(0)
	c.config = shared

	status, body := worker.sendRequest("/metrics", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "revoked")
	_, err = client.Connect(t.Context(), nativeConfig)
	require.ErrorContains(t, err, "cannot tell which certificates are revoked")

	for index := 1; index <= voterIndex; index++ {
		c.startNode(index)
	}
	operator := c.connect("operator", 0)
	polltest.WaitUntil(t, testTimeout, func() bool {
		_, operatorErr := operator.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		_, err := worker.Get(t.Context(), &meridianv1.GetRequest{Lock: lockPath})
		require.Error(t, err, "the node served a read with the revoked certificate")
		_, err = client.Connect(t.Context(), nativeConfig)
		require.Error(t, err, "the node answered a PING with the revoked certificate")
		return operatorErr == nil
	})
}

// Its group needs no other node, so the node cannot wait for a list indefinitely.
func TestSoleReplicaAdmitsRequestsWithoutAPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(cfg *config.Config) { cfg.Nodes[0].AdditionalGroups = []string{"single"} })
	for index := range c.config.Nodes {
		c.stopNode(index)
	}
	c.startNode(0)
	status, body := c.connect("operator", 0).sendRequest("/metrics", "") // The node holds it until its wait ends.
	require.Equal(t, http.StatusOK, status, body)
}

// A supervisor restarts a process that fails /healthz, and a restart cannot bring a peer back.
func TestNodeWithoutAPeerPassesOnlyItsLivenessCheck(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for index := range c.config.Nodes {
		c.stopNode(index)
	}
	c.startNode(0)
	operator := c.connect("operator", 0)
	for _, path := range []string{"/readyz", "/metrics"} {
		status, body := operator.sendRequest("/healthz", "")
		require.Equal(t, http.StatusOK, status, body)
		status, body = operator.sendRequest(path, "") // It reuses that connection.
		require.Equal(t, http.StatusServiceUnavailable, status, path)
		require.Contains(t, body, "cannot tell which certificates are revoked")
	}
}
