package clusterstatus

// This file predicts what serves and what can be taken over. It uses the quorum
// arithmetic of the servers, on the members that answered.

import (
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// globalLog is the key of the global group, as in quorum.AcceptorID.
const globalLog = ""

// availability is the state of the cluster, now or after a supposed failure.
type availability struct {
	directory *meridianv1.Directory
	// canCommit is indexed by group, or globalLog.
	canCommit map[string]bool
	isVoting  map[quorum.AcceptorID]bool
	// nodesToAttest includes the voters that confirm no expiry yet.
	nodesToAttest []string
}

// predictAvailability supposes that the members for which hasFailed is true have failed too.
func (b *builder) predictAvailability(hasFailed func(Member) bool) availability {
	a := availability{directory: b.directory, canCommit: map[string]bool{}, isVoting: map[quorum.AcceptorID]bool{}, nodesToAttest: b.report.NodesToAttest}
	for _, group := range append([]Group{{Name: globalLog, Consensus: b.report.Global}}, b.report.Groups...) {
		votingCount := 0
		for _, member := range group.Members {
			if member.IsVoting() && !group.isCutFromLeader(member) && !hasFailed(member) {
				a.isVoting[quorum.AcceptorID{Node: member.Node, Group: group.Name}] = true
				votingCount++
			}
		}
		// A majority of the voters elects a leader by itself, so a takeover then needs only time.
		needsLeader := group.Leader == "" && group.Name != globalLog
		a.canCommit[group.Name] = !needsLeader && votingCount >= group.QuorumSize && !b.hasUnregisteredLog(group.Name)
	}
	return a
}

func (a availability) canAcknowledge(id quorum.AcceptorID) bool {
	return a.isVoting[id] && (id.Group == globalLog || a.canCommit[id.Group])
}

// canConfirmExpiry counts an attestation as a confirmation, as the global leader does.
func (a availability) canConfirmExpiry(lease *meridianv1.Lease, id quorum.AcceptorID) bool {
	if id.Group == globalLog {
		return a.canAcknowledge(id) && !slices.Contains(a.nodesToAttest, id.Node) || directory.FindVoter(a.directory, id.Node).GetDestroyed()
	}
	group := directory.FindGroup(a.directory, id.Group)
	return a.canAcknowledge(id) && !quorum.NamesPredecessor(group, lease.Terms, lease.PreviousTerms) || group.GetDestroyed()
}

// canServe reports whether group can commit, and renew its lease for policy.
func (a availability) canServe(group *meridianv1.Group, policy meridianv1.Policy) bool {
	lease := directory.FindLease(group, policy)
	if lease == nil && policy == meridianv1.Policy_POLICY_FAST {
		return false
	}
	terms := lease.GetTerms()
	return a.canCommit[group.Name] && (terms == nil || quorum.GetQuorumInstant(terms, func(id quorum.AcceptorID) clock.Instant {
		if a.canAcknowledge(id) {
			return clock.Never
		}
		return 0
	}) != 0)
}

// findBlocker returns what keeps other groups from taking namespace over from its owner, or "".
func (a availability) findBlocker(namespace *meridianv1.Namespace) Blocker {
	owner := directory.FindGroup(a.directory, namespace.Group)
	isCandidate := func(group *meridianv1.Group) bool {
		isListed := len(namespace.FailoverRegions) == 0 || slices.Contains(namespace.FailoverRegions, group.Region) || group.Name == namespace.HomeGroup
		return isListed && !group.Draining && !group.Destroyed && !group.Removing && a.canServe(group, namespace.Policy)
	}
	switch lease := directory.FindLease(owner, namespace.Policy); {
	case namespace.Policy == meridianv1.Policy_POLICY_PINNED && !owner.Destroyed:
		return BlockerPinned
	case !a.canCommit[globalLog]:
		// The majority may be on the other side of a split, with candidates that this side cannot see.
		return BlockerNoGlobalMajority
	case !slices.ContainsFunc(a.directory.Groups, isCandidate):
		return BlockerNoCandidate
	case len(directory.ListAwaitedGroups(a.directory.Recovery)) > 0:
		return BlockerGlobalRecovery
	case lease != nil && !quorum.IntersectsBothTerms(lease, func(id quorum.AcceptorID) bool { return a.canConfirmExpiry(lease, id) }):
		return BlockerNoConfirmation
	}
	return ""
}
