package exclusion

// Mode says which other grants of its lock a grant can overlap. The zero value is exclusive.
type Mode struct {
	Shared bool `json:"shared,omitempty"`
	// Permits is the number of permits of the lock, or 0. A permit has a Slot from 0 to Permits - 1.
	Permits int `json:"permits,omitempty"`
	Slot    int `json:"slot,omitempty"`
}

// IsExclusive reports whether m is the zero value.
func (m Mode) IsExclusive() bool { return m == Mode{} }

// ConflictsWith is false only for two shared grants, and for permits of one number with distinct slots. So at most
// that number of permits can overlap: a slot out of range conflicts with every grant.
func (m Mode) ConflictsWith(other Mode) bool {
	return !m.canJoin(other) || !m.Shared && (m.Slot == other.Slot || max(m.Slot, other.Slot) >= m.Permits || min(m.Slot, other.Slot) < 0)
}

// canJoin reports whether the two modes differ at most in their slots, and are not exclusive.
func (m Mode) canJoin(other Mode) bool {
	return m.Shared == other.Shared && m.Permits == other.Permits && (m.Shared || m.Permits > 0)
}
