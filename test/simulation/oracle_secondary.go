package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const obligationNewSecondary = "obligation: replacement of a lost secondary"

// copyObligation is the oracle's state for the secondary of one namespace. A remote command needs that group too.
type copyObligation struct {
	// site is nil without a secondary.
	site *siteModel
	id   uint64
	// canCopy holds unless the namespace has a secondary of which the owner reaches no majority.
	canCopy     condition
	mustReplace condition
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
	c.mustReplace.update(!c.canCopy.holds && b.isLeaseCertain && b.canServe.holds && o.hasQuorum(s.global, owner), s.now)
	if !c.mustReplace.holds {
		return
	}
	if start := max(c.mustReplace.since, o.globalLeaderLostAt, o.getSettledTime(owner, owner.reachable)); s.now > start+fastDuration+takeoverMargin {
		s.failCheck(checkAvailability, "namespace {%v} still has its secondary, which its owner has had to replace since %s", namespace, start)
	}
}

// getCopySettledTime returns when the last fault ended that may delay a chunk from owner.
func (o *availabilityOracle) getCopySettledTime(b *obligation, owner *siteModel) time.Duration {
	if b.copy.site == nil {
		return b.copy.canCopy.since
	}
	return max(b.copy.canCopy.getStart(), o.getSettledTime(owner, b.copy.site.nodes))
}
