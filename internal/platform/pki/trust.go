package pki

// The trust set is the authorities of the CA file, less the revoked ones and those that a revoked one has
// issued. A certificate is valid if a chain of unrevoked certificates leads from it to that set. Only verified
// chains are compared with the revocation list, so the result does not depend on what else a peer presents.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// authoritySet is the content of a CA file. Its members are constant, whereas the revocation list grows.
type authoritySet struct {
	pool *x509.CertPool
	// lineages has, for each authority, that authority and its direct and indirect issuers in the file.
	lineages map[*x509.Certificate][]*x509.Certificate
	members  []*x509.Certificate
	cache    chainCache
}

func newAuthoritySet(members []*x509.Certificate) *authoritySet {
	set := &authoritySet{pool: newPool(members), members: members, lineages: map[*x509.Certificate][]*x509.Certificate{}}
	issuers := slices.DeleteFunc(slices.Clone(members), func(member *x509.Certificate) bool { return isCrossSignedCopy(member, members) })
	for _, member := range members {
		lineage := []*x509.Certificate{member}
		for index := 0; index < len(lineage); index++ {
			for _, candidate := range issuers {
				if !slices.Contains(lineage, candidate) && isIssuedBy(lineage[index], candidate) {
					lineage = append(lineage, candidate)
				}
			}
		}
		set.lineages[member] = lineage
	}
	return set
}

// isCrossSignedCopy reports whether certificate is no root, but has the name and key of one in members. What that key
// has signed leads to the root, so it does not depend on the copy.
func isCrossSignedCopy(certificate *x509.Certificate, members []*x509.Certificate) bool {
	return !isIssuedBy(certificate, certificate) &&
		slices.ContainsFunc(members, func(root *x509.Certificate) bool { return isIssuedBy(root, certificate) && isIssuedBy(root, root) })
}

func isIssuedBy(certificate, issuer *x509.Certificate) bool {
	return bytes.Equal(certificate.RawIssuer, issuer.RawSubject) && certificate.CheckSignatureFrom(issuer) == nil
}

// verifiedPaths are the paths from one certificate to a CA file. Each ends with the lineage of its authority.
type verifiedPaths struct {
	paths [][]*x509.Certificate
	// expiry is when the first path ends. They must then be verified again.
	expiry time.Time
}

// formatKey is equal for two chains with the same paths. It has only signed parts, which a peer cannot vary.
func (v verifiedPaths) formatKey() string {
	hashes := map[string]bool{}
	for _, certificate := range slices.Concat(v.paths...) {
		hash := sha256.Sum256(certificate.RawTBSCertificate)
		hashes[string(hash[:])] = true
	}
	return strings.Join(slices.Sorted(maps.Keys(hashes)), "")
}

// findPaths finds the paths from chain, leaf first, to the set. It does not check for revocation.
func (s *authoritySet) findPaths(chain []*x509.Certificate, usage x509.ExtKeyUsage) (verifiedPaths, error) {
	options := x509.VerifyOptions{Roots: s.pool, Intermediates: newPool(chain[1:]), KeyUsages: []x509.ExtKeyUsage{usage}}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return verifiedPaths{}, &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
	}
	verified := verifiedPaths{expiry: findEarliestExpiry(slices.Concat(paths...))}
	for _, path := range paths {
		authority := s.members[slices.IndexFunc(s.members, path[len(path)-1].Equal)]
		verified.paths = append(verified.paths, slices.Concat(path[:len(path)-1], s.lineages[authority]))
	}
	return verified, nil
}

// checkPaths fails unless one of paths has no revoked certificate.
func (l *revocationList) checkPaths(paths [][]*x509.Certificate) (firstErr error) {
	for _, path := range paths {
		err := l.checkChain(path)
		if err == nil {
			return nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// checkTrustSet fails if the trust set of caFile, whose content is authorities, is empty.
func (l *revocationList) checkTrustSet(caFile string, authorities *authoritySet) error {
	var lineages [][]*x509.Certificate
	for _, member := range authorities.members {
		lineages = append(lineages, authorities.lineages[member])
	}
	if err := l.checkPaths(lineages); err != nil {
		return fmt.Errorf("%s has no trusted authority: %w", caFile, err)
	}
	return nil
}
