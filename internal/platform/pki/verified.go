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
	authorities *x509.CertPool

	mutex sync.Mutex
	// expiries has the earliest expiry in each verified chain, by the hash of the whole
	// chain. With the leaf alone as the key, a client could omit a revoked intermediate.
	expiries map[[sha256.Size]byte]time.Time
}

func (v *clientVerifier) verifyClient(chain []*x509.Certificate) error {
	hash := sha256.New()
	for _, certificate := range chain {
		hash.Write(certificate.Raw)
	}
	key := [sha256.Size]byte(hash.Sum(nil))
	v.mutex.Lock()
	expiry := v.expiries[key]
	v.mutex.Unlock()
	if time.Now().Before(expiry) {
		return nil
	}
	expiry, err := verifyChain(chain, v.authorities, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.expiries == nil || len(v.expiries) >= maxVerifiedClients {
		v.expiries = map[[sha256.Size]byte]time.Time{}
	}
	v.expiries[key] = expiry
	return nil
}
