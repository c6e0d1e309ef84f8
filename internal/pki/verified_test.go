package pki

import (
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
