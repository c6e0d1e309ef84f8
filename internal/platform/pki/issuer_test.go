package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var chainKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// writeChain issues a certificate as an operator's own authority would, and returns it followed by issuers.
func writeChain(t *testing.T, directory, name string, serial int64, validity time.Duration, issuers []*x509.Certificate) []*x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(validity),
		BasicConstraintsValid: true, IsCA: len(issuers) < 2,
	}
	issuer := template
	if len(issuers) > 0 {
		issuer = issuers[0]
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, chainKey.Public(), chainKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	chain := append([]*x509.Certificate{certificate}, issuers...)
	var text []byte
	for _, element := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: element.Raw})...)
	}
	require.NoError(t, os.WriteFile(GetCertificatePath(directory, name), text, 0o600))
	return chain
}

func TestRevocationByNameSparesEqualSerialNumbersOfOtherIssuers(t *testing.T) {
	directory := t.TempDir()
	root := writeChain(t, directory, AuthorityName, 1, time.Hour, nil)
	intermediate := writeChain(t, directory, "intermediate", 0x1000, time.Hour, root)
	revoked := writeChain(t, directory, "reports", 0x1000, time.Hour, intermediate)
	sibling := writeChain(t, directory, "settlement", 0x1001, time.Hour, intermediate)
	unrelated := writeChain(t, directory, "unrelated", 0x1000, time.Hour, writeChain(t, directory, "other-root", 1, time.Hour, nil))

	require.ErrorContains(t, RevokeCertificate(directory, "1000", ""), `is also that of the authority "intermediate"`)
	revokeByName(t, directory, "reports")
	list := revocationList{path: GetRevocationPath(directory)}
	require.NoError(t, list.update())
	require.ErrorContains(t, list.checkChain(revoked), `"reports" with serial number 1000`)
	require.NoError(t, list.checkChain(sibling))
	require.NoError(t, list.checkChain(unrelated))
}

func TestConnectionClosesWhenItsIntermediateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		root := writeChain(t, directory, AuthorityName, 1, time.Hour, nil)
		chain := writeChain(t, directory, "reports", 3, time.Hour, writeChain(t, directory, "intermediate", 2, time.Minute, root))
		var server Credentials
		authorities := newAuthoritySet(root)
		server.current.Store(&keyMaterial{authorities: authorities})
		_, err := server.WatchPeer(tls.ConnectionState{PeerCertificates: chain}, func() {})
		require.NoError(t, err)
		require.Empty(t, server.RecheckPeers())
		time.Sleep(2 * time.Minute)
		require.Len(t, server.RecheckPeers(), 1)
	})
}

func TestReportedExpiryCoversTheIntermediate(t *testing.T) {
	directory := t.TempDir()
	intermediate := writeChain(t, directory, "intermediate", 2, time.Hour, writeChain(t, directory, AuthorityName, 1, 9*time.Hour, nil))
	chain := writeChain(t, directory, "reports", 3, 9*time.Hour, intermediate)
	key, err := x509.MarshalPKCS8PrivateKey(chainKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(GetKeyPath(directory, "reports"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	credentials := loadByName(t, directory, "reports")
	_, err = credentials.WatchPeer(tls.ConnectionState{PeerCertificates: chain}, func() {})
	require.NoError(t, err)
	expiries := credentials.ListExpiries()
	require.Contains(t, expiries, CertificateExpiry{"node", "", intermediate[0].NotAfter})
	require.Contains(t, expiries, CertificateExpiry{"client", "reports", intermediate[0].NotAfter})
}

func TestTrustedAuthorityCannotBeRevoked(t *testing.T) {
	directory := t.TempDir()
	root := writeChain(t, directory, "root", 1, time.Hour, nil)
	serial := formatUniqueSerial(writeChain(t, directory, AuthorityName, 2, time.Hour, root)[0])
	require.ErrorContains(t, RevokeCertificate(directory, serial, ""), "remove it from ca.crt")
	require.NoError(t, os.Rename(GetCertificatePath(directory, "root"), GetCertificatePath(directory, AuthorityName)))
	require.NoError(t, RevokeCertificate(directory, serial, ""))
}

func TestNoCertificateOfAChainIsSkipped(t *testing.T) {
	directory := t.TempDir()
	chain := writeChain(t, directory, "reports", 2, time.Hour, writeChain(t, directory, AuthorityName, 1, time.Hour, nil))
	path := GetCertificatePath(directory, "reports")
	text := string(readFile(t, path))
	issuer := string(readFile(t, GetCertificatePath(directory, AuthorityName)))
	leaf := strings.TrimSuffix(text, issuer)
	for _, damaged := range []string{issuer + leaf, strings.ReplaceAll(leaf, "\n", " ") + "\n" + issuer} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
		_, err := ReadSerial(directory, "reports")
		require.ErrorContains(t, err, `is the authority "ca"`)
	}

	require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+text), 0o600))
	serial, err := ReadSerial(directory, "reports")
	require.NoError(t, err)
	require.Equal(t, formatUniqueSerial(chain[0]), serial)

	for _, damaged := range []string{" " + text, text[1:], text[:40] + "?" + text[41:]} {
		require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
		_, err = ReadSerial(directory, "reports")
		require.ErrorContains(t, err, "complete PEM certificates")
	}
}

func TestCredentialsMayHaveByteOrderMarks(t *testing.T) {
	directory := createDirectory(t)
	for _, name := range []string{AuthorityName, "node"} {
		for _, path := range []string{GetCertificatePath(directory, name), GetKeyPath(directory, name)} {
			require.NoError(t, os.WriteFile(path, append([]byte("\uFEFF"), readFile(t, path)...), 0o600))
		}
	}
	loadByName(t, directory, "node")
	require.NoError(t, IssueClientCertificate(directory, "reports", time.Hour))
}
