package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// ErrNoCRLSigner reports that a directory has no key that may sign a CRL.
var ErrNoCRLSigner = errors.New("no authority in the directory can sign a CRL")

// GetCRLPath returns the path of the standard form of directory's revocation list. Only other TLS stacks read it.
func GetCRLPath(directory string) string { return filepath.Join(directory, "revoked.crl") }

// WriteCRL signs the lines of revoked.txt that can apply to the certificates of ca.key. Authorities of 0.6.0
// and earlier lack the key usage for that. It then first adds that usage to ca.crt, and sets isAuthorityUpdated.
func WriteCRL(directory string) (isAuthorityUpdated bool, err error) {
	authority, err := loadAuthority(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("%w: it has no ca.key", ErrNoCRLSigner)
	} else if err != nil {
		return false, fmt.Errorf("%w: %w", ErrNoCRLSigner, err)
	}
	if isAuthorityUpdated = authority.Leaf.KeyUsage&x509.KeyUsageCRLSign == 0; isAuthorityUpdated {
		if err := addCRLUsage(directory, authority); err != nil {
			return false, err
		}
	}
	// The repetition includes the lines of a concurrent call, whose CRL this one may have replaced.
	for signedText, isSigned := "", false; ; {
		text, err := readRevocationFile(GetRevocationPath(directory))
		if err != nil || isSigned && text == signedText {
			return isAuthorityUpdated, err
		}
		if err := signCRL(directory, authority, text); err != nil {
			return isAuthorityUpdated, err
		}
		signedText, isSigned = text, true
	}
}

func signCRL(directory string, authority *tls.Certificate, text string) error {
	lines, err := parseRevocations(GetRevocationPath(directory), text)
	if err != nil {
		return err
	}
	// An expired CRL would reject every node, so it lasts as long as its authority.
	template := &x509.RevocationList{
		Number: big.NewInt(time.Now().UnixNano()), ThisUpdate: time.Now().Add(-maxClockOffset), NextUpdate: authority.Leaf.NotAfter,
	}
	for _, serial := range slices.Sorted(maps.Keys(lines)) {
		digits, issuerHash, hasIssuer := strings.Cut(serial, issuerSeparator)
		if !hasIssuer || issuerHash == hashIssuer(authority.Leaf.RawSubject) {
			number, _ := new(big.Int).SetString(digits, 16) // It is in canonical form.
			entry := x509.RevocationListEntry{SerialNumber: number, RevocationTime: template.ThisUpdate}
			template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, entry)
		}
	}
	der, err := x509.CreateRevocationList(rand.Reader, template, authority.Leaf, authority.PrivateKey.(crypto.Signer))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoCRLSigner, err)
	}
	return writePEM(GetCRLPath(directory), 0o644, &pem.Block{Type: "X509 CRL", Bytes: der})
}

// addCRLUsage replaces authority in ca.crt with a certificate for the same name, key and period.
// Every issued certificate is valid under both.
func addCRLUsage(directory string, authority *tls.Certificate) error {
	previous, path := authority.Leaf, GetCertificatePath(directory, AuthorityName)
	if !strings.HasPrefix(previous.Subject.CommonName, authorityNamePrefix) || !isIssuedBy(previous, previous) {
		return fmt.Errorf("%w: %q lacks the key usage cRLSign", ErrNoCRLSigner, previous.Subject.CommonName)
	}
	template := *previous
	template.SerialNumber, template.KeyUsage = nil, previous.KeyUsage|x509.KeyUsageCRLSign
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, previous.PublicKey, authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("add the key usage cRLSign to %s: %w", path, err)
	}
	if authority.Leaf, err = x509.ParseCertificate(der); err != nil {
		return err
	}
	bundle, err := readCertificates(path)
	if err != nil {
		return err
	}
	var blocks []*pem.Block
	for _, member := range bundle {
		if member.Equal(previous) {
			member = authority.Leaf
		}
		blocks = append(blocks, &pem.Block{Type: certificateBlockType, Bytes: member.Raw})
	}
	return writePEM(path, 0o644, blocks...)
}
