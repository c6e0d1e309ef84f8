package global

// This file connects the rules of delegation/recovery.go to the log and the network.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/global/delegation"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// hasStartedTerm reports whether the applied state includes the first command of a known leader.
func (v *Voter) hasStartedTerm() bool {
	return v.Directory() != nil && v.member.Leader() != "" && !v.isAwaitingUpgrade() && v.promises.State().HasStartedTerm(v.member.Term())
}

// mayCatchUp is false while the log may lack a revocation that this voter has confirmed.
func (v *Voter) mayCatchUp() bool {
	return v.hasStartedTerm() && !v.promises.State().IsFrozen() // Guard FROZEN_SILENT.
}

// proposeTermStart reports whether the leader's first command is in the log.
func (l *leader) proposeTermStart() bool {
	state, term := l.promises.State(), l.member.Term()
	if l.isTermStartProposed || state.HasStartedTerm(term) {
		return true
	}
	start := &delegation.StartTermCommand{Term: term, BranchId: l.branchID, Unproven: !l.member.IsHistoryProven()}
	for _, node := range l.environment.Config().Nodes {
		for _, name := range node.ListGroups() {
			// Lost entries may have added the group, or rebuilt it under its old name.
			if group := directory.FindGroup(state.Directory, name); group == nil || group.Destroyed {
				start.ConfiguredGroups = append(start.ConfiguredGroups, &meridianv1.RecoveryGroup{Name: name, Region: node.Region})
			}
		}
	}
	l.isTermStartProposed = l.member.Propose(l.encodeCommand(&delegation.Command{Action: &delegation.Command_StartTerm{StartTerm: start}}))
	return l.isTermStartProposed
}

// isConfiguredMajority reports whether nodes can answer for group. If the voters were restored
// together with a replica, only their configuration file shows that the group has grown since.
// The previous release names no nodes.
func (l *leader) isConfiguredMajority(group string, nodes []string) bool {
	silentCount := l.countSilentReplicas(group, nodes)
	return len(nodes) == 0 || silentCount == 0 || 2*silentCount < len(l.environment.Config().ListReplicas(group))
}

func (v *Voter) observeConfig() {
	current := v.environment.Config()
	if v.observedConfig != nil && current != v.observedConfig {
		v.configReloadedAt = v.environment.Now()
	}
	v.observedConfig = current
}

// limitRecoveryFence returns the part of fence that counts toward the wait, or nil. A replica
// that was deleted from the configuration may have served until the reload.
func (l *leader) limitRecoveryFence(group string, fence *peerpb.RecoveryFence) *peerpb.RecoveryFence {
	if !l.isConfiguredMajority(group, fence.RespondingNodes) {
		return nil
	}
	if l.observeConfig(); l.configReloadedAt == 0 {
		return fence
	}
	configAge := l.observedConfig.Timing.MaxClockDrift.Shrink(l.environment.Now().Sub(l.configReloadedAt))
	return &peerpb.RecoveryFence{RecoveryId: fence.RecoveryId, AgeMs: clock.ToMilliseconds(min(clock.FromMilliseconds(fence.AgeMs), configAge))}
}

// countSilentReplicas returns the number of configured replicas of group that nodes omits.
func (l *leader) countSilentReplicas(group string, nodes []string) int {
	configured := slices.Clone(l.environment.Config().ListReplicas(group))
	return len(slices.DeleteFunc(configured, func(node string) bool { return slices.Contains(nodes, node) }))
}

// hasReportQuorum reports whether the responding nodes of report can answer for its group. After
// a rollback, lost entries may have shrunk the group, so any silent replica may still serve.
func (l *leader) hasReportQuorum(report *peerpb.RecoveryReport) bool {
	group, nodes := report.Group.GetName(), report.RespondingNodes
	if l.Directory().GetRecovery().GetRolledBack() && report.Contradicted == nil && len(nodes) > 0 {
		return l.countSilentReplicas(group, nodes) == 0
	}
	return l.isConfiguredMajority(group, nodes)
}

func (l *leader) receiveRecoveryReport(report *peerpb.RecoveryReport) {
	if !report.Group.GetIntact() && !l.hasReportQuorum(report) {
		return
	}
	report = &peerpb.RecoveryReport{Group: report.Group, Recovery: report.Recovery, Contradicted: report.Contradicted}
	if l.hasProposalCapacity() && l.promises.State().CheckRecoveryReport(report) == nil {
		l.proposeCommand(&delegation.Command{Action: &delegation.Command_RecoveryReport{RecoveryReport: report}})
	}
}

// logRecovery describes the effect of an entry on the recovery that previous had.
func (v *Voter) logRecovery(previous *meridianv1.Directory) {
	switch recovery := v.Directory().Recovery; {
	case recovery.EqualVT(previous.Recovery):
	case recovery == nil:
		v.logChange("the global log has recovered")
	default:
		v.logChange(directory.DescribeRecovery(recovery), "log_id", v.Directory().LogId)
	}
}
