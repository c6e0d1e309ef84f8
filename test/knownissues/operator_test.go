package knownissues

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/observability/clusterstatus"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/clustertest"
)

func TestCrashedElectionSetIsReportedAfterAMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: twoRegions})
	hasWarning := func() bool {
		var report clusterstatus.Report
		output, _ := c.newCommand("status", "--json").Output()
		require.NoError(t, json.Unmarshal(output, &report))
		return slices.ContainsFunc(report.Warnings, func(warning clusterstatus.Warning) bool { return warning.Code == "elections_leaderless" })
	}
	agent, connection := c.startAgent(devcluster.ClientIdentity)
	leading := make(chan struct{}, 1)
	_, err := connection.StartElector(c.ctx, client.ElectorConfig{Set: "us-east/books", Label: "matcher", Elections: []string{"book"}, Lead: func(ctx context.Context, _ string, _ *client.Leadership) {
		leading <- struct{}{}
		<-ctx.Done()
	}})
	require.NoError(t, err)
	require.True(t, isMetWithin(stepTimeout, func() bool { return len(leading) > 0 }))
	require.NoError(t, agent.Kill())
	require.True(t, isMetWithin(stepTimeout, hasWarning))

	c.runCommand("namespace", "move", usEast, "--to", euCentral)
	time.Sleep(recoveryTimeout)
	expectFailure(t, hasWarning(), "status still warns of the leaderless election")
}

func TestNodeThatMissedARevocationRejectsTheCertificate(t *testing.T) {
	t.Parallel()
	const identity, lateNode = "worker", "us-east-3"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: allowLocks(identity)})
	directory := c.CertificateDirectory()
	c.runCommand("certs", "client", "--cert-dir", directory, identity)
	certificate, err := tls.LoadX509KeyPair(pki.GetCertificatePath(directory, identity), pki.GetKeyPath(directory, identity))
	require.NoError(t, err)
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}}
	isAccepted := func(name string) bool {
		node, err := c.GetNode(name)
		require.NoError(t, err)
		response, err := (&http.Client{Transport: transport, Timeout: stepTimeout}).Get("https://" + node.HTTPAddress + "/healthz")
		return err == nil && response.Body.Close() == nil
	}
	require.True(t, isAccepted("us-east-1"))
	require.NoError(t, c.Kill(lateNode))
	c.runCommand("certs", "revoke", "--cert-dir", directory, identity)
	require.True(t, isMetWithin(stepTimeout, func() bool { return !isAccepted("us-east-1") }))

	// The pause delays the peers' first announcement, and keeps them from reloading the shared file.
	require.NoError(t, c.Pause("us-east-1", "us-east-2", "us-east-voter"))
	require.NoError(t, os.Remove(pki.GetRevocationPath(directory)))
	require.NoError(t, c.StartNodes(c.ctx, lateNode))
	expectFailure(t, !isMetWithin(recoveryTimeout, func() bool { return isAccepted(lateNode) }), "the node rejects the revoked certificate")
}

// startAgent returns a host agent with the certificate of identity, and a client that has no other endpoint.
func (c *testCluster) startAgent(identity string) (*os.Process, *client.Client) {
	directory, socketPath := c.CertificateDirectory(), filepath.Join(clustertest.CreateDataDirectory(c.t), "agent.sock")
	agent := c.newCommand("agent", "--socket", socketPath)
	agent.Env = append(agent.Env, "MERIDIAN_CERT_FILE="+pki.GetCertificatePath(directory, identity), "MERIDIAN_KEY_FILE="+pki.GetKeyPath(directory, identity))
	require.NoError(c.t, agent.Start())
	c.t.Cleanup(func() { _ = agent.Wait() })
	connection, err := client.Connect(c.ctx, client.Config{Endpoints: []string{"unix:" + socketPath}}, client.WithWaitForAvailability())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	return agent.Process, connection
}
