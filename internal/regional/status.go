package regional

import (
	"cmp"
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/acceptor"
	"github.com/cinderholt/meridian/internal/platform/buildinfo"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func (r *Replica) receiveAdminCall(call *peerpb.AdminCall) {
	if !r.member.AdmitAdminCall(call, nil) {
		return
	}
	if removal := call.Request.GetRemoveMember(); removal != nil && r.leadership != nil {
		if err := cmp.Or(r.checkMemberRemoval(removal.Node), r.checkHistoriesCopied(removal.Node)); err != nil {
			r.member.ReplyToAdminCall(call, &meridianv1.Response{
				Status: meridianv1.Status_STATUS_FAILED_PRECONDITION, Message: err.Error(), RetryAfterMs: clock.ToMilliseconds(acceptor.ReportInterval),
			})
			return
		}
	}
	switch {
	case r.member.HandleAdminCall(call):
	case call.Request.GetFinishUpgrade() != nil:
		r.isUpgradeManual = false
		r.member.ReplyToAdminCall(call, &meridianv1.Response{})
	case call.Request.GetGetNodeStatus() != nil:
		r.member.ReplyToAdminCall(call, &meridianv1.Response{Admin: &meridianv1.AdminResponse{NodeStatus: r.getStatusPage(call.Request.NamespacePage)}})
	default:
		r.member.ReplyToAdminCall(call, &meridianv1.Response{
			Status:  meridianv1.Status_STATUS_INVALID_ARGUMENT,
			Message: fmt.Sprintf("the action is for the global group, not for group %s", r.group),
		})
	}
}

// GetStatus describes the replica to an operator.
func (r *Replica) GetStatus() *meridianv1.NodeStatus { return r.getStatusPage(nil) }

func (r *Replica) getStatusPage(page *meridianv1.NamespacePage) *meridianv1.NodeStatus {
	node, context, counters := r.environment.Node(), r.refreshContext(), r.state.Counters()
	status := &meridianv1.NodeStatus{
		Node:                 node.Name,
		Region:               node.Region,
		Role:                 meridianv1.Role_ROLE_REPLICA,
		Group:                r.group,
		TopologyHash:         r.environment.Config().HashTopology(),
		Release:              buildinfo.GetVersion(),
		LatestClusterVersion: directory.LatestVersion,
		DefersUpgrade:        r.defersUpgrade(),
		DirectoryIndex:       r.state.View().Index,
		LogId:                r.state.LogID(),
		StateSize:            r.state.GetStateSize(r.getIdentityName),
		Promises:             r.acceptor.ListPromises(context.Now),
		Consensus:            r.member.GetStatus(),
		FetchedHistoryCount:  r.grants.fetches.countActiveFetches(context.Now),
		Counters: map[string]uint64{
			"writes":              counters.Writes,
			"reads":               counters.Reads,
			"expired_sessions":    counters.ExpiredSessions,
			"grant_notifications": r.outbox.grantNotificationCount,
			"early_replies":       r.outbox.earlyReplyCount,
			"refused_batches":     r.rejectedBatchCount,
		},
	}
	status.WaitDurations, status.HoldDurations = r.state.DescribeDurations()
	r.addUnbarredMachines(status, context.Now)
	r.member.AddCounters(status.Counters)
	r.acceptor.AddCounters(status.Counters)
	for _, lease := range r.state.Group().GetLeases() {
		status.Leases = append(status.Leases, &meridianv1.LeaseStatus{
			Group: r.group, Policy: lease.Policy, Epoch: lease.Epoch,
			RemainingMs: clock.ToMilliseconds(r.getLeaseRemainder(lease.Policy, context.Now)),
		})
	}
	var electionSets map[string][]*meridianv1.ElectionSetStatus
	if r.leadership != nil {
		electionSets = r.state.SummarizeElectionSets(context.Now)
	}
	tables := r.state.SelectTables(page)
	for _, table := range tables {
		described := table.GetStatus(context)
		described.SurrenderedMs = clock.ToMilliseconds(r.getOwnershipReleaseAge(table, context.Now))
		if r.leadership != nil {
			described.LostHoldAgeMs = table.GetLostHoldAgeMilliseconds(context)
		}
		for _, set := range electionSets[described.Name] {
			described.ElectionSets = append(described.ElectionSets, set.CloneVT())
		}
		status.Namespaces = append(status.Namespaces, described)
	}
	if r.leadership != nil {
		r.leadership.load.addToStatus(status, tables)
		if r.isAwaitedByRecovery() {
			status.UnfencedNodes = r.listBlockingVoters()
		}
	}
	return status
}

// getIdentityName needs an access rule that names the identity, because the state has only its hash.
func (r *Replica) getIdentityName(id protocol.IdentityID) string {
	for _, rule := range r.environment.Config().Access {
		if protocol.HashIdentity(rule.Identity) == id {
			return rule.Identity
		}
	}
	return fmt.Sprintf("%016x", uint64(id))
}
