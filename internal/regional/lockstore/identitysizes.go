package lockstore

import "github.com/cinderholt/meridian/internal/protocol"

// pendingIdentityCount is more than the identities that send most requests to one group.
const pendingIdentityCount = 8

// IdentitySizes has the bytes of each identity's records. Most requests are from a few
// identities, whose changes reach the map together. The zero value is empty.
type IdentitySizes struct {
	// sizes has no zeros, and lacks pendingSizes.
	sizes             map[protocol.IdentityID]int
	pendingIdentities [pendingIdentityCount]protocol.IdentityID
	pendingSizes      [pendingIdentityCount]int
	// nextEviction is the index of the pending identity that was added first.
	nextEviction int
}

// AddSize charges size, which may be negative, to identity.
func (s *IdentitySizes) AddSize(identity protocol.IdentityID, size int) {
	for i := range s.pendingIdentities {
		if s.pendingIdentities[i] == identity {
			s.pendingSizes[i] += size
			return
		}
	}
	i := s.nextEviction
	s.flushIdentity(i)
	s.pendingIdentities[i], s.pendingSizes[i], s.nextEviction = identity, size, (i+1)%pendingIdentityCount
}

// Flush returns the complete map, which the caller must not modify.
func (s *IdentitySizes) Flush() map[protocol.IdentityID]int {
	for i := range pendingIdentityCount {
		s.flushIdentity(i)
	}
	return s.sizes
}

func (s *IdentitySizes) flushIdentity(index int) {
	if s.pendingSizes[index] == 0 {
		return
	}
	if s.sizes == nil {
		s.sizes = map[protocol.IdentityID]int{}
	}
	identity := s.pendingIdentities[index]
	if size := s.sizes[identity] + s.pendingSizes[index]; size != 0 {
		s.sizes[identity] = size
	} else {
		delete(s.sizes, identity)
	}
	s.pendingSizes[index] = 0
}
