package pki

import (
	"cmp"
	"crypto/x509"
	"slices"
	"time"
)

// CertificateExpiry says when one certificate expires.
type CertificateExpiry struct {
	// Kind is "node", "authority" or "client".
	Kind, Name string
	NotAfter   time.Time
}

// ListExpiries describes the node's certificate, its authority's, and that of the connected client which expires first.
func (c *Credentials) ListExpiries() []CertificateExpiry {
	expiries := []CertificateExpiry{{"node", c.node, c.Expiry()}, {"authority", AuthorityName, c.current.Load().authorityExpiry}}
	var clients []CertificateExpiry
	for _, value := range c.peers.Range {
		if peer := value.(*trustedPeer); peer.connectionCount.Load() > 0 && !isNodeCertificate(peer.chain[0]) {
			clients = append(clients, CertificateExpiry{"client", peer.chain[0].Subject.CommonName, findEarliestExpiry(peer.chain)})
		}
	}
	if len(clients) == 0 {
		return expiries
	}
	return append(expiries, slices.MinFunc(clients, func(a, b CertificateExpiry) int {
		return cmp.Or(a.NotAfter.Compare(b.NotAfter), cmp.Compare(a.Name, b.Name))
	}))
}

func findEarliestExpiry(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
