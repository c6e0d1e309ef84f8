package clusterstatus

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Mode is the JSON form of the mode of a grant or a waiter. The zero value is exclusive.
type Mode struct {
	Shared  bool   `json:"shared,omitempty"`
	Permits uint32 `json:"permits,omitempty"`
}

// IsExclusive reports whether m is the zero value.
func (m Mode) IsExclusive() bool { return m == Mode{} }

// FormatMode returns "exclusive", "shared" or "permits=N".
func (m Mode) FormatMode() string { return protocol.NewMode(m.Shared, m.Permits).String() }

// Holder is the JSON form of one grant of one lock.
type Holder struct {
	Path      string `json:"lock"`
	Token     int64  `json:"token,string"`
	SessionID string `json:"session_id"`
	Label     string `json:"label"`
	Identity  string `json:"identity,omitempty"`
	HeldMs    uint64 `json:"held_ms"`
	Mode
	// Slot is nil unless the grant is a permit.
	Slot *uint32 `json:"slot,omitempty"`
}

// DescribeHolder converts an item of a listing of namespace.
func DescribeHolder(namespace string, state *meridianv1.HolderState) Holder {
	holder := Holder{
		Path: namespace + "/" + state.Name, Token: state.Token, SessionID: formatSessionID(state.SessionId), Label: state.Label,
		Identity: state.Identity, HeldMs: state.HeldMs, Mode: Mode{state.Shared, state.Permits},
	}
	if state.Permits != 0 {
		holder.Slot = new(state.Slot)
	}
	return holder
}

// describeHolders converts the holders in the state of a lock that is not held exclusively.
func describeHolders(namespace string, lock *meridianv1.LockState) (holders []Holder) {
	for _, state := range lock.Holders {
		state = state.CloneVT()
		state.Name, state.Shared, state.Permits = lock.Name, lock.Shared, lock.Permits
		holders = append(holders, DescribeHolder(namespace, state))
	}
	return holders
}
