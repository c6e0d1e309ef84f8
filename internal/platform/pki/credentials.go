package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// refreshTimeout bounds a handshake's wait for the files. It then uses their previous contents.
const refreshTimeout = time.Second

// Credentials are a certificate, its key, the trusted authorities and the revocation
// list beside them. Handshakes read the files again, and keep the previous contents
// until the new ones are complete and consistent. Credentials are safe for concurrent use.
type Credentials struct {
	caFile, certFile, keyFile string
	// node, if set, is the node that the certificate must be valid for.
	node        string
	reloadMutex sync.Mutex
	current     atomic.Pointer[keyMaterial]
	revocations revocationList
	// peers has a *trustedPeer for each certificate that was passed to WatchPeer.
	peers sync.Map
	// firstRevocations is nil, or is closed once the node has a peer's revocation list.
	firstRevocations chan struct{}
}

// keyMaterial is one consistent version of the three files.
type keyMaterial struct {
	fileContents [][]byte
	authorities  *authoritySet
	certificate  tls.Certificate
	// ownPaths are the verified paths of a node's certificate. A client's has only its leaf.
	ownPaths [][]*x509.Certificate
	// authorityExpiry is when the first of authorities expires, and chainExpiry the first of certificate's chain.
	authorityExpiry, chainExpiry time.Time
}

// LoadCredentials reads PEM files. caFile may hold several authorities.
func LoadCredentials(caFile, certFile, keyFile string) (*Credentials, error) {
	return loadCredentials(caFile, certFile, keyFile, "")
}

// LoadNodeCredentials reads the files of node in directory, and checks that they
// hold a valid node certificate for it.
func LoadNodeCredentials(directory, node string) (*Credentials, error) {
	if err := ValidateName(node); err != nil {
		return nil, err
	}
	return loadCredentials(GetCertificatePath(directory, AuthorityName), GetCertificatePath(directory, node), GetKeyPath(directory, node), node)
}

func loadCredentials(caFile, certFile, keyFile, node string) (*Credentials, error) {
	credentials := &Credentials{caFile: caFile, certFile: certFile, keyFile: keyFile, node: node}
	credentials.revocations.path = GetRevocationPath(filepath.Dir(caFile))
	if path, err := filepath.Abs(credentials.revocations.path); err == nil && node == "" {
		shared, _ := sharedListsByPath.LoadOrStore(path, &revocationList{})
		credentials.revocations.shared = shared.(*revocationList)
	}
	if err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Reload reads the files now. After an error the previous contents stay in use.
func (c *Credentials) Reload() error {
	c.reloadMutex.Lock()
	defer c.reloadMutex.Unlock()
	return c.readFiles()
}

// Expiry returns when the certificate in use, or one of its intermediates, expires.
func (c *Credentials) Expiry() time.Time { return c.current.Load().chainExpiry }

// ListRevocations returns the sorted IDs of all known revocations. It does not wait for the disk.
func (c *Credentials) ListRevocations() []string { return c.revocations.listIDs() }

// AddRevocations applies a peer's ListRevocations, and returns the IDs that are new, even with an error.
// It does not wait for the disk.
func (c *Credentials) AddRevocations(ids []string) (addedIDs []string, err error) {
	return c.revocations.addLearnedIDs(ids)
}

// ServerConfig returns a new configuration that requires a node or client
// certificate. Setting ClientAuth to tls.RequestClientCert makes the certificate
// optional; one that is presented is still verified.
func (c *Credentials) ServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		// VerifyConnection replaces the built-in check, whose authorities are fixed.
		ClientAuth:     tls.RequireAnyClientCert,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.refreshMaterial().certificate, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil // ClientAuth decides.
			}
			_, err := c.verifyPeer(state.PeerCertificates)
			return err
		},
	}
}

// verifyPeer accepts the chain of a client or a node.
func (c *Credentials) verifyPeer(chain []*x509.Certificate) (verifiedPaths, error) {
	verified, err := c.current.Load().authorities.verifyChain(chain, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return verifiedPaths{}, err
	}
	return verified, c.revocations.checkPaths(verified.paths)
}

// DialConfig returns a new configuration that requires the server to have a node
// certificate, for node unless it is empty. The host name is not checked, so a
// node can be reached through any address.
func (c *Credentials) DialConfig(node string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection replaces the built-in check, whose authorities are fixed.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			verified, err := c.refreshMaterial().authorities.verifyNodeChain(state.PeerCertificates, node)
			if err != nil {
				return err
			}
			return c.revocations.checkPaths(verified.paths)
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
	}
}

// refreshMaterial reloads the files unless a reload is in progress, so that a
// stalled disk delays at most one handshake, by refreshTimeout.
func (c *Credentials) refreshMaterial() *keyMaterial {
	if c.reloadMutex.TryLock() {
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			defer c.reloadMutex.Unlock()
			_ = c.readFiles() // Reload reports the error to callers that log it.
		}()
		select {
		case <-finished:
		case <-time.After(refreshTimeout):
		}
	}
	return c.current.Load()
}

func (c *Credentials) readFiles() error {
	// Neither kind of file waits for a problem in the other.
	if err := errors.Join(c.revocations.update(), c.readKeyMaterial()); err != nil {
		return err
	}
	material := c.current.Load()
	if err := c.revocations.checkTrustSet(c.caFile, material.authorities); err != nil {
		return err
	}
	return c.revocations.checkPaths(material.ownPaths)
}

func (c *Credentials) readKeyMaterial() error {
	var contents [][]byte
	for _, path := range []string{c.caFile, c.certFile, c.keyFile} {
		data, err := readPEM(path)
		if err != nil {
			return fmt.Errorf("load TLS credentials: %w", err)
		}
		contents = append(contents, data)
	}
	if current := c.current.Load(); current != nil && slices.EqualFunc(current.fileContents, contents, bytes.Equal) {
		return nil
	}
	caPEM, certPEM, keyPEM := contents[0], contents[1], contents[2]
	authorities, err := parseCertificates(c.caFile, caPEM)
	if err != nil {
		return err
	}
	chain, err := parseCertificates(c.certFile, certPEM)
	if err != nil {
		return err
	}
	material := &keyMaterial{fileContents: contents, authorities: newAuthoritySet(authorities)}
	material.authorityExpiry, material.chainExpiry = findEarliestExpiry(authorities), findEarliestExpiry(chain)
	if material.certificate, err = tls.X509KeyPair(certPEM, keyPEM); err != nil {
		return fmt.Errorf("load %s with key %s: %w", c.certFile, c.keyFile, err)
	}
	material.certificate.Leaf = chain[0]
	material.ownPaths = [][]*x509.Certificate{chain[:1]}
	if c.node != "" {
		verified, err := material.authorities.verifyNodeChain(chain, c.node)
		if err != nil {
			return fmt.Errorf("verify %s against %s: %w", c.certFile, c.caFile, err)
		}
		material.ownPaths = verified.paths
	}
	c.current.Store(material)
	return nil
}
