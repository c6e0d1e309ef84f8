package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

func TestConnectWithMutualTLS(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, "node", []string{"127.0.0.1"}, time.Hour))
	require.NoError(t, pki.IssueClientCertificate(directory, "worker", time.Hour))
	credentials, err := pki.LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
	config := Config{Endpoints: []string{startMockGatewayWithTLS(t, nil, credentials.ServerConfig()).getAddress()}}

	_, err = Connect(t.Context(), config)
	require.ErrorContains(t, err, "no TLS configuration")

	config.TLS, err = LoadTLS(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "worker.crt"), filepath.Join(directory, "worker.key"))
	require.NoError(t, err)
	client, err := Connect(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, client.Close())

	// A later LoadTLS keeps the revocations of an earlier one.
	serial, err := pki.ReadSerial(directory, "node")
	require.NoError(t, err)
	for _, revocations := range []string{serial, ""} {
		require.NoError(t, os.WriteFile(pki.GetRevocationPath(directory), []byte(revocations), 0o600))
		config.TLS, err = LoadTLS(filepath.Join(directory, "ca.crt"), filepath.Join(directory, "worker.crt"), filepath.Join(directory, "worker.key"))
		require.NoError(t, err)
		_, err = Connect(t.Context(), config)
		require.ErrorContains(t, err, "is revoked")
	}
}
