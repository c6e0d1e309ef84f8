package knownissues

import (
	"crypto/tls"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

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
