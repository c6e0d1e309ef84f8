package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	obligationNewSecondary = "obligation: replacement of a lost secondary"
	replacementTimeout     = fastDuration + takeoverMargin
)

// copyObligation is the oracle's state for the secondary of one namespace. A remote command needs that group too.
type copyObligation struct {
	// site is nil without a secondary.
	site *siteModel
	id   uint64
	// canCopy holds unless the namespace has a secondary of which the owner reaches no majority.
	canCopy     condition
	mustReplace condition
	// canReplace holds while the owner serves and reaches a global majority, whichever secondary it has.
	canReplace condition
}

// checkSecondary requires that an owner which reaches a global majority stops waiting for a lost secondary.
func (o *availabilityOracle) checkSecondary(b *obligation, namespace *meridianv1.Namespace, owner *siteModel) {
	s, c, secondary := o.simulation, &b.copy, namespace.Secondary
	if c.id != secondary.GetId() && c.mustReplace.holds {
		s.countEvent(obligationNewSecondary)
		c.mustReplace.update(false, s.now)
	}
	if c.site, c.id = nil, secondary.GetId(); secondary != nil && owner != nil {
		c.site = o.findSite(getGroupRegion(secondary.Group))
	}
	c.canCopy.update(c.site == nil || o.hasQuorum(c.site.group, owner), s.now)
	c.canReplace.update(b.isLeaseCertain && b.canServe.holds && o.hasQuorum(s.global, owner), s.now)
	c.mustReplace.update(c.canReplace.holds && !c.canCopy.holds && o.isLost(c.site.group, owner), s.now)
	if !c.mustReplace.holds {
		return
	}
	if start := max(c.mustReplace.since, o.globalLeaderLostAt, o.getSettledTime(owner, owner.reachable)); s.now > start+replacementTimeout {
		s.failCheck(checkAvailability, "namespace {%v} still has its secondary, which its owner has had to replace since %s", namespace, start)
	}
}

// isLost is false for a group without a quorum that has recovered from a reboot sooner than it must.
// That takes a running majority which owner reaches, and a leader.
func (o *availabilityOracle) isLost(g *group, owner *siteModel) bool {
	isReachable := func(n *node) bool { return (owner.reachable & o.upNodes).contains(n) }
	return selectMajorityTime(g, isReachable, func(*node) time.Duration { return 0 }) == never || g.findLeader() == nil
}

// getCopySettledTime returns when the last fault ended that may delay a chunk from owner.
func (o *availabilityOracle) getCopySettledTime(b *obligation, owner *siteModel) time.Duration {
	if b.copy.site == nil {
		return b.copy.canCopy.since
	}
	return max(b.copy.canCopy.getStart(), o.getSettledTime(owner, b.copy.site.nodes))
}

// checkRemoteGrants bounds the wait of a remote probe across replacements, each of which restarts the other bounds.
// Without the secondary, the probe would have needed a grant in each timeout since start.
func (o *availabilityOracle) checkRemoteGrants(b *obligation, p *probe, owner *siteModel, start, timeout time.Duration) {
	s := o.simulation
	if !b.copy.canReplace.holds {
		return
	}
	start = max(start, p.lastGrantAt, b.copy.canReplace.since, o.globalLeaderLostAt, o.getSettledTime(owner, owner.reachable))
	if s.now-start > replacementTimeout+timeout {
		s.failCheck(checkAvailability, "%s in region %s has had no grant in namespace %s since %s, although its owner, %s, has been able to replace any secondary since %s",
			p.name, p.site.name, b.name, p.lastGrantAt, owner.name, start)
	}
}
