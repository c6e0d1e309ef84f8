package delegation

// The best policy depends on the number of regions. A namespace for which nobody chose
// one follows that number as the cluster grows or shrinks, by a move within its group.

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

const (
	// minAnyPeerRegionCount is the smallest topology in which an any-peer lease
	// survives the loss of another region.
	minAnyPeerRegionCount = 3
	// defaultPolicyVersion is the first global format version with Namespace.uses_default_policy.
	defaultPolicyVersion = 3
)

func (s *State) getDefaultPolicy() meridianv1.Policy {
	if len(quorum.ListSets(computeTerms(s.Directory, policyAnyPeer))) >= minAnyPeerRegionCount {
		return policyAnyPeer
	}
	return policyMajority
}

func hasOutdatedPolicy(namespace *meridianv1.Namespace, defaultPolicy meridianv1.Policy) bool {
	return namespace.UsesDefaultPolicy && namespace.Policy != defaultPolicy
}

// planPolicyChanges starts up to maxCount moves to the default policy.
func (p *planner) planPolicyChanges(owners *placement, maxCount int) {
	policy := p.state.getDefaultPolicy()
	isDue := func(class placementClass) bool {
		return class.usesDefaultPolicy && class.policy != policy && owners.isRenewing[LeaseID{class.group, policy}]
	}
	for namespace := range p.iterateClasses(isDue) {
		if maxCount > 0 && p.mayStartMove(namespace, owners) {
			p.addCommand(&Command_StartMove{&StartMoveCommand{Namespace: namespace.Name, Epoch: namespace.Epoch, DestinationGroup: namespace.Group}})
			maxCount--
		}
	}
}
