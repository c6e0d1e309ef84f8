package delegation

// A group has no fast lease at first. A new global log can start beside groups of an earlier
// release, whose replicas stop at a lease or a namespace with an unknown policy. So the lease
// is added once the group reports a format version that excludes such replicas.

import (
	"cmp"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// LacksFastLease reports whether the group called name exists, and could be given a fast lease.
func (s *State) LacksFastLease(name string) bool {
	group := directory.FindGroup(s.Directory, name)
	return s.Version >= directory.FastPolicyVersion && group != nil && directory.FindLease(group, policyFast) == nil
}

func (p *planner) planFastLeases() {
	for _, group := range p.state.Directory.Groups {
		if p.state.LacksFastLease(group.Name) && p.reports.supportsFastLease(group) { // Guard FAST_LEASE_UPGRADED.
			p.addCommand(&Command_AddFastLease{group.Name})
		}
	}
}

// supportsFastLease reports whether the leader of the registered log of group has reported that it can have a fast lease.
func (r *ReportTable) supportsFastLease(group *meridianv1.Group) bool {
	for sender, entry := range r.reports {
		if sender.Group == group.Name && entry.report.GetSupportsFastLease() && entry.report.GetMembers().GetLogId() == group.LogId {
			return true
		}
	}
	return false
}

func (t *transition) addFastLease(name string) {
	if t.LacksFastLease(name) {
		t.setDuration(policyFast, cmp.Or(t.Directory.FastDurationMs, clock.ToMilliseconds(directory.DefaultFastDuration)))
		t.addLease(directory.FindGroup(t.Directory, name), policyFast)
	}
}

// checkLeaseExists rejects a fast lease that its group does not have yet.
func (s *State) checkLeaseExists(id LeaseID) *Rejection {
	if id.Policy != policyFast || s.findLease(id) != nil {
		return nil
	}
	rejection := rejectPrecondition("group %q has no %s lease until it is running and all of its replicas are upgraded", id.Group, protocol.FormatPolicy(id.Policy))
	rejection.RetryAfter = 2 * ReportInterval
	return rejection
}
