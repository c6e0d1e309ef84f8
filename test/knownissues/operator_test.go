package knownissues

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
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
	isAccepted := func(name string) bool { return c.isCertificateAccepted(name, certificate) }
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

func TestListedAuthorityOfTheCAFileIsRejected(t *testing.T) {
	t.Parallel()
	const identity, name = "worker", "us-east-3"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, EditConfig: allowLocks(identity)})
	directory, secondDirectory := c.CertificateDirectory(), t.TempDir()
	require.NoError(t, pki.CreateAuthority(secondDirectory))
	c.runCommand("certs", "client", "--cert-dir", secondDirectory, identity)
	certificate, err := tls.LoadX509KeyPair(pki.GetCertificatePath(secondDirectory, identity), pki.GetKeyPath(secondDirectory, identity))
	require.NoError(t, err)
	authorities, err := os.ReadFile(pki.GetCertificatePath(directory, pki.AuthorityName))
	require.NoError(t, err)
	secondAuthority, err := os.ReadFile(pki.GetCertificatePath(secondDirectory, pki.AuthorityName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pki.GetCertificatePath(directory, pki.AuthorityName), append(authorities, secondAuthority...), 0o600))
	block, _ := pem.Decode(secondAuthority)
	parsed, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	require.True(t, isMetWithin(stepTimeout, func() bool { return c.isCertificateAccepted(name, certificate) }))

	require.NoError(t, os.WriteFile(pki.GetRevocationPath(directory), fmt.Appendf(nil, "%X\n", parsed.SerialNumber), 0o600))
	require.NoError(t, c.Kill(name))
	require.NoError(t, c.StartNodes(c.ctx, name))
	expectFailure(t, !isMetWithin(recoveryTimeout, func() bool { return c.isCertificateAccepted(name, certificate) }), "the node rejects the listed authority's client")
}

func (c *testCluster) isCertificateAccepted(name string, certificate tls.Certificate) bool {
	node, err := c.GetNode(name)
	require.NoError(c.t, err)
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}}
	response, err := (&http.Client{Transport: transport, Timeout: stepTimeout}).Get("https://" + node.HTTPAddress + "/healthz")
	return err == nil && response.Body.Close() == nil
}
