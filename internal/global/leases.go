package global

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/delegation"
	"github.com/cinderholt/meridian/internal/peerpb"
)

// requestCatchUp establishes that the applied state is at least as recent as any
// that an earlier process on this node acted on. Renewals need a global leader
// only until it succeeds.
func (v *Voter) requestCatchUp() {
	if v.promises.IsCaughtUp() || v.isCatchUpPending || v.Directory() == nil || v.member.Leader() == "" {
		return
	}
	v.isCatchUpPending = true
	v.member.ReadIndex(func(confirmed bool) {
		v.isCatchUpPending = false
		if confirmed {
			v.promises.MarkCaughtUp(v.environment.Now(), v.getDrift())
			v.nextReportAt = 0
			v.environment.Logger().Info("caught up with the global log", "directory_index", v.Directory().Index)
		}
	})
}

func (v *Voter) answerLeaseRequest(envelope *peerpb.Envelope, request *peerpb.LeaseRequest) {
	reply := &peerpb.LeaseReply{BootId: request.BootId, SentAt: request.SentAt, DirectoryIndex: v.Directory().GetIndex()}
	if v.isFromReplica(envelope, request.Group) {
		var resumed bool
		if reply.Leases, resumed = v.promises.Acknowledge(v.environment.Node().Name, request, v.environment.Now(), v.getDrift()); resumed {
			v.nextReportAt = 0
		}
	}
	v.counters[counterLeaseRequests]++
	if !request.Probe {
		v.counters[counterLeasePromises] += uint64(len(reply.Leases))
	}
	v.environment.Send(&peerpb.Envelope{To: envelope.From, ToRole: envelope.FromRole, Body: &peerpb.Envelope_LeaseReply{LeaseReply: reply}})
}

// sendReport reports to the global leader periodically, and as soon as the
// report or the leader changes.
func (v *Voter) sendReport() {
	now, leaderNode := v.environment.Now(), v.member.Leader()
	if leaderNode == "" || leaderNode == v.reportedTo && now < v.nextReportAt {
		return
	}
	report, changesAt := v.promises.BuildReport(now)
	v.reportedTo, v.nextReportAt = leaderNode, min(changesAt, now.Add(delegation.ReportInterval))
	switch {
	case report == nil:
	case leaderNode == v.environment.Node().Name:
		v.recordReport(leaderNode, report)
	default:
		v.environment.Send(&peerpb.Envelope{To: leaderNode, ToRole: meridianv1.Role_ROLE_VOTER, Body: &peerpb.Envelope_AcceptorReport{AcceptorReport: report}})
	}
}

func (v *Voter) recordReport(node string, report *peerpb.AcceptorReport) {
	if v.reports.Record(node, report, v.environment.Now()) && v.leader != nil {
		v.leader.nextPlanAt = 0
	}
}
