package regional

// This file decides which directories a group applies, and is the group's side of
// the recovery of the global log (delegation/recovery.go).

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// viewState is a leader's progress in following the global log.
type viewState struct {
	// queued is the position of the view after the last queued command.
	queued directory.Position
	// source is the view that the queued commands lead to, or its directory.
	source     *meridianv1.Directory
	reportedAt clock.Instant
	change     logChange
	// awaitedSliceCount is the value of Counters.TableSlices after the last queued command.
	awaitedSliceCount uint64
	earlierReportWait recoveryBarrier
}

// applyDirectory logs this group's part of the newest directory. One that does not
// descend from the view needs a confirmation that is newer than the view.
func (r *Replica) applyDirectory() {
	newest, view := r.directory.Current(), &r.leadership.view
	switch {
	case newest == nil || directory.GetPosition(newest) == view.queued:
		return
	case newest.Version > 0 && r.state.Version() < lockstate.GlobalLogIDVersion:
		return // A replica of an earlier release would ignore the log ID and the token ranges.
	case directory.Includes(newest, view.queued) && (view.queued.Index != 0 || r.directory.ListsConfiguredMajority(newest)):
	case !r.directory.IsConfirmedSince(r.leadership.startedAt): // Guard CONFIRMED_SWITCH.
		r.directory.RequestConfirmation()
		return
	case r.mayAbandonLog(newest), r.isOnLostBranch(newest) && newest.Recovery.GetFollowsGroupRevert(): // Guard REVERT_AFTER_ROUND.
		r.returnToLog(newest)
		return
	case r.contradictsDirectory(newest): // Guard APPLY_DESCENDANT.
		if !r.ignoresLog(newest) { // Guard RECOVERING_LOG.
			r.sendRecoveryReport(r.describeContradiction(newest))
		}
		return
	case !r.mayLeaveLog(newest.LogId): // Guard MEMBERS_CONFIRM_LOG.
		return
	}
	view.queued, view.change = directory.GetPosition(newest), logChange{}
	switch {
	case lockstate.IsViewObsolete(newest, view.source):
		return
	case r.leadership.version >= lockstate.ViewDeltaVersion:
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_ApplyViewDelta{ApplyViewDelta: lockstate.BuildViewDelta(view.source, newest, r.group)}})
	default:
		r.queueCommand(&statepb.Command{Kind: &statepb.Command_ApplyView{ApplyView: lockstate.BuildView(newest, r.group)}})
	}
	view.source = newest
}

// createPendingTables keeps one command in the log while tables are pending, so that other work runs between its slices.
func (r *Replica) createPendingTables() {
	if view, appliedCount := &r.leadership.view, r.state.Counters().TableSlices; appliedCount >= view.awaitedSliceCount {
		if command := r.state.BuildCreationCommand(); command != nil {
			view.awaitedSliceCount = appliedCount + 1
			r.queueCommand(command)
		}
	}
}

// discardEarlierMoves forgets the moves of a log that the group has left, because the
// next log uses their IDs again.
func (r *Replica) discardEarlierMoves() {
	if logID := r.state.View().LogId; r.movesLogID != logID {
		r.movesLogID, r.frozenAt, r.leadership.moves = logID, nil, moveState{}
	}
}

// contradictsDirectory reports whether current, a confirmed directory, is missing
// part of this group's history: an applied entry, or a whole later log.
func (r *Replica) contradictsDirectory(current *meridianv1.Directory) bool {
	queued, group := r.leadership.view.queued, directory.FindGroup(current, r.group)
	if current.LogId == queued.LogID {
		return directory.Lacks(current, queued)
	}
	awaited := directory.FindRecoveryGroup(current.Recovery, r.group)
	if queued.Index != 0 && awaited.GetReported() && !group.GetDestroyed() { // Guard NO_RETURN_AFTER_REPORT.
		return true // The group may have served in another log since that report.
	}
	// A group registers in a log only after it has applied that log.
	hasLeftCurrent := group.GetLogId() == r.state.LogID()
	// Rolled-back voters await each group. Otherwise it is the group that has returned to an
	// earlier log, and it may follow current unless that would register it without its tables.
	isRolledBack := (awaited == nil || awaited.Reported) && (!r.member.IsHistoryProven() || group.GetHistoryId() != r.state.HistoryID())
	hasServedAnotherLog := r.isRegistered() || hasLeftCurrent && !isRolledBack
	return hasServedAnotherLog && group.GetLogId() != 0 && !group.Destroyed
}

