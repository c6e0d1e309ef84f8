package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/security/advancedtls"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/skiptest"
)

// The revocation reaches no node, so the revoked one serves on, as the holder of a stolen key would.
func TestGenericCallersRejectARevokedNode(t *testing.T) {
	const revokedNode, validNode = "us-east-1", "us-east-2"
	if _, err := exec.LookPath("curl"); err != nil {
		skiptest.SkipUnlessCI(t, "the test needs curl: %v", err)
	}
	c := startCluster(t, devcluster.Options{Regions: []string{usEast}})
	settings, directory := c.getSettings(usEast), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(c.CertificateDirectory())))
	caFile, crlFile := filepath.Join(directory, "ca.crt"), pki.GetCRLPath(directory)
	callGRPC := func(address string, transport credentials.TransportCredentials) error {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(transport))
		require.NoError(t, err)
		defer connection.Close()
		_, err = grpc_health_v1.NewHealthClient(connection).Check(c.ctx, &grpc_health_v1.HealthCheckRequest{})
		return err
	}
	checkCallers := func(node string, isRevoked bool) {
		t.Helper()
		address := c.getNode(node).HTTPAddress
		output, curlErr := exec.CommandContext(c.ctx, "curl", "-sS", "--fail", "--noproxy", "*", "--cacert", caFile, "--crlfile", crlFile,
			"--cert", settings.CertFile, "--key", settings.KeyFile, "https://"+address+"/healthz").CombinedOutput()
		ownConfig, err := client.LoadTLS(caFile, settings.CertFile, settings.KeyFile)
		require.NoError(t, err)
		standardErr := callGRPC(address, loadCRLCredentials(t, caFile, crlFile, settings))
		if ownErr := callGRPC(address, credentials.NewTLS(ownConfig)); isRevoked {
			require.Error(t, curlErr)
			require.Contains(t, string(output), "revoked")
			require.ErrorContains(t, standardErr, "revoked")
			require.ErrorContains(t, ownErr, "revoked")
		} else {
			require.NoError(t, curlErr, "%s", output)
			require.NoError(t, standardErr)
			require.NoError(t, ownErr)
		}
	}
	checkCallers(revokedNode, false)

	removeCRLUsage(t, caFile, filepath.Join(directory, "ca.key"))
	require.Contains(t, c.newCLI(usEast).runCommand("certs", "revoke", "--cert-dir", directory, revokedNode), "updated "+caFile)
	checkCallers(revokedNode, true)
	checkCallers(validNode, false)
}

func loadCRLCredentials(t *testing.T, caFile, crlFile string, settings devcluster.ClientSettings) credentials.TransportCredentials {
	pair, err := tls.LoadX509KeyPair(settings.CertFile, settings.KeyFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(readFile(t, caFile)))
	transport, err := advancedtls.NewClientCreds(&advancedtls.Options{
		IdentityOptions: advancedtls.IdentityCertificateOptions{Certificates: []tls.Certificate{pair}},
		RootOptions:     advancedtls.RootCertificateOptions{RootCertificates: roots},
		RevocationOptions: &advancedtls.RevocationOptions{
			CRLProvider: advancedtls.NewStaticCRLProvider([][]byte{readFile(t, crlFile)}), DenyUndetermined: true,
		},
	})
	require.NoError(t, err)
	return transport
}

// removeCRLUsage gives the authority the key usage with which 0.6.0 created it.
func removeCRLUsage(t *testing.T, caFile, keyFile string) {
	pair, err := tls.LoadX509KeyPair(caFile, keyFile)
	require.NoError(t, err)
	pair.Leaf.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, pair.Leaf, pair.Leaf, pair.Leaf.PublicKey, pair.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
}
