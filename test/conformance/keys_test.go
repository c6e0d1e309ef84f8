package conformance_test

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"os"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

// These are the outputs of `openssl ecparam -genkey` and `openssl genrsa -traditional`.
func checkTraditionalKeyFormatsAreRead(f *fixture) {
	encodeBlock := func(label string, content []byte, err error) []byte {
		require.NoError(f.t, err)
		return pem.EncodeToMemory(&pem.Block{Type: label, Bytes: content})
	}
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(f.t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(f.t, err)
	curve, curveErr := asn1.Marshal(asn1.ObjectIdentifier{1, 2, 840, 10045, 3, 1, 7})
	sec1, sec1Err := x509.MarshalECPrivateKey(ecdsaKey)

	directory, settings := f.connectWithCopiedFiles()
	authority, err := tls.LoadX509KeyPair(pki.GetCertificatePath(directory, pki.AuthorityName), pki.GetKeyPath(directory, pki.AuthorityName))
	require.NoError(f.t, err)
	original, err := tls.LoadX509KeyPair(settings.CertFile, settings.KeyFile)
	require.NoError(f.t, err)
	template := *original.Leaf
	template.SignatureAlgorithm, template.PublicKey = x509.UnknownSignatureAlgorithm, nil
	for key, content := range map[crypto.Signer][]byte{
		ecdsaKey: slices.Concat(encodeBlock("EC PARAMETERS", curve, curveErr), encodeBlock("EC PRIVATE KEY", sec1, sec1Err)),
		rsaKey:   encodeBlock("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(rsaKey), nil),
	} {
		certificate, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, key.Public(), authority.PrivateKey)
		require.NoError(f.t, os.WriteFile(settings.CertFile, encodeBlock("CERTIFICATE", certificate, err), 0o600))
		require.NoError(f.t, os.WriteFile(settings.KeyFile, content, 0o600))
		f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
		f.completeRoundTrip()
	}
}
