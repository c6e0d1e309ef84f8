package clusterstatus

import (
	"cmp"
	"context"
	"maps"
	"slices"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

// BuildReport queries the cluster through source. It fails only if the gateway
// itself does not answer or stays overloaded, or ctx ends.
func BuildReport(ctx context.Context, source Source) (*Report, error) {
	observed, err := collectObservation(ctx, source)
	if err != nil {
		return nil, err
	}
	b := builder{
		observation:     observed,
		afterRegionLoss: map[string]availability{},
		isReachable:     map[string]bool{},
		isWarned:        map[warningKey]bool{},
		warningCounts:   map[string]int{},
		leaders:         map[string]*meridianv1.NodeStatus{},
		report: &Report{
			Gateway:              observed.gateway.GetNode(),
			GatewayRegion:        observed.gateway.GetRegion(),
			DirectoryIndex:       observed.directory.GetIndex(),
			DelegationDurationMs: observed.directory.GetDurationMs(),
			FastDurationMs:       min(observed.directory.GetFastDurationMs(), observed.directory.GetDurationMs()),
			NodesToAttest:        observed.listNodesToAttest(),
			Releases:             observed.listReleases(),
			// Empty lists are [] in JSON, never null.
			Groups: []Group{}, Links: []Link{}, Namespaces: []Namespace{}, Warnings: []Warning{}, Risks: []Risk{}, ElectionSets: []ElectionSet{},
			Takeovers: []TakeoverEvent{},
		},
	}
	b.addRegions()
	b.addGroups()
	b.current = b.predictAvailability(func(Member) bool { return false })
	b.addLinks()
	b.addNamespaces()
	b.addTakeoverEvents()
	b.addWarnings()
	b.addRisks()
	b.addSummary()
	b.reportBlockedRecovery()
	b.addHealth()
	return b.report, nil
}

type builder struct {
	*observation
	report          *Report
	current         availability
	afterRegionLoss map[string]availability
	// isReachable is indexed by region.
	isReachable map[string]bool
	// leaders is indexed by group. The value is nil for a group without a leader.
	leaders  map[string]*meridianv1.NodeStatus
	isWarned map[warningKey]bool
	// warningCounts is indexed by code, and includes omitted warnings.
	warningCounts map[string]int
}

func (b *builder) addRegions() {
	hasAnswered := map[string]bool{}
	for target := range b.statuses {
		hasAnswered[target.node] = true
	}
	for _, node := range b.gateway.GetTopology() {
		b.isReachable[node.Region] = b.isReachable[node.Region] || hasAnswered[node.Node]
		if b.getGatewayStatus(node.Node) != nil {
			b.report.ReachableGateways = append(b.report.ReachableGateways, node.Node)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.isReachable)) {
		b.report.Regions = append(b.report.Regions, Region{Name: name, Reachable: b.isReachable[name]})
	}
}

func (b *builder) addGroups() {
	global, globalLeader := b.describeConsensus(meridianv1.Role_ROLE_VOTER, nil)
	b.report.Global, b.report.RecoveryRemainingMs = global, b.ageCountdown(globalLeader.GetRecoveryRemainingMs())
	b.checkTokenLead(globalLeader)
	for _, group := range b.directory.GetGroups() {
		described := Group{Name: group.Name, Region: group.Region, Draining: group.Draining, Destroyed: group.Destroyed}
		described.Consensus, b.leaders[group.Name] = b.describeConsensus(meridianv1.Role_ROLE_REPLICA, group)
		b.report.Groups = append(b.report.Groups, described)
	}
	b.addUnaddedGroups()
}

func (b *builder) addUnaddedGroups() {
	regions := map[string]string{}
	for target, status := range b.statuses {
		if target.group != "" && b.directory != nil && directory.FindGroup(b.directory, target.group) == nil {
			regions[target.group] = status.Region
		}
	}
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		consensus, _ := b.describeConsensus(meridianv1.Role_ROLE_REPLICA, &meridianv1.Group{Name: name})
		b.report.UnaddedGroups = append(b.report.UnaddedGroups, Group{Name: name, Region: regions[name], Consensus: consensus})
	}
}

