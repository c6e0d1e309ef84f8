package regional

// A leader confirms a global log by the voters of its own file, which may be outdated. Leaving
// a log discards the group's tables, and returning to it restarts that log for every group.
// So each responsive member must have confirmed the other log too, by its own file.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// logChangeTimeout is how long members may take to confirm a log before the leader hands over to one that has not.
const logChangeTimeout = 3 * time.Second

// logChange is a leader's attempt to move its group to the global log with logID.
type logChange struct {
	logID                uint64
	startedAt, queriedAt clock.Instant
	// memberLogIDs has the log of each member's latest directory, by node.
	memberLogIDs map[string]uint64
}

// mayLeaveLog reports whether the group may apply a directory of the log with logID, or else asks the members.
func (r *Replica) mayLeaveLog(logID uint64) bool {
	if logID == r.leadership.view.queued.LogID || r.state.Group().GetLogId() == 0 { // The group has never served in that log.
		return true
	}
	change, now := &r.leadership.view.change, r.environment.Now()
	if change.logID != logID {
		*change = logChange{logID: logID, startedAt: now, memberLogIDs: map[string]uint64{}}
	}
	awaited := slices.DeleteFunc(r.member.ListOtherNodes(), func(node string) bool {
		return change.memberLogIDs[node] == logID || r.member.IsUnresponsive(node, r.leadership.startedAt, now)
	})
	if len(awaited) == 0 {
		return true
	}
	if now.Sub(change.queriedAt) >= reportInterval {
		change.queriedAt = now
		for _, node := range awaited {
			r.environment.Send(&peerpb.Envelope{
				To: node, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: r.group, Body: &peerpb.Envelope_DirectoryQuery{DirectoryQuery: &peerpb.DirectoryQuery{}},
			})
		}
	}
	if now.Sub(change.startedAt) >= logChangeTimeout {
		change.startedAt = now
		r.environment.Logger().Warn("the group stays in its global log, because some members have not confirmed the one that this node's voters run; "+
			"check that every node has the current configuration", "members", awaited, "configured_voters", r.environment.Config().ListVoters())
		r.member.TransferLeadership(func(node string) bool { return slices.Contains(awaited, node) })
	}
	return false
}

func (r *Replica) recordMemberLog(envelope *peerpb.Envelope, logID uint64) {
	if r.leadership != nil && r.leadership.view.change.logID != 0 && envelope.FromRole == meridianv1.Role_ROLE_REPLICA &&
		actor.GetSenderGroup(r.environment.Config(), envelope) == r.group {
		r.leadership.view.change.memberLogIDs[envelope.From] = logID
	}
}
