package pki

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeChainIsVerifiedOncePerUsageUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createDirectory(t)
		require.NoError(t, IssueNodeCertificate(directory, "gateway", nil, time.Minute))
		require.NoError(t, IssueClientCertificate(directory, "worker", time.Hour))
		client := loadByName(t, directory, "worker").current.Load()
		authorities, chain := client.authorities, []*x509.Certificate{loadByName(t, directory, "gateway").current.Load().certificate.Leaf}
		first, err := authorities.verifyNodeChain(chain, "")
		require.NoError(t, err)
		second, err := authorities.verifyNodeChain(chain, "")
		require.NoError(t, err)
		require.Same(t, &first.paths[0], &second.paths[0])

		_, err = authorities.verifyChain(client.ownPaths[0], x509.ExtKeyUsageClientAuth)
		require.NoError(t, err)
		_, err = authorities.verifyChain(client.ownPaths[0], x509.ExtKeyUsageServerAuth)
		require.ErrorAs(t, err, new(*tls.CertificateVerificationError))

		time.Sleep(2 * time.Minute)
		_, err = authorities.verifyNodeChain(chain, "")
		require.ErrorContains(t, err, "expired")
	})
}
