package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// trustedPeer is a certificate that a handshake has accepted.
type trustedPeer struct {
	chain    []*x509.Certificate
	lifetime context.Context
	cancel   context.CancelFunc
	// authorities is the pool with which RecheckPeers last verified chain, and expiry is when that result ends.
	authorities     *x509.CertPool
	expiry          time.Time
	connectionCount atomic.Int64
}

// WatchPeer makes RecheckPeers call closeConnection, on another goroutine, once a
// new handshake would reject the remote certificate in state. The caller must call
// stop when the connection ends. WatchPeer fails if the certificate has become invalid since
// the handshake; the caller must then serve no request of the connection.
func (c *Credentials) WatchPeer(state tls.ConnectionState, closeConnection func()) (stop func() bool, err error) {
	if err := c.verifyPeer(state.PeerCertificates); err != nil {
		return nil, err
	}
	if leaf := state.PeerCertificates[0]; isNodeCertificate(leaf) {
		c.chainsByNode.Store(leaf.Subject.CommonName, state.PeerCertificates)
	}
	peer := &trustedPeer{chain: state.PeerCertificates}
	peer.lifetime, peer.cancel = context.WithCancel(context.Background())
	// The key is the signed part, so the entries are bounded by the certificates issued.
	stored, _ := c.peers.LoadOrStore(string(peer.chain[0].RawTBSCertificate), peer)
	peer = stored.(*trustedPeer)
	peer.connectionCount.Add(1)
	stopWatching, removeConnection := context.AfterFunc(peer.lifetime, closeConnection), sync.OnceFunc(func() { peer.connectionCount.Add(-1) })
	return func() bool {
		removeConnection()
		return stopWatching()
	}, nil
}

// IsNodeRevoked reports whether the certificate of the last accepted connection with node has since been revoked.
func (c *Credentials) IsNodeRevoked(node string) bool {
	chain, isKnown := c.chainsByNode.Load(node)
	return isKnown && c.revocations.checkChain(chain.([]*x509.Certificate)) != nil
}

// RecheckPeers closes the watched connections whose certificate is revoked, has
// expired, or is from an authority that is no longer trusted. It returns the cause
// for each such certificate. Calls must not overlap.
func (c *Credentials) RecheckPeers() (causes []error) {
	authorities, now := c.current.Load().authorities, time.Now()
	for key, value := range c.peers.Range {
		peer := value.(*trustedPeer)
		leaf, err := peer.chain[0], c.revocations.checkChain(peer.chain)
		// Verifying a signature is expensive, so it is repeated only if the result can differ.
		if err == nil && (peer.authorities != authorities || now.After(peer.expiry)) {
			peer.authorities = authorities
			if peer.expiry, err = verifyChain(peer.chain, authorities, x509.ExtKeyUsageAny); err != nil {
				err = fmt.Errorf("the certificate of %q is no longer valid: %w", leaf.Subject.CommonName, err)
			}
		}
		if err != nil {
			c.peers.Delete(key)
			peer.cancel()
			causes = append(causes, err)
		}
	}
	return causes
}
