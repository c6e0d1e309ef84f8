package clusterstatus

import (
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// LockObservation holds the reads of one lock.
type LockObservation struct {
	Namespace string
	// State is nil if the lock could not be read.
	State *meridianv1.LockState
	// Holder is the session of State.SessionId, if it was found.
	Holder  *meridianv1.SessionState
	Waiters []*meridianv1.WaiterState
	// Err is the error of the first read that failed.
	Err error
}

// LockDiagnosis says why a lock is not being granted.
type LockDiagnosis struct {
	State   *Lock    `json:"state"`
	Holder  *Session `json:"holder"`
	Waiters []Waiter `json:"waiters"`
	// Code identifies the kind of Reason.
	Code   string `json:"code"`
	Reason string `json:"reason"`
}

// DiagnoseLock explains observed, using r for faults of the namespace's owner.
func (r *Report) DiagnoseLock(observed LockObservation) *LockDiagnosis {
	diagnosis := &LockDiagnosis{Waiters: DescribeWaiters(observed.Namespace, observed.Waiters)}
	if observed.State != nil {
		diagnosis.State = new(DescribeLock(observed.Namespace, observed.State))
	}
	if observed.Holder != nil {
		diagnosis.Holder = new(DescribeSession(observed.Holder))
	}
	if observed.Err != nil {
		diagnosis.Code, diagnosis.Reason = "unreadable", r.explainReadFailure(observed)
	} else {
		diagnosis.Code, diagnosis.Reason = explainLock(observed.State, observed.Holder)
	}
	return diagnosis
}

func (r *Report) explainReadFailure(observed LockObservation) string {
	index := slices.IndexFunc(r.Namespaces, func(namespace Namespace) bool { return namespace.Name == observed.Namespace })
	if index < 0 || r.Namespaces[index].State == StateServing {
		return observed.Err.Error()
	}
	return r.Namespaces[index].DescribeState()
}

func explainLock(state *meridianv1.LockState, holder *meridianv1.SessionState) (code, reason string) {
	expiresIn := clock.FromMilliseconds(holder.GetExpiresInMs())
	switch {
	case !state.GetHeld() && state.GetWaiterCount() == 0:
		return "free", "the lock is free and has no waiters"
	case !state.GetHeld():
		return "reserved", "the lock is free, but its first waiter acquires several locks together and waits for another of them"
	case holder == nil:
		return "holder_ended", "the holder's session has ended, and its locks are being released"
	case holder.Revoked:
		return "holder_revoked", fmt.Sprintf("a forced release has stopped the holder's renewals; the lock is released in %s", expiresIn)
	case holder.ExpiresInMs < holder.TtlMs/2:
		// Renewals come every TTL/5, so half a TTL means that at least two are missing.
		return "holder_not_renewing", fmt.Sprintf("the holder has missed renewals; unless it renews, the lock is released in %s", expiresIn)
	case holder.WaiterCount > 0:
		return "holder_waiting", "the holder is renewing and is itself queued for a lock; check `meridian list waiters` for a deadlock"
	default:
		return "holder_renewing", "the holder is renewing its session and has not released the lock; stop that process, or use `meridian force-release`"
	}
}
