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
	// authorities is the set with which RecheckPeers last verified chain, and verified is the result.
	authorities     *authoritySet
	verified        verifiedPaths
	connectionCount atomic.Int64
}

// WatchPeer makes RecheckPeers call closeConnection, on another goroutine, once a
// new handshake would reject the remote certificate in state. The caller must call
// stop when the connection ends. WatchPeer fails if the certificate has become invalid since
// the handshake; the caller must then serve no request of the connection.
func (c *Credentials) WatchPeer(state tls.ConnectionState, closeConnection func()) (stop func() bool, err error) {
	verified, err := c.verifyPeer(state.PeerCertificates)
	if err != nil {
		return nil, err
	}
	peer := &trustedPeer{chain: state.PeerCertificates}
	peer.lifetime, peer.cancel = context.WithCancel(context.Background())
	stored, _ := c.peers.LoadOrStore(verified.formatKey(), peer)
	peer = stored.(*trustedPeer)
	peer.connectionCount.Add(1)
	stopWatching, removeConnection := context.AfterFunc(peer.lifetime, closeConnection), sync.OnceFunc(func() { peer.connectionCount.Add(-1) })
	return func() bool {
		removeConnection()
		return stopWatching()
	}, nil
}

// RecheckPeers closes the watched connections whose certificate is revoked, has
// expired, or is from an authority that is no longer trusted. It returns the cause
// for each such certificate. Calls must not overlap.
func (c *Credentials) RecheckPeers() (causes []error) {
	authorities, now := c.current.Load().authorities, time.Now()
	for key, value := range c.peers.Range {
		peer := value.(*trustedPeer)
		var err error
		// Verifying a signature is expensive, so it is repeated only if the result can differ.
		if peer.authorities != authorities || now.After(peer.verified.expiry) {
			peer.authorities = authorities
			peer.verified, err = authorities.verifyChain(peer.chain, x509.ExtKeyUsageAny)
		}
		if err != nil {
			err = fmt.Errorf("the certificate of %q is no longer valid: %w", peer.chain[0].Subject.CommonName, err)
		} else {
			err = c.revocations.checkPaths(peer.verified.paths)
		}
		if err != nil {
			c.peers.Delete(key)
			peer.cancel()
			causes = append(causes, err)
		}
	}
	return causes
}
