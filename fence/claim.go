package fence

import "fmt"

// maxPermits is the highest number of permits that the service accepts for one lock.
const maxPermits = 10_000

// Claim is what a holder presents to a resource: the token and the mode of its grant.
// With only a token, it is exclusive.
//
// Two claims conflict unless both are shared, or both are permits with the same Permits and different
// slots. A fence rejects a claim exactly if it has accepted a conflicting one with a higher token.
type Claim struct {
	Token  int64 `json:"token,string"`
	Shared bool  `json:"shared,omitempty"`
	// Permits is the lock's number of permits, or 0 if the grant is no permit.
	Permits int `json:"permits,omitempty"`
	Slot    int `json:"slot,omitempty"`
}

// Grant has the methods of *client.Grant that NewClaim needs.
type Grant interface {
	Token() int64
	Shared() bool
	Permits() int
	Slot() int
}

// NewClaim returns the claim of grant.
func NewClaim(grant Grant) Claim {
	return Claim{Token: grant.Token(), Shared: grant.Shared(), Permits: grant.Permits(), Slot: grant.Slot()}
}

// IsExclusive reports whether the claim is neither shared nor a permit.
func (c Claim) IsExclusive() bool { return !c.Shared && c.Permits == 0 }

// Validate returns ErrInvalidArgument if no grant of lock can have this claim.
func (c Claim) Validate(lock string) error {
	switch {
	case c.Permits < 0 || c.Permits > maxPermits:
		return fmt.Errorf("%w: Permits (%d) must be from 0 to %d", ErrInvalidArgument, c.Permits, maxPermits)
	case c.Shared && c.Permits != 0:
		return fmt.Errorf("%w: Permits (%d) must be 0 in a shared claim", ErrInvalidArgument, c.Permits)
	case c.Slot < 0 || c.Slot >= max(c.Permits, 1):
		return fmt.Errorf("%w: Slot (%d) must be from 0 to %d", ErrInvalidArgument, c.Slot, max(c.Permits, 1)-1)
	}
	return CompareToken(lock, c.Token, 0)
}

// sharesModeWith reports whether the claims can be valid at once, apart from their slots.
func (c Claim) sharesModeWith(other Claim) bool {
	return !c.IsExclusive() && c.Shared == other.Shared && c.Permits == other.Permits
}

func (c Claim) conflictsWith(other Claim) bool {
	return !c.sharesModeWith(other) || c.Permits > 0 && c.Slot == other.Slot
}
