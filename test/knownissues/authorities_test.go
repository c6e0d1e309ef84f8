package knownissues

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

// Go and Java present only their own certificate. In TypeScript and Python, OpenSSL appends the root.
func TestListedRootHasOneEffectOnEveryClient(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	require.NoError(t, pki.IssueNodeCertificate(directory, "node", nil, pki.DefaultValidity))
	require.NoError(t, pki.IssueClientCertificate(directory, "worker", pki.DefaultValidity))
	loadCertificate := func(name string) *x509.Certificate {
		pair, err := tls.LoadX509KeyPair(pki.GetCertificatePath(directory, name), pki.GetKeyPath(directory, name))
		require.NoError(t, err)
		return pair.Leaf
	}
	isAccepted := func(chain ...*x509.Certificate) bool {
		credentials, err := pki.LoadNodeCredentials(directory, "node")
		return err == nil && credentials.ServerConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: chain}) == nil
	}
	worker, root := loadCertificate("worker"), loadCertificate(pki.AuthorityName)
	require.True(t, isAccepted(worker))
	require.True(t, isAccepted(worker, root))

	require.NoError(t, os.WriteFile(pki.GetRevocationPath(directory), fmt.Appendf(nil, "%X\n", root.SerialNumber), 0o600))
	isAcceptedAlone, isAcceptedWithRoot := isAccepted(worker), isAccepted(worker, root)
	expectFailure(t, isAcceptedAlone == isAcceptedWithRoot, "a certificate has one outcome alone (%t) and with its root (%t)", isAcceptedAlone, isAcceptedWithRoot)
}

func TestCertsInitRejectsAnEmptyAuthorityCertificate(t *testing.T) {
	const configText = `cluster = "test"
[tls]
directory = "certs"
[[node]]
name = "node"
region = "us-east"
group = "us-east"
voter = true
peer_address = "127.0.0.1:7401"
client_address = "127.0.0.1:7400"
data_directory = "data"
`
	directory := t.TempDir()
	configPath := filepath.Join(directory, "meridian.toml")
	require.NoError(t, os.WriteFile(configPath, []byte(configText), 0o600))
	runInit := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), meridianBinary, "certs", "init", "--config", configPath).CombinedOutput()
	}
	output, err := runInit()
	require.NoError(t, err, "%s", output)

	require.NoError(t, os.Truncate(pki.GetCertificatePath(filepath.Join(directory, "certs"), pki.AuthorityName), 0))
	output, err = runInit()
	expectFailure(t, err != nil, "certs init fails if ca.crt is empty (output %q)", output)
}
