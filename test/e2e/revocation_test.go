package e2e

import (
	"bufio"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

// copyCredentials returns settings with copies of name's files, and no revocation
// list, so that only the servers can reject them.
func (c *testCluster) copyCredentials(name string) devcluster.ClientSettings {
	directory, settings := c.t.TempDir(), c.getSettings(identityGateway)
	for file, path := range map[string]*string{"ca.crt": &settings.CAFile, name + ".crt": &settings.CertFile, name + ".key": &settings.KeyFile} {
		*path = filepath.Join(directory, file)
		require.NoError(c.t, os.WriteFile(*path, readFile(c.t, filepath.Join(c.CertificateDirectory(), file)), 0o600))
	}
	return settings
}

// startHTTPWatch returns a channel that closes when the watch ends.
func startHTTPWatch(t *testing.T, settings devcluster.ClientSettings, usesHTTP2 bool) (<-chan struct{}, error) {
	return startHTTPStream(t, settings, usesHTTP2, "/v1/watch?lock=us-east/watched", "region")
}

// startHTTPStream requires expectedText in the first line from path. The channel closes when the stream ends.
func startHTTPStream(t *testing.T, settings devcluster.ClientSettings, usesHTTP2 bool, path, expectedText string) (<-chan struct{}, error) {
	tlsConfig, err := client.LoadTLS(settings.CAFile, settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, settings.HTTPURL+path, nil)
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: usesHTTP2}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { response.Body.Close() })
	require.Equal(t, usesHTTP2, response.ProtoMajor == 2)
	firstLine, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, firstLine, expectedText)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = io.Copy(io.Discard, response.Body)
	}()
	return ended, nil
}

func testReissueRevokesClientCertificate(t *testing.T, c *testCluster) {
	const path = "us-east/reissued"
	c.issueIdentity("worker")
	previous := c.copyCredentials("worker")
	previousCLI := commandRunner{t: t, environment: previous.FormatEnvironment()}
	holder := previousCLI.startCommand("lock", "--ttl", shortTTL.String(), path, "--", "sh", "-c", "echo held; exec sleep 600")
	holder.waitForLine("held")
	var watches []<-chan struct{}
	for _, usesHTTP2 := range []bool{false, true} {
		ended, err := startHTTPWatch(t, previous, usesHTTP2)
		require.NoError(t, err)
		watches = append(watches, ended)
	}

	currentCLI := c.newIdentityCLI("worker")
	holder.requireExit(exitLockLost)
	for _, ended := range watches {
		receiveValue(t, ended)
	}
	require.Contains(t, previousCLI.runFailingCommand(exitUnavailable, "get", path), "certificate")
	_, err := startHTTPWatch(t, previous, false)
	require.Error(t, err)
	currentCLI.acquireAndRelease(path)
}

// The node keeps running with the revoked certificate, until it finds a new one.
func testRevokedNodeIsExcluded(_ *testing.T, c *testCluster) {
	const name = "us-east-3"
	cli, configPath := c.newCLI(identityGateway), c.getNode(name).ConfigPath
	cli.runCommand("certs", "revoke", "--config", configPath, name)
	cli.waitForWarning("node_unreachable")
	cli.runCommand("certs", "node", "--config", configPath, "--reissue", name)
	cli.waitUntilHealthy()
}