// ignoresLog reports whether current is from a log that has not asked for this group, which serves in another.
// Its voters were replaced without noticing. A contradiction would restart that log, and the group would follow it.
func (r *Replica) ignoresLog(current *meridianv1.Directory) bool {
	return r.isRegistered() && current.LogId != r.leadership.view.queued.LogID && current.Recovery == nil
}

func (r *Replica) isAwaitedByRecovery() bool {
	awaited := directory.FindRecoveryGroup(r.state.View().Recovery, r.group)
	return awaited != nil && !awaited.Reported
}

// mustRepeatReport is true of a group that has reported as not intact, until the verifying round ends. Another group's
// contradiction may bring a later record of its machines, and only the leader that got the report knows which are barred.
func (r *Replica) mustRepeatReport() bool {
	view := r.state.View()
	group := directory.FindRecoveryGroup(view.Recovery, r.group)
	return view.Recovery.GetVerifying() && group.GetReported() && !group.Intact && // Guard REPEAT_REPORT.
		directory.GetPosition(r.directory.Current()) == directory.GetPosition(view)
}

// reportRecovery tells the global leader that the group has applied a round of recovery.
func (r *Replica) reportRecovery() {
	if (r.isAwaitedByRecovery() || r.mustRepeatReport()) && !r.isStartingHistory() && len(r.listBlockingVoters()) == 0 {
		recovery := r.state.View().Recovery.CloneVT()
		recovery.TokenFloor = max(recovery.TokenFloor, r.member.TokenLimit()) // The store that knew of those tokens may be gone.
		r.sendRecoveryReport(&peerpb.RecoveryReport{Recovery: recovery})
	}
}

func (r *Replica) sendRecoveryReport(report *peerpb.RecoveryReport) {
	view, now := &r.leadership.view, r.environment.Now()
	if now.Sub(view.reportedAt) < reportInterval {
		return
	}
	view.reportedAt, report.BarredNodes, report.Challenge = now, r.listBarredNodes(now), r.acceptor.reportChallenge
	report.Group = &meridianv1.RecoveryGroup{Name: r.group, HistoryId: r.state.HistoryID(), Intact: r.isRegistered() && (report.Contradicted != nil || r.mayReportRecovery())}
	report.BarredMachines, report.SupportsFastLease = r.describeBarredMachines(now), r.supportsFastLease()
	for _, lease := range r.state.Group().GetLeases() {
		if r.getLeaseRemainder(lease.Policy, now) > 0 {
			report.Group.RunningPolicies = append(report.Group.RunningPolicies, lease.Policy)
		}
	}
	r.sendToVoters(&peerpb.Envelope{Body: &peerpb.Envelope_RecoveryReport{RecoveryReport: report}})
}

// answerDirectoryQuery also gives a gateway the view if that is newer. The view is on
// disk, so it outlives a restart of the whole region.
func (r *Replica) answerDirectoryQuery(envelope *peerpb.Envelope) {
	r.directory.AnswerQuery(envelope)
	knownIndex := max(envelope.GetDirectoryQuery().GetKnownIndex(), r.directory.Current().GetIndex())
	if view := r.state.View(); envelope.FromRole == meridianv1.Role_ROLE_GATEWAY && view.Index > knownIndex {
		r.environment.Send(&peerpb.Envelope{
			To: envelope.From, ToRole: envelope.FromRole, Lane: peerpb.Lane_LANE_DATA, Body: &peerpb.Envelope_AppliedView{AppliedView: view},
		})
	}
}

// isForAnotherLog reports whether envelope refers to a global log that the group has
// not applied, or is about to leave.
func (r *Replica) isForAnotherLog(envelope *peerpb.Envelope) bool {
	return directory.IsLogScoped(envelope) &&
		(envelope.GlobalLogId != r.state.View().LogId || r.leadership != nil && envelope.GlobalLogId != r.leadership.view.queued.LogID)
}

// logScopedEnvironment names the applied global log in each message that refers to it.
type logScopedEnvironment struct {
	actor.Environment
	replica *Replica
}

func (e logScopedEnvironment) Send(envelope *peerpb.Envelope) {
	if directory.IsLogScoped(envelope) {
		envelope.GlobalLogId = e.replica.state.View().LogId
	}
	e.Environment.Send(envelope)
}
