package fence

// Marks has the high-water marks of one lock, for grants of every mode. The zero value has accepted no claim.
// To fence another kind of store, load its Marks, call Raise, and save them with the write, all atomically.
// The JSON encoding has tokens as strings.
type Marks struct {
	// Newest is the accepted claim with the highest token.
	Newest Claim `json:"newest"`
	// Floor is the highest token of a grant that cannot be held together with Newest in any slot.
	Floor int64 `json:"floor,string,omitempty"`
	// Slots has the mark of each slot that was used since the mode last changed.
	Slots map[int]SlotMark `json:"slots,omitempty"`
}

// SlotMark is the highest token of one slot.
type SlotMark struct {
	Token int64 `json:"token,string"`
}

// Raise records claim. It changes nothing and returns ErrStaleToken if the marks have a conflicting claim
// with a higher token, or ErrInvalidArgument if claim is impossible. lock is the name for those errors.
func (m *Marks) Raise(lock string, claim Claim) error {
	if err := claim.Validate(lock); err != nil {
		return err
	}
	floor, slots := m.Floor, m.Slots
	if !claim.sharesModeWith(m.Newest) {
		floor, slots = m.Newest.Token, nil
	}
	if err := CompareToken(lock, claim.Token, max(floor, slots[claim.Slot].Token)); err != nil {
		return err
	}
	if claim.Permits > 0 {
		if slots == nil {
			slots = map[int]SlotMark{}
		}
		slots[claim.Slot] = SlotMark{claim.Token}
	}
	m.Floor, m.Slots = floor, slots
	if claim.Token >= m.Newest.Token {
		m.Newest = claim
	}
	return nil
}
