package clusterstatus

import (
	"fmt"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

// maxTransferMilliseconds is longer than a healthy global group takes to answer an ownership release.
const maxTransferMilliseconds = 2000

func (b *builder) addNamespaces() {
	// During a move two groups have a table. Only the owner's counts.
	tables := map[string]*meridianv1.NamespaceStatus{}
	for group, leader := range b.leaders {
		for _, table := range leader.GetNamespaces() {
			if directory.FindNamespace(b.directory, table.Name).GetGroup() == group {
				tables[table.Name] = table
			}
		}
	}
	for _, namespace := range b.directory.GetNamespaces() {
		if !namespace.Deleted {
			b.report.Namespaces = append(b.report.Namespaces, b.describeNamespace(namespace, tables[namespace.Name]))
			b.addElectionSets(tables[namespace.Name])
		}
	}
}

func (b *builder) addElectionSets(table *meridianv1.NamespaceStatus) {
	for _, set := range table.GetElectionSets() {
		b.report.ElectionSets = append(b.report.ElectionSets, ElectionSet{
			Namespace: table.Name, Name: set.Name, MemberCount: set.MemberCount, FailingMemberCount: set.FailingMemberCount,
			ElectionCount: set.ElectionCount, LeaderlessCount: set.LeaderlessCount, PendingHandoverCount: set.PendingHandoverCount,
			UnresponsiveLeaderCount: set.UnresponsiveLeaderCount, LeaderlessElections: set.LeaderlessElections,
		})
	}
}

func (b *builder) describeNamespace(namespace *meridianv1.Namespace, table *meridianv1.NamespaceStatus) Namespace {
	owner, leader := directory.FindGroup(b.directory, namespace.Group), b.leaders[namespace.Group]
	described := Namespace{
		Name:              namespace.Name,
		Region:            owner.GetRegion(),
		Group:             namespace.Group,
		HomeGroup:         namespace.HomeGroup,
		DestinationGroup:  namespace.Move.GetDestinationGroup(),
		Policy:            protocol.FormatPolicy(namespace.Policy),
		LeaseDurationMs:   clock.ToMilliseconds(directory.GetLeaseTiming(b.directory, namespace.Policy).Duration),
		Epoch:             namespace.Epoch,
		SessionCount:      table.GetSessionCount(),
		LockCount:         table.GetLockCount(),
		WaiterCount:       table.GetWaiterCount(),
		RequestsPerSecond: table.GetRequestsPerSecond(),
		MaxTTLMs:          clock.ToMilliseconds(directory.GetMaxTTL(b.directory, namespace)),
		ResidualValidity:  b.describeResidualValidity(namespace),
		TakenOverAt:       getTakeoverTime(namespace),
		LostHoldAgeMs:     table.GetLostHoldAgeMs(),
		Secondary:         b.describeSecondary(namespace, table),
		OwnerLoss:         b.predictOwnerLoss(namespace),
	}
	if namespace.History != nil {
		described.HistoryRetentionMs, described.HistoryMaxSize = namespace.History.RetentionMs, protocol.GetHistorySize(namespace.History)
	}
	hasLease := !directory.FindLease(owner, namespace.Policy).GetRevoked()
	if leader != nil && namespace.Policy != meridianv1.Policy_POLICY_PINNED {
		remainingMs := findLeaseRemainder(leader, namespace.Policy)
		described.LeaseRemainingMs, hasLease = &remainingMs, remainingMs > 0 // A revoked lease serves while it is renewed.
	} else if slices.ContainsFunc(leader.GetLeases(), isSuspendedPinnedLease) {
		hasLease = false
	}
	switch {
	case owner == nil && b.directory.Recovery != nil:
		described.State = StateRecovering
	case owner == nil:
		described.State = StateNoOwner
	case !b.isReachable[owner.Region]:
		described.State = StateUnreachable
	case leader == nil:
		described.State = StateNoLeader
	case b.hasUnregisteredLog(owner.Name):
		described.State = StateUnregistered
	case !hasLease:
		described.State = StateNoLease
	case described.DestinationGroup != "" && table.GetSurrenderedMs() > maxTransferMilliseconds:
		described.State = StateFrozen
	case described.DestinationGroup != "":
		described.State = StateMoving
	case namespace.Move != nil:
		described.State = StateDeleting
	case !table.GetServing():
		described.State = StateActivating
	default:
		described.State = StateServing
	}
	if slices.Contains([]NamespaceState{StateUnreachable, StateNoLeader, StateUnregistered, StateNoLease}, described.State) {
		described.Takeover = b.predictTakeover(namespace)
	}
	return described
}

// isSuspendedPinnedLease is true while a group may have lost entries, and has not registered a new history.
func isSuspendedPinnedLease(lease *meridianv1.LeaseStatus) bool {
	return lease.Policy == meridianv1.Policy_POLICY_PINNED && lease.RemainingMs == 0
}

func (n Namespace) describeLeaseLoss() string {
	if n.Policy == protocol.FormatPolicy(meridianv1.Policy_POLICY_PINNED) {
		return "is suspended until any earlier grants have expired"
	}
	return "has timed out"
}

func findLeaseRemainder(leader *meridianv1.NodeStatus, policy meridianv1.Policy) (remainingMs uint32) {
	for _, lease := range leader.Leases {
		if lease.Policy == policy {
			return lease.RemainingMs
		}
	}
	return 0
}

// DescribeState explains n.State in one clause.
func (n Namespace) DescribeState() string {
	predicate := "is serving"
	switch n.State {
	case StateActivating:
		predicate = "is not yet applied by group " + n.Group
	case StateMoving:
		predicate = "is moving to group " + n.DestinationGroup
	case StateFrozen:
		predicate = fmt.Sprintf("does not serve: group %s has released ownership of it for a move to group %s, and has not learned the outcome", n.Group, n.DestinationGroup)
	case StateDeleting:
		predicate = "is being deleted"
	case StateNoOwner:
		predicate = "has no owner, because no group in its failover regions is renewing its lease"
		if n.ResidualValidity != nil {
			predicate = "has no owner: " + n.ResidualValidity.description
		}
	case StateRecovering:
		predicate = "has no owner until the cluster, which is starting or recovering, has outlasted any earlier grants"
	case StateNoLease:
		predicate = fmt.Sprintf("belongs to group %s, whose %s lease %s", n.Group, n.Policy, n.describeLeaseLoss())
	case StateUnregistered:
		predicate = fmt.Sprintf("belongs to an earlier log of group %s, which was initialized again", n.Group)
	case StateNoLeader:
		predicate = fmt.Sprintf("belongs to group %s, which has no leader", n.Group)
	case StateUnreachable:
		predicate = fmt.Sprintf("belongs to region %s, which is unreachable from this gateway", n.Region)
	}
	if n.Takeover != nil {
		predicate += "; " + n.Takeover.Describe()
		if n.Takeover.Blocker != "" {
			predicate += ", because " + n.Takeover.describeBlocker()
		}
	}
	return "namespace " + n.Name + " " + predicate
}

// HasCounts reports whether a leader has reported the table's sizes and request rate.
func (n Namespace) HasCounts() bool {
	return n.State != StateUnreachable && n.State != StateNoLeader && n.State != StateNoOwner && n.State != StateRecovering
}
