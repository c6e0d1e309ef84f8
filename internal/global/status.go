package global

import (
	"maps"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/buildinfo"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// Names of the voter's counters in NodeStatus.
const (
	counterDirectoryChanges = "directory_changes"
	counterRevocations      = "lease_revocations"
	counterTakeovers        = "takeovers"
	counterCompletedMoves   = "moves_completed"
	counterAbortedMoves     = "moves_aborted"
)

func newCounters() map[string]uint64 {
	return map[string]uint64{
		counterDirectoryChanges: 0, counterRevocations: 0, counterTakeovers: 0, counterCompletedMoves: 0, counterAbortedMoves: 0,
	}
}

// GetStatus describes the voter to an operator.
func (v *Voter) GetStatus() *meridianv1.NodeStatus {
	counters := maps.Clone(v.counters)
	v.member.AddCounters(counters)
	v.acceptor.AddCounters(counters)
	status := &meridianv1.NodeStatus{
		Node:                 v.environment.Node().Name,
		Region:               v.environment.Node().Region,
		Role:                 meridianv1.Role_ROLE_VOTER,
		TopologyHash:         v.environment.Config().HashTopology(),
		Release:              buildinfo.GetVersion(),
		LatestClusterVersion: directory.LatestVersion,
		DirectoryIndex:       v.Directory().GetIndex(),
		LogId:                v.Directory().GetLogId(),
		Consensus:            v.member.GetStatus(),
		Leases:               v.promises.ListPromises(v.environment.Now()),
		Counters:             counters,
	}
	if v.leader != nil {
		status.UnfencedNodes = v.leader.listUnbarredNodes()
		state, now := v.promises.State(), v.environment.Now()
		v.leader.addUnaccountedNodes(status, now)
		status.Failbacks = v.leader.coordinator.ListFailbacks(state, v.environment.Config(), now)
		status.UnlistedNodes = v.listUnlistedNodes(now)
		if !state.IsFrozen() && len(status.UnlistedNodes) == 0 {
			status.RecoveryRemainingMs = clock.ToMilliseconds(max(v.leader.coordinator.GetRecoveryRemainder(state, v.environment.Config(), now), v.getUnlistedRemainder(now)))
		}
		wallClock := v.leader.getWallClockForFloor()
		status.TokensAheadOfClock = wallClock != 0 && v.promises.State().AreTokensAheadOfClock(wallClock)
	}
	return status
}

// recordChange counts a command that changed the directory, and the leader logs
// it. Entries that are replayed after a restart are left out.
func (v *Voter) recordChange(command *delegation.Command) {
	if !v.promises.IsCaughtUp() {
		return
	}
	v.counters[counterDirectoryChanges]++
	switch action := command.Action.(type) {
	case *delegation.Command_Revoke:
		v.counters[counterRevocations]++
		v.logLeaseChange("revoked a timed-out lease", action.Revoke)
	case *delegation.Command_ReinstateLease:
		v.logLeaseChange("reinstated a revoked lease that is being renewed", action.ReinstateLease)
	case *delegation.Command_Expire:
		v.counters[counterTakeovers]++
		v.logLeaseChange("took over the namespaces of an expired lease", action.Expire.Lease)
	case *delegation.Command_StartMove:
		v.logChange("started a failback, drain or balancing move", "namespace", action.StartMove.Namespace, "destination_group", action.StartMove.DestinationGroup)
	case *delegation.Command_AbortMove:
		v.counters[counterAbortedMoves]++
		v.logChange("aborted a move", "namespace", action.AbortMove.Namespace, "move_id", action.AbortMove.MoveId, "cause", action.AbortMove.Cause)
	case *delegation.Command_NamespaceReport:
		if report := action.NamespaceReport; report.Kind == peerpb.NamespaceReportKind_NAMESPACE_REPORT_KIND_RELEASED {
			v.counters[counterCompletedMoves]++
			v.logChange("completed a move or deletion", "namespace", report.Namespace, "move_id", report.MoveId)
		}
	case *delegation.Command_SetSecondaries:
		changes := action.SetSecondaries.Changes
		v.logChange("changed secondaries", "namespace_count", len(changes), "first_namespace", changes[0].Namespace, "secondary_group", changes[0].Group)
	case *delegation.Command_SetVoters:
		v.logChange("changed the voters", "voter_count", len(v.Directory().Voters))
	case *delegation.Command_Assign, *delegation.Command_FinishRestore:
		v.logChange("assigned namespaces that had no owner")
	}
}

func (v *Voter) logLeaseChange(message string, lease *delegation.LeaseEpoch) {
	v.logChange(message, "lease_group", lease.Group, "policy", protocol.FormatPolicy(lease.Policy), "lease_epoch", lease.Epoch)
}

func (v *Voter) logChange(message string, attributes ...any) {
	if v.leader != nil {
		v.environment.Logger().Info(message, append(attributes, "directory_index", v.Directory().Index)...)
	}
}
