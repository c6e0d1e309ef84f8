package cli

import (
	"io"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

func newCertsRunner(directory string) func(args ...string) error {
	return func(args ...string) error {
		command := newCertsCommand()
		command.SetArgs(append(args, "--config", "../config/testdata/cluster.toml", "--cert-dir", directory))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		return command.Execute()
	}
}

func TestCertsIssuesKeepsAndReissues(t *testing.T) {
	directory := t.TempDir()
	runCerts := newCertsRunner(directory)
	readKey := func(name string) string {
		key, err := os.ReadFile(pki.GetKeyPath(directory, name))
		require.NoError(t, err)
		return string(key)
	}

	require.ErrorContains(t, runCerts("client", "settlement"), "meridian certs init")
	require.NoError(t, runCerts("init", "--host", "locks.example"))
	credentials, err := pki.LoadNodeCredentials(directory, "us-1")
	require.NoError(t, err)
	certificate, err := credentials.ServerConfig().GetCertificate(nil)
	require.NoError(t, err)
	for _, host := range []string{"us-1.example", "locks.example", "127.0.0.1"} {
		require.NoError(t, certificate.Leaf.VerifyHostname(host))
	}

	authorityKey, firstKey, secondKey := readKey("ca"), readKey("us-1"), readKey("us-2")
	require.NoError(t, runCerts("init"))
	require.Equal(t, firstKey, readKey("us-1"))
	require.NoError(t, runCerts("node", "--reissue", "us-1"))
	require.NotEqual(t, firstKey, readKey("us-1"))
	require.Equal(t, secondKey, readKey("us-2"))
	require.NoError(t, runCerts("init", "--reissue"))
	require.NotEqual(t, secondKey, readKey("us-2"))
	require.Equal(t, authorityKey, readKey("ca"))

	require.NoError(t, runCerts("client", "settlement"))
	require.NotEmpty(t, readKey("settlement"))
	require.ErrorContains(t, runCerts("client", "us-1"), "name of a node")
	require.ErrorContains(t, runCerts("client", "ca"), "reserved")
	require.ErrorContains(t, runCerts("node", "us-9"), `node "us-9" is not in`)
}

func TestCertsRevokesOnlyTheSelectedCertificates(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	runCerts := newCertsRunner(directory)
	issueCertificate := func(flags ...string) (serial string) {
		require.NoError(t, runCerts(append([]string{"client", "worker"}, flags...)...))
		serial, err := pki.ReadSerial(directory, "worker")
		require.NoError(t, err)
		return serial
	}
	requireRevoked := func(expected ...string) {
		t.Helper()
		list, err := os.ReadFile(pki.GetRevocationPath(directory))
		require.NoError(t, err)
		require.Equal(t, expected, regexp.MustCompile(`(?m)^\w+`).FindAllString(string(list), -1))
	}

	first, second, third := issueCertificate(), issueCertificate("--reissue", "--keep-previous"), issueCertificate("--reissue")
	require.ErrorContains(t, runCerts("revoke"), "expected a NAME or --serial")
	require.ErrorContains(t, runCerts("revoke", "--serial", "worker"), "hexadecimal")
	require.ErrorContains(t, runCerts("revoke", "worker", "missing"), "missing.crt")
	require.ErrorContains(t, runCerts("revoke", "ca"), "reserved")
	requireRevoked(second)
	require.NoError(t, runCerts("revoke", "worker", "--serial", first, "--serial", second))
	requireRevoked(second, first, third)

	require.ErrorContains(t, runCerts("reinstate", "--serial", first+"@x"), "positive integer")
	require.NoError(t, runCerts("reinstate", "worker", "--serial", second))
	requireRevoked(first)
	require.NoError(t, runCerts("revoke", "worker"))
	requireRevoked(first, third)
}

func TestReissueKeepsTheHostsUnlessOthersAreGiven(t *testing.T) {
	directory := t.TempDir()
	runCerts := newCertsRunner(directory)
	verifyHost := func(host string) error {
		credentials, err := pki.LoadNodeCredentials(directory, "us-1")
		require.NoError(t, err)
		certificate, err := credentials.ServerConfig().GetCertificate(nil)
		require.NoError(t, err)
		return certificate.Leaf.VerifyHostname(host)
	}
	require.NoError(t, runCerts("init", "--host", "locks.example", "--host", "192.0.2.1"))
	require.NoError(t, runCerts("init", "--reissue", "--keep-previous"))
	require.NoError(t, verifyHost("locks.example"))
	require.NoError(t, verifyHost("192.0.2.1"))
	require.NoError(t, runCerts("init", "--reissue", "--host", "other.example"))
	require.Error(t, verifyHost("locks.example"))
}

func TestReissueReplacesNothingUnlessItCanRevoke(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	runCerts := newCertsRunner(directory)
	readCertificate := func(name string) []byte {
		content, err := os.ReadFile(pki.GetCertificatePath(directory, name))
		require.NoError(t, err)
		return content
	}
	require.NoError(t, runCerts("client", "reports", "worker"))
	reports, leaf := readCertificate("reports"), readCertificate("worker")
	for _, content := range [][]byte{slices.Concat(readCertificate("ca"), leaf), slices.Concat(reports, leaf), slices.Concat(leaf, leaf[:40])} {
		require.NoError(t, os.WriteFile(pki.GetCertificatePath(directory, "worker"), content, 0o600))
		require.ErrorContains(t, runCerts("client", "--reissue", "reports", "worker"), "nothing was reissued")
		require.Equal(t, reports, readCertificate("reports"))
		require.Equal(t, content, readCertificate("worker"))
		require.NoError(t, runCerts("client", "--reissue", "--keep-previous", "worker"))
		require.NotEqual(t, content, readCertificate("worker"))
	}
	require.NoFileExists(t, pki.GetRevocationPath(directory))
}

func TestCertsInitRejectsAnAuthorityKeyWithoutItsCertificate(t *testing.T) {
	directory := t.TempDir()
	runCerts := newCertsRunner(directory)
	require.NoError(t, runCerts("init"))
	require.NoError(t, os.Remove(pki.GetCertificatePath(directory, pki.AuthorityName)))
	require.ErrorContains(t, runCerts("init"), "has the authority's key, but not its certificate")
	require.FileExists(t, pki.GetKeyPath(directory, pki.AuthorityName))
}

func TestCertsInitRejectsAnEmptyAuthorityCertificate(t *testing.T) {
	directory := t.TempDir()
	runCerts := newCertsRunner(directory)
	require.NoError(t, runCerts("init"))
	require.NoError(t, os.Truncate(pki.GetCertificatePath(directory, pki.AuthorityName), 0))
	require.ErrorContains(t, runCerts("init"), "copy it back from a node")
}
