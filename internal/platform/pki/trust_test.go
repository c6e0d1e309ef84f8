package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addAuthorities appends the certificates at paths to the CA file of directory.
func addAuthorities(t *testing.T, directory string, paths ...string) {
	caFile := GetCertificatePath(directory, AuthorityName)
	text := readFile(t, caFile)
	for _, path := range paths {
		text = append(text, readFile(t, path)...)
	}
	require.NoError(t, os.WriteFile(caFile, text, 0o600))
}

func listInFile(t *testing.T, directory string, certificate *x509.Certificate) {
	require.NoError(t, os.WriteFile(GetRevocationPath(directory), fmt.Appendf(nil, "# first line\n%X\n", certificate.SerialNumber), 0o600))
}

// The CA file has the node's own authority, and a second root with its intermediate.
func TestListedAuthorityOfTheCAFileIsRejected(t *testing.T) {
	for listedIndex, name := range []string{"intermediate", "root"} {
		t.Run(name, func(t *testing.T) {
			directory := createDirectory(t)
			issuers := writeChain(t, directory, "intermediate", 2, time.Hour, writeChain(t, directory, "root", 1, time.Hour, nil))
			chain := writeChain(t, directory, "reports", 3, time.Hour, issuers)
			addAuthorities(t, directory, GetCertificatePath(directory, "intermediate"))
			node := loadByName(t, directory, "node")
			_, err := node.WatchPeer(tls.ConnectionState{PeerCertificates: chain[:1]}, func() {})
			require.NoError(t, err)

			listInFile(t, directory, issuers[listedIndex])
			require.NoError(t, node.Reload())
			require.Len(t, node.RecheckPeers(), 1)
			for length := 1; length <= len(chain); length++ {
				err := node.ServerConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: chain[:length]})
				require.ErrorContains(t, err, "revoked in line 2", "with %d certificates", length)
			}
			_, err = runHandshake(t, node.ServerConfig(), loadByName(t, directory, "client").DialConfig(""))
			require.NoError(t, err)
		})
	}
}

// Go and Java present only their own certificate. In TypeScript and Python, OpenSSL appends the root.
func TestListedRootHasOneEffectOnEveryClient(t *testing.T) {
	directory := createDirectory(t)
	node, err := LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
	worker, err := readCertificates(GetCertificatePath(directory, "client"))
	require.NoError(t, err)
	root, err := readCertificates(GetCertificatePath(directory, AuthorityName))
	require.NoError(t, err)
	verifyChain := func(parts ...[]*x509.Certificate) error {
		return node.ServerConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: slices.Concat(parts...)})
	}
	unused := writeChain(t, directory, "unused", 1, time.Hour, nil)
	listInFile(t, directory, unused[0])
	require.NoError(t, node.Reload())
	require.NoError(t, verifyChain(worker))
	require.NoError(t, verifyChain(worker, root, unused))

	listInFile(t, directory, root[0])
	require.ErrorContains(t, node.Reload(), "has no trusted authority")
	require.ErrorContains(t, verifyChain(worker), "revoked")
	require.ErrorContains(t, verifyChain(worker, root), "revoked")
	_, err = LoadNodeCredentials(directory, "node")
	require.ErrorContains(t, err, "revoked in line 2 of "+GetRevocationPath(directory))
}

func TestNodeOfARevokedAuthorityDoesNotStart(t *testing.T) {
	directory := createDirectory(t)
	root, err := readCertificates(GetCertificatePath(directory, AuthorityName))
	require.NoError(t, err)
	addAuthorities(t, directory, GetCertificatePath(createDirectory(t), AuthorityName))
	listInFile(t, directory, root[0])
	_, err = LoadNodeCredentials(directory, "node")
	require.ErrorContains(t, err, "revoked in line 2")
}

func TestRootOutlastsTheRevocationOfItsCrossSignedCopy(t *testing.T) {
	createRoot := func(directory string) tls.Certificate {
		require.NoError(t, CreateAuthority(directory))
		root, err := tls.LoadX509KeyPair(GetCertificatePath(directory, AuthorityName), GetKeyPath(directory, AuthorityName))
		require.NoError(t, err)
		return root
	}
	directory := t.TempDir()
	root, previousRoot := createRoot(directory), createRoot(t.TempDir())
	require.NoError(t, IssueNodeCertificate(directory, "node", nil, time.Hour))
	template := *root.Leaf
	template.SerialNumber = big.NewInt(0xAB)
	crossSigned, err := x509.CreateCertificate(rand.Reader, &template, previousRoot.Leaf, template.PublicKey, previousRoot.PrivateKey)
	require.NoError(t, err)
	var bundle []byte
	for _, der := range [][]byte{root.Leaf.Raw, crossSigned} {
		bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	require.NoError(t, os.WriteFile(GetCertificatePath(directory, AuthorityName), bundle, 0o600))
	_, err = LoadNodeCredentials(directory, "node")
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(GetRevocationPath(directory), []byte("AB\n"), 0o600))
	_, err = LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
}
