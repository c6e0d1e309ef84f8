package pki

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func revokeByName(t *testing.T, directory, name string) {
	serial, err := ReadSerial(directory, name)
	require.NoError(t, err)
	require.NoError(t, RevokeCertificate(directory, serial, name))
}

func TestRevocationIsFinalAndAffectsOneCertificate(t *testing.T) {
	for _, name := range []string{"client", "node"} {
		directory := createDirectory(t)
		server, client := loadByName(t, directory, "node").ServerConfig(), loadByName(t, directory, "client").DialConfig("")
		revokeByName(t, directory, name)
		_, err := runHandshake(t, server, client)
		require.ErrorContains(t, err, `"`+name+`" with serial number`)

		require.NoError(t, os.Remove(GetRevocationPath(directory)))
		_, err = runHandshake(t, server, client)
		require.ErrorContains(t, err, "is revoked")

		require.NoError(t, IssueNodeCertificate(directory, "node", nil, time.Hour))
		require.NoError(t, IssueClientCertificate(directory, "client", time.Hour))
		_, err = runHandshake(t, server, client)
		require.NoError(t, err)
	}
}

func TestEditedListAppliesDespiteOtherErrors(t *testing.T) {
	directory := createDirectory(t)
	server, client := loadByName(t, directory, "node"), loadByName(t, directory, "client")
	serial, err := ReadSerial(directory, "client")
	require.NoError(t, err)
	text := "\uFEFF 00:" + strings.ToLower(serial) + "\r\n\r\n# comment\r\nsettlement"
	require.NoError(t, os.WriteFile(GetRevocationPath(directory), []byte(text), 0o600))
	require.NoError(t, os.Remove(GetKeyPath(directory, "node")))
	require.ErrorContains(t, server.Reload(), `line 4: serial number "settlement" must be hexadecimal`)
	_, err = runHandshake(t, server.ServerConfig(), client.DialConfig(""))
	require.ErrorContains(t, err, "is revoked")
}

func TestRecheckClosesConnectionsThatAHandshakeWouldReject(t *testing.T) {
	for expected, invalidatePeer := range map[string]func(t *testing.T, directory string){
		"is revoked":  func(t *testing.T, directory string) { revokeByName(t, directory, "client") },
		"has expired": func(*testing.T, string) { time.Sleep(2 * time.Hour) },
		"unknown authority": func(t *testing.T, directory string) {
			require.NoError(t, os.Rename(GetCertificatePath(createDirectory(t), AuthorityName), GetCertificatePath(directory, AuthorityName)))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory := createDirectory(t)
			server := loadByName(t, directory, "node")
			state, err := runHandshake(t, server.ServerConfig(), loadByName(t, directory, "client").DialConfig(""))
			require.NoError(t, err)
			closed := make(chan struct{})
			_, err = server.WatchPeer(state, func() { close(closed) })
			require.NoError(t, err)
			stop, err := server.WatchPeer(state, func() { t.Error("a connection was closed after stop") })
			require.NoError(t, err)
			stop()
			require.Empty(t, server.RecheckPeers())

			invalidatePeer(t, directory)
			require.NoError(t, server.Reload())
			causes := server.RecheckPeers()
			require.Len(t, causes, 1, expected)
			require.ErrorContains(t, causes[0], expected)
			<-closed
			_, err = server.WatchPeer(state, func() {})
			require.ErrorContains(t, err, expected, "a connection whose first request follows its handshake late")
			require.Empty(t, server.RecheckPeers())
		})
	}
}

func addRevocations(t *testing.T, credentials *Credentials, ids ...string) (addedIDs []string) {
	addedIDs, err := credentials.AddRevocations(ids)
	require.NoError(t, err)
	return addedIDs
}

func TestPeerRevocationAppliesAndIsForwarded(t *testing.T) {
	directory := createDirectory(t)
	server, client := loadByName(t, directory, "node"), loadByName(t, directory, "client")
	serial, err := ReadSerial(directory, "client")
	require.NoError(t, err)
	require.Equal(t, []string{serial}, addRevocations(t, server, serial, "", "0a\n", "A@0", strings.Repeat("A", 129)))
	require.Empty(t, addRevocations(t, server, serial))
	_, err = runHandshake(t, server.ServerConfig(), client.DialConfig(""))
	require.ErrorContains(t, err, "revoked")
	require.Equal(t, []string{serial}, server.ListRevocations())
}

func TestOwnFileAppliesBeyondTheLimitOnLearnedRevocations(t *testing.T) {
	directory := createDirectory(t)
	server, client := loadNode(t, directory), loadByName(t, directory, "client")
	var ids []string
	for index := range maxLearnedRevocations + 1 {
		ids = append(ids, fmt.Sprintf("%X", index))
	}
	addedIDs, err := server.AddRevocations(ids)
	require.ErrorContains(t, err, "limit")
	require.Len(t, addedIDs, maxLearnedRevocations)
	revokeByName(t, directory, "client")
	_, err = runHandshake(t, server.ServerConfig(), client.DialConfig(""))
	require.ErrorContains(t, err, "revoked in line 1")
	require.Len(t, server.ListRevocations(), maxLearnedRevocations+1)
}

func TestRevocationIsForwardedWhileAndAfterItsFileIsMalformed(t *testing.T) {
	directory := createDirectory(t)
	revokeByName(t, directory, "client")
	server, path := loadNode(t, directory), GetRevocationPath(directory)
	original := readFile(t, path)
	require.NoError(t, os.WriteFile(path, []byte("not a list"), 0o600))
	require.Error(t, server.Reload())
	require.Len(t, server.ListRevocations(), 1)
	require.NoError(t, os.WriteFile(path, original, 0o600))
	require.NoError(t, server.Reload())
	require.Len(t, server.ListRevocations(), 1)
}
