// Package acceptor acknowledges renewals of delegation leases, and reports to the
// global leader when the promises that it made for them have expired.
//
// Every replica and every voter hosts an acceptor, and the terms of a lease say
// which of them count. An acceptor has no disk of its own. It acts on the directory
// that its host's consensus log has committed: a replica's acceptor on the one that
// its group has applied. So what it confirms is stored by a majority of that group,
// and after a restart one linearizable read of that log, with no message to another
// region, brings back everything that it has confirmed.
//
// Two processes may run under one name, and must still act as one acceptor. A replica reads its
// log before each acknowledgement, which fails once it is superseded. A voter must acknowledge
// without a global majority, so instead its successor confirms nothing until the leases have
// left the epochs that it knows, or an operator has attested that it is stopped.
//
// A comment such as "Guard ACK_EPOCH" names a condition of the models in spec/.
package acceptor

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// ReportInterval is the longest time between an acceptor's reports.
const ReportInterval = 250 * time.Millisecond

// Log is the consensus log of an acceptor's host.
type Log interface {
	// Leader returns the node that is believed to lead, or "".
	Leader() string
	// ReadIndex calls done with true once the host has applied every entry that
	// was committed before the call, or with false.
	ReadIndex(done func(confirmed bool))
	// GetActivationID changes whenever the host has superseded the other processes
	// with its name. It is 0 while the host takes no part in its group.
	GetActivationID() uint64
	// IsStoreForeign reports whether a superseded process may still acknowledge.
	IsStoreForeign() bool
	// GetUniqueMachineID returns an ID that no other machine has, or 0.
	GetUniqueMachineID() uint64
}

// Acceptor connects Promises to the network. It runs on the thread of its host.
type Acceptor struct {
	*Promises
	environment      actor.Environment
	log              Log
	isCatchUpPending bool
	activationID     uint64
	// reportedTo is the global leader that received the last report.
	reportedTo string
	reportedAt clock.Instant
	// queriedAt and bootID are from the last call of QueryPromises.
	queriedAt clock.Instant
	bootID    uint64

	requestCount, promiseCount uint64
}

// New returns the acceptor of promises, whose directory comes from log.
func New(environment actor.Environment, log Log, promises *Promises) *Acceptor {
	return &Acceptor{Promises: promises, environment: environment, log: log}
}

// RequestCatchUp starts a catch-up if one is needed and possible.
func (a *Acceptor) RequestCatchUp() {
	a.coverPredecessors(a.environment.Now())
	if a.isCaughtUp || a.isCatchUpPending || a.directory == nil || a.log.Leader() == "" {
		return
	}
	a.isCatchUpPending = true
	a.log.ReadIndex(func(confirmed bool) {
		if a.isCatchUpPending = false; confirmed {
			a.MarkCaughtUp()
			a.environment.Logger().Info("the lease acceptor has caught up")
		}
	})
}

// IdentifySender returns the acceptor that the sender of envelope hosts, if it is
// a voter or a replica.
func IdentifySender(cfg *config.Config, envelope *peerpb.Envelope) (id quorum.AcceptorID, found bool) {
	if group := actor.GetSenderGroup(cfg, envelope); group != "" {
		return quorum.AcceptorID{Node: envelope.From, Group: group}, true
	}
	return quorum.AcceptorID{Node: envelope.From}, envelope.FromRole == meridianv1.Role_ROLE_VOTER
}

// AnswerLeaseRequest replies to the LeaseRequest in envelope. Only a replica of a
// group can renew that group's leases.
func (a *Acceptor) AnswerLeaseRequest(envelope *peerpb.Envelope) {
	switch {
	case a.id.Group == "":
		a.sendLeaseReply(envelope, true)
	case !a.isCaughtUp || a.log.Leader() == "":
		a.sendLeaseReply(envelope, false)
	default:
		// A dry run reads too. Otherwise its owner would keep collecting promises that form no quorum.
		a.log.ReadIndex(func(confirmed bool) { a.sendLeaseReply(envelope, confirmed) }) // Guard ACK_AFTER_READ.
	}
}

