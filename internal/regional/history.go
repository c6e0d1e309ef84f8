package regional

// If no majority of a group can prove that its disks are current, the log may have
// lost committed entries: a power failure and a restore from disk images look the
// same. Clients may then hold grants, with tokens, that the tables do not contain.
// Not even a session that the tables contain may be renewed, since its client
// would extend such a grant with it.
//
// So the leader logs a new, random history ID, and the group is unregistered
// (registration.go) until a directory names that ID. The global group accepts it
// only when every earlier grant has expired, and gives the group's namespaces empty
// tables and new epochs. journal/unproven-history.md has the alternatives.

import (
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// replaceUnprovenHistory reports whether the leader's log is proven, or has
// started a new history in this term. The command is idempotent.
func (r *Replica) replaceUnprovenHistory() (isProven bool) {
	// The boot ID is random, so no other term of any log has this ID.
	switch id := r.leases.bootID + r.member.Term(); {
	case r.member.IsHistoryProven() || r.leadership.version < lockstate.HistoryIDVersion:
	case r.state.HistoryID() == id:
		r.environment.Logger().Warn("no majority can prove that its disks are current; the group serves again, without its locks, once every earlier grant has expired")
		r.member.MarkHistoryHandled()
	default:
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: id}})
	}
	return r.member.IsHistoryProven()
}

// getHistoryAge returns the milliseconds that have passed on every client's clock
// since the log started its current history.
func (r *Replica) getHistoryAge(now clock.Instant) uint32 {
	return clock.ToMilliseconds(r.environment.Config().Timing.MaxClockDrift.Shrink(now.Sub(r.state.HistorySeenAt())))
}
