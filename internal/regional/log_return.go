package regional

// A contradiction restarts the global log, and so ends the locks of every group. In two cases a group instead
// returns to that log as if its own disks had been restored: without its tables, and with a new history.
//
//   - It has followed a second log that cannot have finished. spec/logs.pml is the model.
//   - It was reverted to a lost branch, and a verifying round shows whether any intact group is on that branch.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// mayAbandonLog reports whether the group may return to current, in which it is registered, from a log that cannot finish
// without its registration. It has sent none, because it has applied no complete round of that log.
func (r *Replica) mayAbandonLog(current *meridianv1.Directory) bool {
	second := r.leadership.view.source
	entry, recovery := directory.FindGroup(second, r.group), second.GetRecovery()
	return entry != nil && !entry.Destroyed && // Guard ABANDON_LISTED.
		recovery.GetPrecedesRegistrations() && len(directory.ListAwaitedGroups(recovery)) > 0 && // Guard ABANDON_UNREGISTERED.
		second.LogId != current.LogId && r.isNamedBy(current) && directory.FindRecoveryGroup(current.Recovery, r.group) == nil
}

// isNamedBy reports whether the group would be registered as soon as it applied current.
func (r *Replica) isNamedBy(current *meridianv1.Directory) bool {
	entry := directory.FindGroup(current, r.group)
	return entry.GetLogId() != 0 && entry.LogId == r.state.LogID() && entry.HistoryId == r.state.HistoryID()
}

// isOnLostBranch reports whether the group is not intact, and has applied an entry that the log of current lacks.
func (r *Replica) isOnLostBranch(current *meridianv1.Directory) bool {
	return !r.isRegistered() && directory.Lacks(current, r.leadership.view.queued) // Guard REVERT_NOT_INTACT.
}

// returnToLog applies current, which does not descend from the view, once the queued views are applied.
func (r *Replica) returnToLog(current *meridianv1.Directory) {
	leader := r.leadership
	if leader.view.queued != directory.GetPosition(r.state.View()) {
		return
	}
	r.environment.Logger().Warn("the group returns from another global log or branch, and serves again without its locks", "log_id", current.LogId)
	// At the front of the queue, these short commands and the view share one entry.
	laterCommands := leader.pendingCommands
	leader.pendingCommands = nil
	if r.isNamedBy(current) { // Guard RETURN_NEW_HISTORY.
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_StartHistory{StartHistory: r.environment.Random().Uint64() | 1}})
	}
	if current.LogId == leader.view.queued.LogID {
		// Only a change of the log drops the tables, and passes the tokens and groups of the view on to the next report.
		otherLog := &meridianv1.Directory{Version: current.Version, LogId: ^current.LogId, Index: current.Index, Recovery: &meridianv1.Recovery{}}
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: otherLog}})
	}
	r.queueCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: lockstate.BuildView(current, r.group)}})
	leader.pendingCommands = slices.Concat(leader.pendingCommands, laterCommands)
	leader.view.queued, leader.view.source, leader.view.change = directory.GetPosition(current), current, logChange{}
}

// mustOutlastEarlierReport delays a first registration if the round has the report of another history. The group may
// have served under another log since that report, so the round's own wait does not cover those grants.
func (r *Replica) mustOutlastEarlierReport(now clock.Instant) bool {
	view := r.state.View()
	reported := directory.FindRecoveryGroup(view.Recovery, r.group)
	if view.Version < directory.GroupReturnVersion || !reported.GetReported() || reported.HistoryId == r.state.HistoryID() {
		return false
	}
	wait := &r.leadership.view.earlierReportWait
	if wait.recoveryID != view.Recovery.Id {
		*wait = recoveryBarrier{view.Recovery.Id, now}
	}
	return r.toClientMilliseconds(now.Sub(wait.since)) < view.Recovery.WaitMs
}

// isStartingHistory reports whether a report to a new log would name a history that the leader is about to replace.
func (r *Replica) isStartingHistory() bool {
	group := r.state.Group()
	return group != nil && group.LogId == 0 && !r.member.IsHistoryProven() && r.state.View().Version >= directory.GroupReturnVersion &&
		r.leadership.version >= lockstate.HistoryIDVersion
}
