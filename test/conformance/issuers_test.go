package conformance_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// issueCertificate acts as an operator's own authority, and gives every certificate the same serial number.
func issueCertificate(t *testing.T, directory, name string, isAuthority bool, issuer *tls.Certificate) *tls.Certificate {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{"meridian-node"}}, SerialNumber: big.NewInt(0x8000),
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		BasicConstraintsValid: true, IsCA: isAuthority, KeyUsage: x509.KeyUsageCertSign,
	}
	if !isAuthority {
		template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	}
	if issuer == nil {
		template.SerialNumber, issuer = big.NewInt(1), &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pki.GetCertificatePath(directory, name), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	require.NoError(t, os.WriteFile(pki.GetKeyPath(directory, name), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
	return &tls.Certificate{Certificate: append([][]byte{encoded}, issuer.Certificate...), Leaf: leaf, PrivateKey: key}
}

func checkRevocationMatchesIssuerAndChain(f *fixture) {
	for _, revokedName := range []string{"gateway", "node-authority"} {
		directory := f.t.TempDir()
		revokeCertificate := func(name string) {
			serial, err := pki.ReadSerial(directory, name)
			require.NoError(f.t, err)
			require.NoError(f.t, pki.RevokeCertificate(directory, serial, name))
		}
		root := issueCertificate(f.t, directory, pki.AuthorityName, true, nil)
		chain := issueCertificate(f.t, directory, "gateway", false, issueCertificate(f.t, directory, "node-authority", true, root))
		issueCertificate(f.t, directory, "worker", false, root)
		issueCertificate(f.t, directory, "reports", false, issueCertificate(f.t, directory, "client-authority", true, nil))
		revokeCertificate("reports")

		var presented atomic.Pointer[tls.Certificate]
		presented.Store(chain)
		closeSockets := f.connectToTLSGateway(directory, &presented)
		revokeCertificate(revokedName)
		closeSockets()
		f.sendQuery(command.Get, f.path).requireError("UNAVAILABLE")
	}
}
