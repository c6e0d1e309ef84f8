package clusterstatus

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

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
	// HeldUnderPrefix is a held lock whose name starts with that of State, if State is unused.
	HeldUnderPrefix string
	// Waits has what the holder waits for.
	Waits WaitSearch
	// Err is the error of the first read that failed.
	Err error
}

// CodePrefix is the LockDiagnosis.Code of an unused name that groups held locks, such as an election set's.
const CodePrefix = "prefix"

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
		diagnosis.Code, diagnosis.Reason = r.explainLock(observed)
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

func (r *Report) explainLock(observed LockObservation) (code, reason string) {
	state, holder := observed.State, observed.Holder
	expiresIn := clock.FromMilliseconds(holder.GetExpiresInMs())
	switch {
	case !state.GetHeld() && state.GetRetainedToken() != 0:
		return "retained", fmt.Sprintf("the grant with token %d has ended, but its minimum hold keeps the lock from being granted for %s",
			state.RetainedToken, clock.FromMilliseconds(state.RetainedMs))
	case !state.GetHeld() && state.GetWaiterCount() == 0:
		code, reason = explainUnusedLock(observed)
		return code, reason + r.explainLostHolds(observed.Namespace)
	case !state.GetHeld() && len(observed.Waiters) > 0 && !slices.ContainsFunc(observed.Waiters, func(waiter *meridianv1.WaiterState) bool { return !waiter.Suspended }):
		return "waiters_suspended", "the lock is free, but each of its waiters is passed over until it can take its turn" + r.explainLostHolds(observed.Namespace)
	case !state.GetHeld():
		return "reserved", "the lock is free, but its first waiter acquires several locks together and waits for another of them" + r.explainLostHolds(observed.Namespace)
	case holder == nil:
		return "holder_ended", "the holder's session has ended, and its locks are being released"
	case holder.Revoked:
		return "holder_revoked", fmt.Sprintf("a forced release has stopped the holder's renewals; the lock is released in %s", expiresIn)
	case holder.ExpiresInMs < getRequestedTTL(holder)/2:
		// Renewals come every TTL/5, so half a TTL means that at least two are missing.
		return "holder_not_renewing", fmt.Sprintf("the holder has missed renewals; unless it renews, the lock is released in %s", expiresIn)
	default:
		return r.explainRenewingHolder(observed)
	}
}

// explainLostHolds returns a further clause, or "".
func (r *Report) explainLostHolds(name string) string {
	index := slices.IndexFunc(r.Namespaces, func(namespace Namespace) bool { return namespace.Name == name })
	if index < 0 || r.Namespaces[index].LostHoldAgeMs == 0 {
		return ""
	}
	age := clock.FromMilliseconds(r.Namespaces[index].LostHoldAgeMs).Truncate(time.Second)
	return fmt.Sprintf("; a takeover or recovery may have lost minimum holds, so a request whose minimum hold exceeds %s waits for the difference", age)
}

func explainUnusedLock(observed LockObservation) (code, reason string) {
	name, held := observed.State.GetName(), observed.HeldUnderPrefix
	switch example := quoteText(observed.Namespace + "/" + held); {
	case held == "":
		return "free", "the lock is free and has no waiters"
	case isGroupedUnder(held, name):
		return CodePrefix, fmt.Sprintf("this name is a prefix of held locks, such as %s; `meridian list locks` shows them", example)
	default:
		return "free", fmt.Sprintf("the lock of exactly this name is free and has no waiters, but %s is held", example)
	}
}

// isGroupedUnder reports whether prefix, with which name starts, ends at a separator. So "job" groups
// "job/1" and "job-1", but "job-1" does not group "job-10".
func isGroupedUnder(name, prefix string) bool {
	return strings.ContainsAny(name[max(len(prefix)-1, 0):min(len(prefix)+1, len(name))], "/-_.:")
}

func (r *Report) explainRenewingHolder(observed LockObservation) (code, reason string) {
	waits := observed.Waits
	switch {
	case waits.HasCycle:
		return "deadlock_suspected", "the holder may be deadlocked: it " + formatWaits(waits.Chain) +
			"; stop one of those processes, or use `meridian force-release`"
	case len(waits.Chain) > 0:
		code, reason = "holder_waiting", "the holder is renewing, and "+formatWaits(waits.Chain)
	case r.isSetElection(observed.Namespace, observed.State.Name):
		return "holder_renewing", "the holder is renewing, and leads this election; `meridian election-set move` hands it over"
	default:
		code = "holder_renewing"
		reason = "the holder is renewing its session and has not released the lock; " +
			"stop that process, or use `meridian force-release`"
	}
	if count := observed.State.HolderCount; count > 1 {
		reason += fmt.Sprintf("; it is the oldest of %d holders, which `meridian list holders` shows", count)
	}
	if waits.Limitation != "" {
		reason += "; its waits could not all be followed, because " + waits.Limitation
	}
	return code, reason
}

func quoteText(text string) string { return escapeBackticks(strconv.Quote(text)) }

// escapeBackticks keeps users' text from marking a command in a reason or a warning.
func escapeBackticks(text string) string { return strings.ReplaceAll(text, "`", `\x60`) }

func formatWaits(chain []Wait) string {
	clauses := make([]string, len(chain))
	for i, wait := range chain {
		holder := "session " + formatSessionID(wait.holder.id)
		if wait.holder.label != "" {
			holder = quoteText(wait.holder.label)
		}
		clauses[i] = fmt.Sprintf("waits for %s behind %s", quoteText(wait.path), holder)
	}
	return strings.Join(clauses, ", which ")
}
