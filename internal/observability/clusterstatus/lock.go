package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"
	"unicode/utf8"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Lock is the JSON form of a lock or an election. 64-bit values are strings,
// because many JSON decoders round them.
type Lock struct {
	Held   bool   `json:"held"`
	Token  int64  `json:"token,string,omitempty"`
	Region string `json:"region"`
	Path   string `json:"lock"`
	// Value is set if the value is UTF-8, and ValueBase64 otherwise.
	Value       string `json:"value,omitempty"`
	ValueBase64 []byte `json:"value_base64,omitempty"`
	SessionID   string `json:"session_id,omitempty"`
	Label       string `json:"label,omitempty"`
	Identity    string `json:"identity,omitempty"`
	HeldMs      uint64 `json:"held_ms,omitempty"`
	WaiterCount uint32 `json:"waiter_count"`
	// These three are zero for an exclusive holder. Otherwise the fields above describe the oldest holder, and Holders the oldest 16.
	Mode
	HolderCount uint32   `json:"holder_count,omitempty"`
	Holders     []Holder `json:"holders,omitempty"`
	// RetainedToken is that of an ended grant which keeps the lock from being granted for about RetainedMs.
	RetainedToken int64  `json:"retained_token,string,omitempty"`
	RetainedMs    uint32 `json:"retained_ms,omitempty"`
	// Stale is set by a watch that is not current.
	Stale bool `json:"stale,omitempty"`
}

// Waiter is the JSON form of a queued acquisition.
type Waiter struct {
	Path string `json:"lock"`
	// Position is 1 for the first waiter of the lock.
	Position  int    `json:"position"`
	SessionID string `json:"session_id"`
	Label     string `json:"label"`
	// Suspended is set while the waiter is passed over, because it does not answer.
	Suspended bool   `json:"suspended,omitempty"`
	Identity  string `json:"identity,omitempty"`
	WaitedMs  uint64 `json:"waited_ms"`
	Mode
}

// Session is the JSON form of a namespace session.
type Session struct {
	SessionID string `json:"session_id"`
	Label     string `json:"label"`
	Identity  string `json:"identity,omitempty"`
	TTLMs     uint32 `json:"ttl_ms"`
	// RequestedTTLMs exceeds TTLMs after a reduction of the delegation duration.
	RequestedTTLMs uint32 `json:"requested_ttl_ms"`
	ExpiresInMs    uint32 `json:"expires_in_ms"`
	LockCount      uint32 `json:"lock_count"`
	WaiterCount    uint32 `json:"waiter_count"`
	Disconnected   bool   `json:"disconnected"`
	Revoked        bool   `json:"revoked"`
}

func formatSessionID(id uint64) string { return fmt.Sprintf("%016x", id) }

// DescribeLock converts the state of a lock in namespace.
func DescribeLock(namespace string, state *meridianv1.LockState) Lock {
	lock := Lock{Held: state.GetHeld(), Region: state.GetRegion(), Path: namespace + "/" + state.GetName(), WaiterCount: state.GetWaiterCount(), Stale: state.GetStale()}
	if lock.RetainedToken, lock.RetainedMs = state.GetRetainedToken(), state.GetRetainedMs(); !lock.Held {
		return lock
	}
	lock.Token, lock.SessionID, lock.Label = state.Token, formatSessionID(state.SessionId), state.Label
	lock.Identity, lock.HeldMs, lock.Mode = state.Identity, state.HeldMs, Mode{state.Shared, state.Permits}
	lock.HolderCount, lock.Holders = state.HolderCount, describeHolders(namespace, state)
	if utf8.Valid(state.Value) {
		lock.Value = string(state.Value)
	} else {
		lock.ValueBase64 = state.Value
	}
	return lock
}

// DescribeWaiters converts waiters, ordered by lock and then by queue position.
func DescribeWaiters(namespace string, states []*meridianv1.WaiterState) []Waiter {
	states = slices.SortedFunc(slices.Values(states), func(a, b *meridianv1.WaiterState) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Revision, b.Revision))
	})
	waiters := make([]Waiter, len(states))
	for i, state := range states {
		waiters[i] = Waiter{Path: namespace + "/" + state.Name, Position: 1, SessionID: formatSessionID(state.SessionId), Label: state.Label}
		waiters[i].Suspended, waiters[i].Mode = state.Suspended, Mode{state.Shared, state.Permits}
		waiters[i].Identity, waiters[i].WaitedMs = state.Identity, state.WaitedMs
		if i > 0 && states[i-1].Name == state.Name {
			waiters[i].Position += waiters[i-1].Position
		}
	}
	return waiters
}

// DescribeSession converts the state of a session.
func DescribeSession(state *meridianv1.SessionState) Session {
	return Session{
		SessionID: formatSessionID(state.SessionId), Label: state.Label, TTLMs: state.TtlMs, ExpiresInMs: state.ExpiresInMs,
		LockCount: state.LockCount, WaiterCount: state.WaiterCount, Disconnected: state.Disconnected, Revoked: state.Revoked,
		RequestedTTLMs: getRequestedTTL(state), Identity: state.Identity,
	}
}

// getRequestedTTL accepts the state from a server of release 0.6.0, which has only TtlMs.
func getRequestedTTL(state *meridianv1.SessionState) (milliseconds uint32) {
	return cmp.Or(state.RequestedTtlMs, state.TtlMs)
}
