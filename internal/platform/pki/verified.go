package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"
	"time"
)

// maxVerifiedChains bounds the memory of a chainCache.
const maxVerifiedChains = 16384

// chainCache remembers the chains that lead to one set of authorities. When thousands of clients fail over, the signature
// of a gateway's certificate, or of one that a service's instances share, is thus checked once (journal/reconnect-storms.md).
// Each handshake still proves that it has the key, and each use is checked for revocation.
type chainCache struct {
	mutex   sync.Mutex
	results map[chainCacheKey]verifiedPaths
}

type chainCacheKey struct {
	// hash covers the whole chain, because the paths of a leaf depend on its intermediates.
	hash  [sha256.Size]byte
	usage x509.ExtKeyUsage
}

// verifyChain is findPaths, with a cache of its successes.
func (s *authoritySet) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) (verifiedPaths, error) {
	hash := sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	cache, key := &s.cache, chainCacheKey{[sha256.Size]byte(hash.Sum(nil)), usage}
	cache.mutex.Lock()
	verified := cache.results[key]
	cache.mutex.Unlock()
	if time.Now().Before(verified.expiry) {
		return verified, nil
	}
	verified, err := s.findPaths(chain, usage)
	if err != nil {
		return verifiedPaths{}, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.results == nil || len(cache.results) >= maxVerifiedChains {
		cache.results = map[chainCacheKey]verifiedPaths{}
	}
	cache.results[key] = verified
	return verified, nil
}