// describeConsensus describes group, or the global group if that is nil.
func (b *builder) describeConsensus(role meridianv1.Role, group *meridianv1.Group) (consensus Consensus, leader *meridianv1.NodeStatus) {
	consensus.Members = []Member{}
	hasRecordedLeader := false
	for _, node := range b.gateway.GetTopology() {
		if !slices.Contains(node.Roles, role) || group != nil && !slices.Contains(listHostedGroups(node), group.Name) {
			continue
		}
		status := b.statuses[nodeRole{node.Node, role, group.GetName()}]
		member := b.describeMember(node, status, group)
		consensus.Members = append(consensus.Members, member)
		// A deposed leader may not know of the newer term yet. A replaced replica may lead another timeline, in any term.
		term, isRecorded := status.GetConsensus().GetTerm(), slices.Contains(group.GetMembers().GetNodes(), node.Node)
		if member.State == "leader" && (isRecorded && !hasRecordedLeader || isRecorded == hasRecordedLeader && term >= consensus.Term) {
			consensus.Leader, consensus.Term, leader, hasRecordedLeader = node.Node, term, status, isRecorded
		}
	}
	consensus.QuorumSize = len(consensus.Members)/2 + 1
	// The configuration file may list a node that was removed or is not added yet.
	if membership := leader.GetConsensus(); membership != nil {
		consensus.QuorumSize = len(membership.Voters)/2 + 1
		consensus.Members = slices.DeleteFunc(consensus.Members, func(member Member) bool {
			return !slices.Contains(membership.Voters, member.Node) && !slices.Contains(membership.Learners, member.Node)
		})
		consensus.Members = append(consensus.Members, b.listUnconfiguredMembers(consensus.Members, membership, group)...)
	}
	return consensus, leader
}

// listUnconfiguredMembers returns the members that configured lacks. The gateway cannot query them.
func (b *builder) listUnconfiguredMembers(configured []Member, membership *meridianv1.ConsensusStatus, group *meridianv1.Group) (members []Member) {
	for _, name := range slices.Concat(membership.Voters, membership.Learners) {
		if !slices.ContainsFunc(slices.Concat(configured, members), func(member Member) bool { return member.Node == name }) {
			region := cmp.Or(group.GetRegion(), directory.FindVoter(b.directory, name).GetRegion())
			member := b.describeMember(&meridianv1.NodeDescription{Node: name, Region: region}, nil, group)
			member.isUnconfigured = true
			members = append(members, member)
		}
	}
	return members
}

// hasUnregisteredLog reports whether the group called name was initialized again, and is not accepted yet.
func (b *builder) hasUnregisteredLog(name string) bool {
	registeredID, leader := directory.FindGroup(b.directory, name).GetLogId(), b.leaders[name]
	return registeredID != 0 && leader != nil && leader.LogId != registeredID
}

func (b *builder) describeMember(node *meridianv1.NodeDescription, status *meridianv1.NodeStatus, group *meridianv1.Group) Member {
	var voter *meridianv1.Voter
	if group == nil {
		voter = directory.FindVoter(b.directory, node.Node)
	}
	member := Member{Node: node.Node, Region: node.Region, Witness: voter.GetWitness(), State: MemberUnreachable, Counters: status.GetCounters()}
	member.Attested = voter.GetDestroyed() || group.GetDestroyed()
	if consensus := status.GetConsensus(); consensus != nil {
		member.State, member.AppliedIndex, member.AwaitedNodes = consensus.State, consensus.AppliedIndex, consensus.AwaitedNodes
		member.UnverifiedNodes = consensus.UnverifiedNodes
		member.isWithoutMajority = consensus.HasLostMajority || consensus.LastIndex == 0
	} else if member.Attested {
		member.State = MemberDestroyed
	}
	return member
}
