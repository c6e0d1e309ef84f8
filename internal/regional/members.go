package regional

// The directory records each group's voters. Restored disks may have an obsolete
// membership, whose majority is disjoint from that of the running group. The record
// connects the two (history.go).
//
// Invariant: a group that serves differs from its record by at most one voter. So each
// of its majorities intersects each majority of the record.

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

const membersWarningInterval = 10 * time.Second

// countUnrecordedChanges returns the number of nodes that are voters or recorded, but not
// both. A directory of global format version 1 has no record.
func (r *Replica) countUnrecordedChanges() int {
	recorded := r.state.Group().GetMembers().GetNodes()
	if len(recorded) == 0 {
		return 0
	}
	count := len(recorded)
	for _, node := range r.member.ListVoters() {
		if slices.Contains(recorded, node) {
			count--
		} else {
			count++
		}
	}
	return count
}

// mayChangeVoters lets an unregistered log, whose changes cannot be recorded, only regain recorded voters.
func (r *Replica) mayChangeVoters(node string) bool {
	recorded := r.state.Group().GetMembers().GetNodes()
	if r.isRegistered() || len(recorded) == 0 {
		return r.countUnrecordedChanges() == 0 && r.state.View().Index != 0
	}
	return slices.Contains(recorded, node) && !slices.Contains(r.member.ListVoters(), node)
}

// checkRemainingVoters rejects a removal that would leave a sole voter, if a barrier quorum could omit it.
func (r *Replica) checkRemainingVoters(removedNode string) error {
	members, configured := r.member.Membership().GetNodes(), r.environment.Config().ListReplicas(r.group)
	remaining := slices.DeleteFunc(r.member.ListVoters(), func(node string) bool { return node == removedNode || !slices.Contains(members, node) })
	if slices.Contains(members, removedNode) && slices.Contains(r.member.ListVoters(), removedNode) &&
		len(remaining) == 1 && len(configured) >= config.MinFaultTolerantSize {
		return fmt.Errorf("replica %q would be the only voter of group %q, while the configuration lists %v: delete the nodes that are not members from it, and reload",
			remaining[0], r.group, configured)
	}
	return nil
}

// describeMembers returns the record that a registered leader asks for. Its index follows
// the applied one, so the request is void once the record or the registration has changed.
func (r *Replica) describeMembers() *meridianv1.GroupMembers {
	members := &meridianv1.GroupMembers{Nodes: r.member.ListVoters(), LogId: r.state.LogID(), Index: r.getRecord().GetIndex() + 1}
	if r.state.View().Version >= directory.MachinesVersion {
		members.Machines = r.member.RequestMachines()
	}
	return members
}

// hasRecordedMajority reports whether a majority of the recorded voters has durably joined
// this log's history, or is barred.
func (r *Replica) hasRecordedMajority() bool {
	if r.countUnrecordedChanges() == 0 {
		return true // They have committed its first entry.
	}
	recorded, barred := r.state.Group().Members.Nodes, r.listBarredNodes(r.environment.Now())
	countRest := func(matches func(string) bool) int { return len(slices.DeleteFunc(slices.Clone(recorded), matches)) }
	return 2*countRest(r.member.HasAcknowledgedTerm) < len(recorded) ||
		2*countRest(func(node string) bool { return slices.Contains(barred, node) }) < len(recorded)
}

// mayReportRecovery reports whether, without any attestation, no other replicas can be
// serving as this group, which a report to a round of global recovery asserts.
func (r *Replica) mayReportRecovery() bool { return r.hasRecordedVoters || r.hasRecordedMajority() }

// listBlockingVoters returns nil if the group may answer a round of global recovery, and otherwise the recorded voters
// that prevent it. Stopped ones count here, but toward no wait: a group without tables registers without one.
func (r *Replica) listBlockingVoters() []string {
	if r.mayReportRecovery() {
		return nil
	}
	now, recorded := r.environment.Now(), r.state.Group().Members.Nodes
	barred := r.listBarredNodes(now)
	blocking := slices.DeleteFunc(slices.Clone(recorded), func(node string) bool { return slices.Contains(barred, node) || r.member.IsStopped(node, now) })
	if 2*len(blocking) < len(recorded) {
		return nil
	}
	return blocking
}

// yieldToRecordedVoters dissolves a history with other voters than the record, if one of those leads another.
func (r *Replica) yieldToRecordedVoters() {
	if !r.isRegistered() && r.countUnrecordedChanges() > 0 {
		r.member.YieldTo(r.state.Group().Members.Nodes)
	}
}

func (r *Replica) warnOfMissingRecordedMajority(now clock.Instant) {
	if leader := r.leadership; now.Sub(max(leader.startedAt, leader.membersWarnedAt)) >= membersWarningInterval && !r.hasRecordedMajority() {
		leader.membersWarnedAt = now
		r.environment.Logger().Warn("the group serves nothing until its namespaces are taken over, or a majority of its recorded voters are running members",
			"voters", r.member.ListVoters(), "recorded_voters", r.state.Group().Members.Nodes)
	}
}
