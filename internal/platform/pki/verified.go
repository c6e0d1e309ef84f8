package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"
	"time"
)

// maxVerifiedClients bounds the memory of a clientVerifier.
const maxVerifiedClients = 16384

// clientVerifier remembers the client certificates that lead to one set of
// authorities. The instances of a service share a certificate, so when thousands of
// them reconnect, its signature is checked once (journal/reconnect-storms.md). Each
// handshake still proves that it has the key, and is checked for revocation.
type clientVerifier struct {
	authorities *authoritySet

	mutex sync.Mutex
	// results is keyed by the hash of the whole chain, because the paths of a leaf depend on its intermediates.
	results map[[sha256.Size]byte]verifiedPaths
}

func (v *clientVerifier) verifyClient(chain []*x509.Certificate) (verifiedPaths, error) {
	hash := sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	key := [sha256.Size]byte(hash.Sum(nil))
	v.mutex.Lock()
	verified := v.results[key]
	v.mutex.Unlock()
	if time.Now().Before(verified.expiry) {
		return verified, nil
	}
	verified, err := v.authorities.verifyChain(chain, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return verifiedPaths{}, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.results == nil || len(v.results) >= maxVerifiedClients {
		v.results = map[[sha256.Size]byte]verifiedPaths{}
	}
	v.results[key] = verified
	return verified, nil
}
