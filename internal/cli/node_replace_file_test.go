package cli

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/cli/replacement"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
)

func TestNodeReplaceRejectsAnUnusableCertificateOfTheNewName(t *testing.T) {
	directory := t.TempDir()
	runCerts := newCertsRunner(directory)
	require.NoError(t, runCerts("init"))
	require.NoError(t, runCerts("client", "settlement"))
	require.NoError(t, runCerts("revoke", "us-2"))
	ensureCertificate := func(name, host string, tables ...config.Node) error {
		file := &config.Config{Nodes: tables}
		file.TLS.Directory = directory
		r := &nodeReplacer{invocation: &invocation{stderr: io.Discard}, Planner: replacement.Planner{NewNode: name}, host: host}
		return r.ensureCertificate(file)
	}

	require.ErrorContains(t, ensureCertificate("us-2", "us-2.example"), "revoked")
	require.ErrorContains(t, ensureCertificate("us-2", "", config.Node{Name: "us-2"}), "revoked")
	require.ErrorContains(t, ensureCertificate("settlement", "localhost"), "cannot use the existing")
	require.ErrorContains(t, ensureCertificate("us-1", "other.example"), "does not name --host")
	require.NoError(t, ensureCertificate("us-1", "us-1.example"))
	require.NoError(t, os.Remove(pki.GetKeyPath(directory, "us-1")))
	require.NoError(t, ensureCertificate("us-1", "us-1.example"), "the key may be on the new machine")

	require.NoError(t, os.Remove(pki.GetCertificatePath(directory, "us-2")))
	require.NoError(t, ensureCertificate("us-2", "us-2.example"))
	require.NoFileExists(t, pki.GetCertificatePath(directory, "us-2"), "the hosts come from the table")
	require.NoError(t, ensureCertificate("us-2", "us-2.example", config.Node{Name: "us-2"}))
	_, err := pki.LoadNodeCredentials(directory, "us-2")
	require.NoError(t, err)
}
