// Package pki issues, loads and verifies the certificates for mutual TLS.
//
// A certificate directory holds ca.crt, ca.key, revoked.txt, NAME.crt and NAME.key. The
// subject's common name is the node name or client identity. A node certificate
// has the organizational unit "meridian-node" and the server authentication
// usage; every other certificate that the authority signed is a client's.
//
// The client library links this package, so it imports only the standard library.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// AuthorityName is the base name of the certificate authority's files.
const AuthorityName = "ca"

// Organizational units.
const (
	nodeUnit   = "meridian-node"
	clientUnit = "meridian-client"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,62}$`)

// ValidateName accepts a name that is safe as a common name and as a file name.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %.80q must be 1 to 63 letters, digits, '-', '_', '.' or '@', and start with a letter or digit", name)
	}
	if strings.EqualFold(name, AuthorityName) {
		return fmt.Errorf("name %q is reserved for the certificate authority", name)
	}
	return nil
}

// GetCertificatePath returns the path of name's certificate in directory.
func GetCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }

// GetKeyPath returns the path of name's private key in directory.
func GetKeyPath(directory, name string) string { return filepath.Join(directory, name+".key") }

// GetPeerIdentity returns the name and kind of the remote side's certificate.
// state must be from a handshake that used ServerConfig or DialConfig.
func GetPeerIdentity(state tls.ConnectionState) (name string, isNode bool, err error) {
	if len(state.PeerCertificates) == 0 {
		return "", false, errors.New("the remote side presented no certificate")
	}
	leaf := state.PeerCertificates[0]
	if leaf.Subject.CommonName == "" {
		return "", false, errors.New("the remote side's certificate has no common name")
	}
	return leaf.Subject.CommonName, isNodeCertificate(leaf), nil
}

func isNodeCertificate(certificate *x509.Certificate) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, nodeUnit) &&
		slices.Contains(certificate.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
}

// verifyNodeChain checks that chain belongs to node, or to any node if node is empty.
func (s *authoritySet) verifyNodeChain(chain []*x509.Certificate, node string) (verifiedPaths, error) {
	name := chain[0].Subject.CommonName
	if !isNodeCertificate(chain[0]) {
		return verifiedPaths{}, fmt.Errorf("the certificate of %q is not a node certificate", name)
	}
	if node != "" && name != node {
		return verifiedPaths{}, fmt.Errorf("the certificate is for node %q, expected %q", name, node)
	}
	return s.verifyChain(chain, x509.ExtKeyUsageServerAuth)
}

func newPool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