// coverPredecessors promises whatever another process with this name may have acknowledged.
func (a *Acceptor) coverPredecessors(now clock.Instant) {
	if a.id.Group == "" {
		a.setPredecessorEffective(a.log.IsStoreForeign(), now) // Guard VOTER_PREDECESSOR.
	} else if id := a.log.GetActivationID(); id == 0 || id != a.activationID { // Guard ACTIVATION_PROMISE.
		a.activationID = id
		a.RestartPromises(now)
	}
}

func (a *Acceptor) sendLeaseReply(envelope *peerpb.Envelope, mayAcknowledge bool) {
	a.coverPredecessors(a.environment.Now())
	request := envelope.GetLeaseRequest()
	reply := &peerpb.LeaseReply{
		BootId: request.BootId, SentAt: request.SentAt, FromAcceptor: true,
		GlobalLogId: a.directory.GetLogId(), DirectoryIndex: a.directory.GetIndex(),
	}
	if sender, _ := IdentifySender(a.environment.Config(), envelope); mayAcknowledge && sender.Group == request.Group {
		now := a.environment.Now()
		for _, grant := range a.Acknowledge(request, now) {
			a.addGrant(reply, request.Group, grant, now)
		}
		a.addExtensions(reply, request, now)
	}
	a.requestCount++
	if !request.Probe {
		a.promiseCount += uint64(len(reply.Leases) + len(reply.RestrictedLeases) + len(reply.ExtendedLeases))
	}
	a.environment.Send(&peerpb.Envelope{To: envelope.From, ToRole: envelope.FromRole, ToGroup: envelope.FromGroup, Body: &peerpb.Envelope_LeaseReply{LeaseReply: reply}})
}

// addExtensions lets a voter that has rebooted during a split renew leases, although it may have forgotten a confirmation.
// If the owner still has a running promise from this machine, no process here has been free to confirm. The owner checks that.
func (a *Acceptor) addExtensions(reply *peerpb.LeaseReply, request *peerpb.LeaseRequest, now clock.Instant) {
	if a.id.Group != "" || a.log.IsStoreForeign() {
		return
	}
	if reply.MachineId = a.log.GetUniqueMachineID(); reply.MachineId != 0 && !a.isCaughtUp && a.directory != nil {
		reply.ExtendedLeases = a.promiseLeases(request, now)
	}
}

// IsReportDue reports whether globalLeader needs a report: periodically, and as
// soon as the report or the leader changes.
func (a *Acceptor) IsReportDue(globalLeader string, now clock.Instant) bool {
	return globalLeader != "" && a.directory != nil &&
		(globalLeader != a.reportedTo || now >= min(a.reportChangesAt, a.reportedAt.Add(ReportInterval)))
}

// SendReport reports to globalLeader. ofHost has the fields that the host adds.
func (a *Acceptor) SendReport(globalLeader string, ofHost *peerpb.AcceptorReport, now clock.Instant) {
	a.coverPredecessors(now)
	report := a.BuildReport(now)
	report.Members, report.RoundTrips, report.RecoveryBarrier = ofHost.GetMembers(), ofHost.GetRoundTrips(), ofHost.GetRecoveryBarrier()
	report.SupportsFastLease, report.RenewedLeases = ofHost.GetSupportsFastLease(), ofHost.GetRenewedLeases()
	a.reportedTo, a.reportedAt = globalLeader, now
	a.environment.Send(&peerpb.Envelope{To: globalLeader, ToRole: meridianv1.Role_ROLE_VOTER, Body: &peerpb.Envelope_AcceptorReport{AcceptorReport: report}})
}

// AddCounters adds the acceptor's totals to the counters of its host's status.
func (a *Acceptor) AddCounters(counters map[string]uint64) {
	counters["lease_requests"], counters["lease_promises"] = a.requestCount, a.promiseCount
}
