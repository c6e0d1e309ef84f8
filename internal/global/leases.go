package global

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// The leader announces itself when it plans, at most once per interval. While a move is
// pending, that is every planInterval, because its source waits for an announcement.
const (
	announcementInterval     = 500 * time.Millisecond
	moveAnnouncementInterval = planInterval / 2
)

// receiveAcceptorReport drops a report that is ahead of the log. After a rollback, its
// index and lease epochs are those of lost entries, and the log will use them again.
func (l *leader) receiveAcceptorReport(envelope *peerpb.Envelope) {
	report := envelope.GetAcceptorReport()
	sender, isAcceptor := acceptor.IdentifySender(l.environment.Config(), envelope)
	for _, node := range report.GetRecoveryBarrier().GetUnlistedNodes() {
		if isAcceptor && envelope.From != l.environment.Node().Name { // Its own report would renew the observation forever.
			l.observeSender(decodeUnlistedSender(node))
		}
	}
	isInLog := report.GetGlobalLogId() == l.Directory().LogId && report.GetDirectoryIndex() <= l.Directory().Index
	if isAcceptor && isInLog && l.reports.Record(sender, report, l.environment.Now()) {
		l.nextPlanAt = 0
	}
}

func (l *leader) sendSuspensions() {
	for _, id := range l.coordinator.TakeSuspensions() {
		body := &peerpb.Envelope_RenewalSuspension{RenewalSuspension: &peerpb.RenewalSuspension{Group: id.Group, Policy: id.Policy}}
		for _, recipient := range slices.Compact(quorum.ListAcceptors(id.FindIn(l.Directory()).Terms)) {
			l.environment.Send(&peerpb.Envelope{To: recipient.Node, ToRole: recipient.Role(), ToGroup: recipient.Group, Body: body})
		}
	}
}

// announceLeadership tells the replicas where to report. It waits for a quorum's
// confirmation, so that a leader on the small side of a split attracts no ownership release.
func (l *leader) announceLeadership(now clock.Instant) (started bool) {
	if age := now.Sub(l.announcedAt); age < moveAnnouncementInterval || age < announcementInterval && !l.coordinator.HasPendingMove() {
		return false
	}
	l.announcedAt = now
	l.member.ReadIndex(func(confirmed bool) {
		if !confirmed || !l.member.IsLeader() {
			return
		}
		body := &peerpb.Envelope_LeaderInfo{LeaderInfo: &peerpb.LeaderInfo{Group: groupName, Leader: l.environment.Node().Name, ReportChallenge: l.getReportChallenge()}}
		for _, node := range l.environment.Config().Nodes {
			if node.IsReplica() {
				l.environment.Send(&peerpb.Envelope{To: node.Name, ToRole: meridianv1.Role_ROLE_REPLICA, ToGroup: actor.AllGroups, Body: body})
			}
		}
	})
	return true
}
