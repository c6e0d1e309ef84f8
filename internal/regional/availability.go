package regional

import (
	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// getLapsedPolicies returns LeaderInfo.lapsed_policies.
func (r *Replica) getLapsedPolicies(now clock.Instant) (policies uint32) {
	for policy := range lockstate.PolicyCount {
		if r.getLeaseRemainder(policy, now) == 0 {
			policies |= 1 << policy
		}
	}
	return policies
}

// getLeaseAnswerTime implements lockstate.Context.GetLeaseAnswerTime. A pinned lease needs no answer.
func (r *Replica) getLeaseAnswerTime(policy meridianv1.Policy) clock.Instant {
	if policy == meridianv1.Policy_POLICY_PINNED {
		return clock.Never
	}
	return r.leases.byPolicy[policy].quorumAt
}

// reportLapsedPolicies tells the gateways at once when a lease ends or resumes, because their clients' calls wait for that.
func (r *Replica) reportLapsedPolicies(now clock.Instant) {
	if policies := r.getLapsedPolicies(now); policies != r.leadership.lapsedPolicies {
		r.announceLeadership(policies)
	}
}

func (r *Replica) announceLeadership(lapsedPolicies uint32) {
	r.leadership.lapsedPolicies = lapsedPolicies
	for _, gateway := range r.environment.Config().SelectNodes((*config.Node).IsGateway) {
		r.sendLeaderInfo(gateway, 0)
	}
}
