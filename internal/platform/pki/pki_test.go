package pki

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createDirectory returns a new authority's directory, with "node" and "client" in it.
func createDirectory(t *testing.T) string {
	directory := t.TempDir()
	require.NoError(t, CreateAuthority(directory))
	require.NoError(t, IssueNodeCertificate(directory, "node", []string{"127.0.0.1", "node.example"}, time.Hour))
	require.NoError(t, IssueClientCertificate(directory, "client", time.Hour))
	return directory
}

func loadByName(t *testing.T, directory, name string) *Credentials {
	credentials, err := LoadCredentials(GetCertificatePath(directory, AuthorityName), GetCertificatePath(directory, name), GetKeyPath(directory, name))
	require.NoError(t, err)
	return credentials
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

// runHandshake returns the server's state, and the errors of both sides.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (tls.ConnectionState, error) {
	listener, err := Listen("127.0.0.1:0", true, false)
	require.NoError(t, err)
	defer listener.Close()
	clientResult := make(chan error, 1)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			connection.Close()
		}
		clientResult <- err
	}()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	server := tls.Server(socket, serverConfig)
	err = server.Handshake()
	return server.ConnectionState(), errors.Join(err, <-clientResult)
}

func TestHandshakeReportsNameAndKind(t *testing.T) {
	directory := createDirectory(t)
	for _, expected := range []string{"node", "client"} {
		state, err := runHandshake(t, loadByName(t, directory, "node").ServerConfig(), loadByName(t, directory, expected).DialConfig("node"))
		require.NoError(t, err)
		require.EqualValues(t, tls.VersionTLS13, state.Version)
		name, isNode, err := GetPeerIdentity(state)
		require.NoError(t, err)
		require.Equal(t, expected, name)
		require.Equal(t, expected == "node", isNode)
	}
}

func TestHandshakeRejectsInvalidCertificates(t *testing.T) {
	directory := createDirectory(t)
	require.NoError(t, IssueClientCertificate(directory, "expired", time.Nanosecond))
	node, client, foreign := loadByName(t, directory, "node"), loadByName(t, directory, "client"), loadByName(t, createDirectory(t), "node")
	anonymousConfig, foreignConfig := client.DialConfig(""), client.DialConfig("")
	anonymousConfig.GetClientCertificate = nil
	foreignConfig.GetClientCertificate = foreign.DialConfig("").GetClientCertificate
	for _, test := range []struct {
		server   *Credentials
		client   *tls.Config
		expected string
	}{
		{client, node.DialConfig(""), "not a node certificate"},
		{node, client.DialConfig("other"), `for node "node", expected "other"`},
		{foreign, client.DialConfig(""), "unknown authority"},
		{node, foreignConfig, "unknown authority"},
		{node, anonymousConfig, "didn't provide a certificate"},
		{node, loadByName(t, directory, "expired").DialConfig(""), "has expired"},
	} {
		_, err := runHandshake(t, test.server.ServerConfig(), test.client)
		require.ErrorContains(t, err, test.expected)
	}
	_, err := LoadNodeCredentials(directory, "client")
	require.ErrorContains(t, err, "not a node certificate")
}

func TestGenericClientVerifiesHosts(t *testing.T) {
	directory := createDirectory(t)
	material := loadByName(t, directory, "client").current.Load()
	for host, isValid := range map[string]bool{"127.0.0.1": true, "node.example": true, "other.example": false} {
		config := &tls.Config{ServerName: host, RootCAs: material.authorities.pool, Certificates: []tls.Certificate{material.certificate}}
		_, err := runHandshake(t, loadByName(t, directory, "node").ServerConfig(), config)
		require.Equal(t, isValid, err == nil, "host %s: %v", host, err)
	}
}

func TestAuthorityRotatesWithoutRestart(t *testing.T) {
	directory, nextDirectory := createDirectory(t), createDirectory(t)
	bundlePath, nextBundlePath := GetCertificatePath(directory, AuthorityName), GetCertificatePath(nextDirectory, AuthorityName)
	nextAuthority := readFile(t, nextBundlePath)
	bundle := slices.Concat(readFile(t, bundlePath), nextAuthority)
	node, err := LoadNodeCredentials(directory, "node")
	require.NoError(t, err)
	serverConfig := node.ServerConfig()
	oldClient, nextClient := loadByName(t, directory, "client").DialConfig(""), loadByName(t, nextDirectory, "client").DialConfig("")
	canConnect := func(client *tls.Config) bool {
		_, err := runHandshake(t, serverConfig, client)
		return err == nil
	}
	require.False(t, canConnect(nextClient))

	require.NoError(t, os.WriteFile(bundlePath, bundle, 0o600))
	require.NoError(t, os.WriteFile(nextBundlePath, bundle, 0o600))
	require.True(t, canConnect(oldClient) && canConnect(nextClient))

	require.NoError(t, os.Rename(GetKeyPath(nextDirectory, AuthorityName), GetKeyPath(directory, AuthorityName)))
	require.NoError(t, IssueNodeCertificate(directory, "node", nil, time.Hour))
	require.True(t, canConnect(oldClient) && canConnect(nextClient))

	for _, path := range []string{bundlePath, GetCertificatePath(directory, "node"), GetKeyPath(directory, "node")} {
		complete := readFile(t, path)
		require.NoError(t, os.WriteFile(path, complete[:len(complete)*3/4], 0o600))
		require.ErrorContains(t, node.Reload(), path)
		require.True(t, canConnect(nextClient), "partly written %s", path)
		require.NoError(t, os.WriteFile(path, complete, 0o600))
	}

	require.NoError(t, os.WriteFile(bundlePath, nextAuthority, 0o600))
	require.True(t, canConnect(nextClient))
	require.False(t, canConnect(oldClient))
}

func TestIssuingProtectsExistingFiles(t *testing.T) {
	directory := createDirectory(t)
	for _, name := range []string{AuthorityName, "node", "client"} {
		info, err := os.Stat(GetKeyPath(directory, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}
	require.ErrorIs(t, CreateAuthority(directory), fs.ErrExist)
	require.ErrorContains(t, IssueClientCertificate(directory, "node", time.Hour), "must not share the name")
	require.ErrorContains(t, IssueClientCertificate(directory, "CA", time.Hour), "reserved")
	require.ErrorContains(t, IssueClientCertificate(directory, "../client", time.Hour), "must be 1 to 63")
	require.ErrorContains(t, IssueClientCertificate(directory, "client", 0), "validity (0s)")
}

func TestPlaintextListenerMustBeLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0"} {
		_, err := Listen(address, false, false)
		require.ErrorIs(t, err, ErrPlaintextListener)
	}
	listener, err := Listen("127.0.0.1:0", false, false)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
