package lockstore

import "github.com/cinderholt/meridian/internal/protocol"

// IdentitySizes has the bytes of each identity's records. Consecutive requests mostly have one
// identity, so its changes reach the map together. The zero value is empty.
type IdentitySizes struct {
	// sizes has no zeros, and lacks pendingSize for pendingIdentity.
	sizes           map[protocol.IdentityID]int
	pendingIdentity protocol.IdentityID
	pendingSize     int
}

// AddSize charges size, which may be negative, to identity.
func (s *IdentitySizes) AddSize(identity protocol.IdentityID, size int) {
	if identity != s.pendingIdentity {
		s.Flush()
		s.pendingIdentity = identity
	}
	s.pendingSize += size
}

// Flush returns the complete map, which the caller must not modify.
func (s *IdentitySizes) Flush() map[protocol.IdentityID]int {
	if s.pendingSize == 0 {
		return s.sizes
	}
	if s.sizes == nil {
		s.sizes = map[protocol.IdentityID]int{}
	}
	if size := s.sizes[s.pendingIdentity] + s.pendingSize; size != 0 {
		s.sizes[s.pendingIdentity] = size
	} else {
		delete(s.sizes, s.pendingIdentity)
	}
	s.pendingSize = 0
	return s.sizes
}
