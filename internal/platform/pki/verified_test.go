package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVerifiedClientIsRejectedOnceItsCertificateIsInvalid(t *testing.T) {
	for expected, invalidateClient := range map[string]func(t *testing.T, directory string, client *Credentials){
		"expired": func(_ *testing.T, _ string, client *Credentials) {
			time.Sleep(time.Until(client.Expiry().Add(time.Millisecond)))
		},
		"revoked": func(t *testing.T, directory string, _ *Credentials) {
			serial, err := ReadSerial(directory, "worker")
			require.NoError(t, err)
			require.NoError(t, RevokeCertificate(directory, serial, ""))
		},
		"unknown authority": func(t *testing.T, directory string, _ *Credentials) {
			other := readFile(t, GetCertificatePath(createDirectory(t), AuthorityName))
			require.NoError(t, os.WriteFile(GetCertificatePath(directory, AuthorityName), other, 0o644))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			directory := createDirectory(t)
			require.NoError(t, IssueClientCertificate(directory, "worker", 4*time.Second))
			serverConfig, client := loadByName(t, directory, "node").ServerConfig(), loadByName(t, directory, "worker")
			clientConfig := client.DialConfig("")
			clientConfig.VerifyConnection = nil // Only the server may be the one to reject.
			_, err := runHandshake(t, serverConfig, clientConfig)
			require.NoError(t, err)
			invalidateClient(t, directory, client)
			_, err = runHandshake(t, serverConfig, clientConfig)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestVerifiedClientCannotOmitItsRevokedIntermediate(t *testing.T) {
	directory := t.TempDir()
	var issuer *tls.Certificate
	var chain [][]byte
	for _, name := range []string{AuthorityName, "intermediate", "worker"} {
		require.NoError(t, writeKeyPair(directory, name, issuer, time.Hour, &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: name != "worker"}))
		issued, err := tls.LoadX509KeyPair(GetCertificatePath(directory, name), GetKeyPath(directory, name))
		require.NoError(t, err)
		issuer, chain = &issued, append([][]byte{issued.Leaf.Raw}, chain...)
	}
	require.NoError(t, IssueNodeCertificate(directory, "node", nil, time.Hour))
	server := loadByName(t, directory, "node")
	presentChain := func(length int) error {
		clientConfig := server.DialConfig("")
		clientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: chain[:length], PrivateKey: issuer.PrivateKey}, nil
		}
		_, err := runHandshake(t, server.ServerConfig(), clientConfig)
		return err
	}
	require.NoError(t, presentChain(2))
	revokeByName(t, directory, "intermediate")
	require.ErrorContains(t, presentChain(2), "revoked")
	require.ErrorContains(t, presentChain(1), "unknown authority")
}
