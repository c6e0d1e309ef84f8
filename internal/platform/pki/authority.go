package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"time"
)

const (
	// DefaultValidity is the usual validity of a node or client certificate.
	DefaultValidity   = 365 * 24 * time.Hour
	authorityValidity = 10 * DefaultValidity
	// maxClockOffset is how far a verifier's clock may be behind the issuer's.
	maxClockOffset = 24 * time.Hour

	authorityNamePrefix = "Meridian CA "
)

// CreateAuthority writes ca.crt, ca.key and the CRL, creating directory if necessary. If
// one of the first two exists it changes nothing, and the error wraps fs.ErrExist.
func CreateAuthority(directory string) error {
	for _, path := range []string{GetCertificatePath(directory, AuthorityName), GetKeyPath(directory, AuthorityName)} {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("create certificate authority: %s: %w", path, fs.ErrExist)
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create certificate authority: %w", err)
	}
	err := writeKeyPair(directory, AuthorityName, nil, authorityValidity, &x509.Certificate{
		// The suffix distinguishes the authorities in a bundle during a rotation.
		Subject:        pkix.Name{CommonName: authorityNamePrefix + rand.Text()[:8]},
		KeyUsage:       x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:           true,
		MaxPathLenZero: true,
	})
	if err == nil {
		_, err = WriteCRL(directory)
	}
	return err
}

// IssueNodeCertificate writes or replaces node's certificate and key. hosts are
// the DNS names and IP addresses that generic TLS clients verify. The certificate
// expires no later than the authority.
func IssueNodeCertificate(directory, node string, hosts []string, validity time.Duration) error {
	template := newLeafTemplate(node, nodeUnit, x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	for _, host := range hosts {
		if address, err := netip.ParseAddr(host); err == nil {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := issueCertificate(directory, template, validity); err != nil {
		return fmt.Errorf("issue node certificate: %w", err)
	}
	return nil
}

// ListCertifiedHosts returns the hosts of node's certificate, or none if it is unreadable.
func ListCertifiedHosts(directory, node string) []string {
	chain, err := readCertificates(GetCertificatePath(directory, node))
	if err != nil {
		return nil
	}
	hosts := chain[0].DNSNames
	for _, address := range chain[0].IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts
}

// IssueClientCertificate writes or replaces identity's certificate and key. The
// certificate expires no later than the authority.
func IssueClientCertificate(directory, identity string, validity time.Duration) error {
	if err := issueCertificate(directory, newLeafTemplate(identity, clientUnit, x509.ExtKeyUsageClientAuth), validity); err != nil {
		return fmt.Errorf("issue client certificate: %w", err)
	}
	return nil
}

func newLeafTemplate(name, unit string, usages ...x509.ExtKeyUsage) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{unit}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: usages,
	}
}

func issueCertificate(directory string, template *x509.Certificate, validity time.Duration) error {
	name := template.Subject.CommonName
	if err := ValidateName(name); err != nil {
		return err
	}
	if validity <= 0 {
		return fmt.Errorf("validity (%s) must be positive", validity)
	}
	path := GetCertificatePath(directory, name)
	if existing, err := readCertificates(path); err == nil && isNodeCertificate(existing[0]) != isNodeCertificate(template) {
		return fmt.Errorf("%s is of the other kind: a node and a client must not share the name %q", path, name)
	}
	authority, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	remaining := time.Until(authority.Leaf.NotAfter)
	if remaining <= 0 {
		return fmt.Errorf("the certificate authority in %s expired on %s", directory, authority.Leaf.NotAfter.Format(time.DateOnly))
	}
	return writeKeyPair(directory, name, authority, min(validity, remaining), template)
}

// CheckAuthority fails unless ca.crt in directory has an authority that revoked.txt leaves trusted.
func CheckAuthority(directory string) error {
	path := GetCertificatePath(directory, AuthorityName)
	authorities, err := readCertificates(path)
	if err != nil {
		return fmt.Errorf("the authority's certificate is unusable; copy it back from a node: %w", err)
	}
	revocations := revocationList{path: GetRevocationPath(directory)}
	if err := revocations.update(); err != nil {
		return err
	}
	return revocations.checkTrustSet(path, newAuthoritySet(authorities))
}

// loadAuthority returns ca.key with its certificate, which may be any in ca.crt.
func loadAuthority(directory string) (*tls.Certificate, error) {
	bundlePath, keyPath := GetCertificatePath(directory, AuthorityName), GetKeyPath(directory, AuthorityName)
	keyPEM, err := readPEM(keyPath)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority, which `meridian certs init` creates: %w", err)
	}
	bundle, err := readCertificates(bundlePath)
	if err != nil {
		return nil, err
	}
	for _, certificate := range bundle {
		certPEM := pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})
		if authority, err := tls.X509KeyPair(certPEM, keyPEM); err == nil {
			authority.Leaf = certificate
			return &authority, nil
		}
	}
	return nil, fmt.Errorf("%s is not the key of any certificate in %s", keyPath, bundlePath)
}

func readCertificates(path string) ([]*x509.Certificate, error) {
	data, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	return parseCertificates(path, data)
}

// writeKeyPair generates a key and writes it with a certificate that authority
// signs, or with a self-signed certificate if authority is nil.
func writeKeyPair(directory, name string, authority *tls.Certificate, validity time.Duration, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return fmt.Errorf("generate the key of %q: %w", name, err)
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.BasicConstraintsValid = true
	template.NotBefore, template.NotAfter = time.Now().Add(-maxClockOffset), time.Now().Add(validity)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("sign the certificate of %q: %w", name, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode the key of %q: %w", name, err)
	}
	if err := writePEM(GetKeyPath(directory, name), 0o600, &pem.Block{Type: keyBlockType, Bytes: keyDER}); err != nil {
		return err
	}
	return writePEM(GetCertificatePath(directory, name), 0o644, &pem.Block{Type: certificateBlockType, Bytes: certificateDER})
}
