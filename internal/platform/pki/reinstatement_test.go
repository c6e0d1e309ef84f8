package pki

import (
	"crypto/tls"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func loadNode(t *testing.T, directory string) *Credentials {
	node, err := LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
	return node
}

func TestReinstatementUndoesOnlyTheRevocationBeforeIt(t *testing.T) {
	directory := createDirectory(t)
	path, node := GetRevocationPath(directory), loadNode(t, directory)
	chain, err := readCertificates(GetCertificatePath(directory, "client"))
	require.NoError(t, err)
	serial := formatUniqueSerial(chain[0])
	verifyClient := func() error {
		require.NoError(t, node.Reload())
		return node.ServerConfig().VerifyConnection(tls.ConnectionState{PeerCertificates: chain})
	}
	revokeByName(t, directory, "client")
	require.Error(t, verifyClient())

	require.NoError(t, ReinstateCertificate(directory, serial, "client"))
	outdatedFile := readFile(t, path)
	require.NoError(t, ReinstateCertificate(directory, serial, "client"))
	require.Equal(t, outdatedFile, readFile(t, path))
	require.NoError(t, verifyClient())
	require.Empty(t, addRevocations(t, node, serial), "a peer that lacks the reinstatement")
	require.Empty(t, node.ListRevocations())

	revokeByName(t, directory, "client")
	require.Error(t, verifyClient())
	announcement, currentFile := node.ListRevocations(), readFile(t, path)
	require.NoError(t, os.WriteFile(path, outdatedFile, 0o600))
	node = loadNode(t, directory)
	require.NoError(t, verifyClient())
	addRevocations(t, node, announcement...)
	require.ErrorContains(t, verifyClient(), serial+"@1 is revoked in a peer's copy")

	require.NoError(t, os.WriteFile(path, currentFile, 0o600))
	require.NoError(t, ReinstateCertificate(directory, serial, "client"))
	require.NoError(t, verifyClient())
}

func TestReinstatementKeepsTheOtherLinesOfAnEditedFile(t *testing.T) {
	directory := createDirectory(t)
	path := GetRevocationPath(directory)
	require.NoError(t, os.WriteFile(path, []byte("\uFEFF# Reinstated 0c\r\n0a\r\n# reinstated by mistake\r\n00:0A # again\r\n0B"), 0o600))
	require.ErrorContains(t, ReinstateCertificate(directory, "A/1", ""), "for every issuer")
	require.NoError(t, ReinstateCertificate(directory, "A", ""))
	require.NoError(t, ReinstateCertificate(directory, "D@7", "")) // Only peers have listed it.
	node := loadNode(t, directory)
	require.Equal(t, []string{"D"}, addRevocations(t, node, "A", "B", "C", "D", "D@7"))
	require.Equal(t, []string{"B", "D"}, node.ListRevocations())
}
