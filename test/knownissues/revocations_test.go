package knownissues

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

// A majority has applied the revocation, and one of those nodes is reachable. Only the stopped one has revoked.txt.
func TestNodeLearnsARevocationFromAPeerWithoutTheFile(t *testing.T) {
	t.Parallel()
	const identity, uninformedNode, informedNode, nodeWithFile = "worker", "us-east-1", "us-east-2", "us-east-3"
	const grantTimeout = 30 * time.Second
	c := startCluster(t, devcluster.Options{Regions: oneRegion, VotersPerRegion: 3, EditConfig: allowLocks(identity)})
	directory := c.CertificateDirectory()
	c.runCommand("certs", "client", "--cert-dir", directory, identity)
	serial, err := pki.ReadSerial(directory, identity)
	require.NoError(t, err)
	require.NoError(t, c.Kill(uninformedNode))
	c.runCommand("certs", "revoke", "--cert-dir", directory, identity)
	storePath := filepath.Join(c.Config().FindNode(informedNode).DataDirectory, "peer-revocations.json")
	require.True(t, isMetWithin(stepTimeout, func() bool {
		stored, _ := os.ReadFile(storePath)
		return strings.Contains(string(stored), serial)
	}))
	require.NoError(t, c.Kill(informedNode, nodeWithFile))
	require.NoError(t, os.Remove(pki.GetRevocationPath(directory))) // All nodes share the directory.
	require.NoError(t, c.StartNodes(c.ctx, uninformedNode, informedNode))
	c.acquireLock("us-east/available")

	tlsConfig, err := client.LoadTLS(pki.GetCertificatePath(directory, pki.AuthorityName),
		pki.GetCertificatePath(directory, identity), pki.GetKeyPath(directory, identity))
	require.NoError(t, err)
	getConfig := func(node string) client.Config {
		clientConfig, err := c.GetClientConfig(node)
		require.NoError(t, err)
		clientConfig.TLS = tlsConfig
		return clientConfig
	}
	_, err = client.Connect(c.ctx, getConfig(informedNode))
	require.ErrorContains(t, err, "certificate")

	ctx, cancel := context.WithTimeout(c.ctx, grantTimeout)
	defer cancel()
	connection, err := client.Connect(ctx, getConfig(uninformedNode), client.WithWaitForAvailability())
	if err == nil {
		defer connection.Close()
		var session *client.Session
		session, err = connection.NewSession()
		require.NoError(t, err)
		_, err = session.Acquire(ctx, "us-east/book", client.WithWaitForAvailability())
	}
	expectFailure(t, err != nil, "%s grants no lock to the revoked certificate", uninformedNode)
}

func TestRootOutlastsTheRevocationOfItsCrossSignedCopy(t *testing.T) {
	t.Parallel()
	createRoot := func(directory string) tls.Certificate {
		require.NoError(t, pki.CreateAuthority(directory))
		root, err := tls.LoadX509KeyPair(pki.GetCertificatePath(directory, pki.AuthorityName), pki.GetKeyPath(directory, pki.AuthorityName))
		require.NoError(t, err)
		return root
	}
	directory := t.TempDir()
	root, previousRoot := createRoot(directory), createRoot(t.TempDir())
	require.NoError(t, pki.IssueNodeCertificate(directory, "node", nil, time.Hour))
	template := *root.Leaf
	template.SerialNumber = big.NewInt(0xAB)
	crossSigned, err := x509.CreateCertificate(rand.Reader, &template, previousRoot.Leaf, template.PublicKey, previousRoot.PrivateKey)
	require.NoError(t, err)
	var bundle []byte
	for _, der := range [][]byte{root.Leaf.Raw, crossSigned} {
		bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	require.NoError(t, os.WriteFile(pki.GetCertificatePath(directory, pki.AuthorityName), bundle, 0o600))
	_, err = pki.LoadNodeCredentials(directory, "node")
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(pki.GetRevocationPath(directory), []byte("AB\n"), 0o600))
	_, err = pki.LoadNodeCredentials(directory, "node")
	expectFailure(t, err == nil, "a node of the unrevoked root loads its credentials (error: %v)", err)
}
