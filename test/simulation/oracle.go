package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
)

// These bounds come from the promises in docs/guarantees.md, not from the code.
const (
	// serviceTimeout is how soon a namespace grants again after a failure or restart in its region.
	serviceTimeout = 2 * time.Second
	// toleratedOutage is the longest time without a quorum that must cost no lock.
	toleratedOutage = 2 * time.Second
	// takeoverMargin is what a takeover may take beyond the delegation duration and drift.
	takeoverMargin = 3 * time.Second
	// fastDuration replaces the delegation duration under the policy fast.
	fastDuration = 3500 * time.Millisecond
	// reroutingTime is how long a connection between regions may take to find or leave a relay.
	reroutingTime = 6 * time.Second

	oracleInterval = 100 * time.Millisecond
)

// The names in Result.Counters of the obligations that the oracle has checked.
const (
	obligationMachineDown         = "obligation: service with a machine down"
	obligationSplit               = "obligation: service in a split"
	obligationSplitAndMachineDown = "obligation: service in a split with a machine down"
	obligationRelay               = "obligation: service through a relay"
	obligationNoGlobalQuorum      = "obligation: service without a global quorum"
	obligationRestartedMajority   = "obligation: service after a majority's restart"
	obligationTakeover            = "obligation: takeover on time"
)

// availabilityOracle fails a run in which a namespace does not serve although the
// faults in force allow it. Of the cluster's state it reads only each namespace's
// owner, policy, secondary and pending move, and which machine leads the global group. If no
// surviving region has a gateway, it also reads whether the owner's table serves.
type availabilityOracle struct {
	*faultModel
	obligations []*obligation

	survivors      nodeSet
	survivorsSince time.Duration
	globalLeader   *node
	// globalLeaderLostAt is when a fault last took its quorum or its process from the global leader.
	globalLeaderLostAt time.Duration
}

// obligation is the oracle's state for one namespace.
type obligation struct {
	name string
	// isLeaseCertain is set while the owner has had no reason to let its lease time out.
	// After an expiry a revocation may be committed, and only survivors can end it.
	isLeaseCertain     bool
	canServe           condition
	renewsThroughRelay bool
	lastMoveAt         time.Duration
	// lostOwner is the owner from when isLeaseCertain was last cleared by a fault.
	lostOwner *siteModel
	probes    []*probe
	copy      copyObligation
}

// startOracle requires that every namespace is served.
func (s *simulation) startOracle() *availabilityOracle {
	o := &availabilityOracle{faultModel: newFaultModel(s), globalLeader: s.global.findLeader().node}
	for _, namespace := range s.directory.Namespaces {
		b := &obligation{name: namespace.Name, isLeaseCertain: true}
		for _, site := range o.sites {
			if site.group != nil {
				b.probes = append(b.probes, s.startProbe(site, namespace.Name))
			}
		}
		o.obligations = append(o.obligations, b)
	}
	o.update()
	for index := range o.machines {
		clear(o.machines[index].isBehind[:])
	}
	s.pollUntil(oracleInterval, func() bool {
		if s.now < s.faultsEndAt {
			o.checkObligations()
		}
		return s.now >= s.faultsEndAt
	})
	return o
}

func (o *availabilityOracle) checkObligations() {
	s := o.simulation
	o.update()
	if survivors := o.findSurvivors(); survivors != o.survivors {
		o.survivors, o.survivorsSince = survivors, s.now
	}
	if leader := s.global.findLeader(); leader != nil {
		o.globalLeader = leader.node
	}
	if !o.isCurrent(o.globalLeader, roleVoter) || o.machines[o.globalLeader.index].up.since == s.now || !o.hasQuorum(s.global, o.findSite(o.globalLeader.Region)) {
		o.globalLeaderLostAt = s.now
	}
	for _, b := range o.obligations {
		namespace := directory.FindNamespace(s.directory, b.name)
		owner := o.findSite(getGroupRegion(namespace.Group))
		o.updateLeaseCertainty(b, namespace, owner)
		o.checkSecondary(b, namespace, owner)
		for _, p := range b.probes {
			o.checkProbe(b, p, owner)
		}
	}
}

func (o *availabilityOracle) updateLeaseCertainty(b *obligation, namespace *meridianv1.Namespace, owner *siteModel) {
	s := o.simulation
	b.canServe.update(owner != nil && o.canServe(owner, namespace.Policy), s.now)
	b.renewsThroughRelay = b.canServe.holds && !o.canServe(&siteModel{group: owner.group, reachable: owner.direct}, namespace.Policy)
	isOwnerLost := owner == nil || owner.nodes&o.survivors == 0
	switch {
	case namespace.Move != nil && (b.isLeaseCertain || !isOwnerLost):
		b.isLeaseCertain, b.lastMoveAt = false, s.now
	case b.isLeaseCertain:
		if owner == nil {
			s.failCheck(checkAvailability, "namespace %s lost an owner that could renew its lease", b.name)
		}
		if !b.canServe.holds && s.now-b.canServe.since > toleratedOutage {
			s.tracef("oracle: the lease of %s may time out", b.name)
			b.isLeaseCertain, b.lostOwner = false, owner
		}
	case isOwnerLost && namespace.Policy == meridianv1.Policy_POLICY_PINNED:
	case s.now >= max(o.getTakeoverDeadline(namespace.Policy), b.lastMoveAt+reroutingTime):
		o.checkTakeover(b, namespace, isOwnerLost)
	}
}

// getTakeoverDeadline returns when the survivors must serve every namespace with policy, or never.
func (o *availabilityOracle) getTakeoverDeadline(policy meridianv1.Policy) time.Duration {
	s := o.simulation
	if o.survivors == 0 {
		return never
	}
	duration := s.timing.DelegationDuration
	if policy == meridianv1.Policy_POLICY_FAST {
		duration = min(duration, fastDuration)
	}
	// A start counts as a promise. A voter's has the delegation duration under every policy, and a replica can inherit an earlier one.
	start, deadline := o.survivorsSince, o.globalLeaderLostAt+takeoverMargin
	for _, site := range o.sites {
		if site.nodes&o.survivors != 0 {
			start = max(start, o.getMajorityTime(site.group, site, o.getPromisedAt))
			deadline = max(deadline, o.getSettledTime(site, site.reachable)+serviceTimeout, o.getMajorityStart(s.global, site)+s.getPromiseTime()+takeoverMargin)
		}
	}
	return max(deadline, start+s.getPromiseTimeOf(duration)+takeoverMargin)
}

func (o *availabilityOracle) checkTakeover(b *obligation, namespace *meridianv1.Namespace, isOwnerLost bool) {
	s := o.simulation
	var lastGrantAt time.Duration
	hasGateway := false
	for _, p := range b.probes {
		if p.site.nodes&o.survivors != 0 {
			lastGrantAt, hasGateway = max(lastGrantAt, p.lastGrantAt), hasGateway || p.hasGateway.holds
		}
	}
	isServed := lastGrantAt >= s.now-takeoverMargin
	if !hasGateway {
		// No probe can send a request, so the owner's table must show the takeover by the same deadline.
		isServed = s.findTableStatus(namespace).GetServing()
	}
	if isOwnerLost || !isServed {
		s.failCheck(checkAvailability, "namespace {%v} last granted at %s, although %v have been able to take it over since %s",
			namespace, lastGrantAt, s.selectNodes(o.survivors.contains), o.survivorsSince)
	}
	if b.lostOwner != nil && b.lostOwner.nodes&o.survivors == 0 {
		s.countEvent(obligationTakeover)
	}
	s.tracef("oracle: the lease of %s is certain", b.name)
	b.isLeaseCertain, b.lostOwner = true, nil
}

// getSettledTime returns when the last fault ended that may delay a request from site to destinations.
func (o *availabilityOracle) getSettledTime(site *siteModel, destinations nodeSet) time.Duration {
	settledAt := site.failedAt
	if destinations == site.nodes {
		return settledAt
	}
	for _, other := range o.sites {
		switch {
		case destinations&^site.direct != 0: // Any machine may be the relay.
			settledAt = max(settledAt, other.failedAt+reroutingTime, o.linksChangedAt+reroutingTime)
		case destinations&other.nodes != 0:
			settledAt = max(settledAt, other.failedAt, o.linksChangedAt)
		}
	}
	return settledAt
}

func (o *availabilityOracle) checkProbe(b *obligation, p *probe, owner *siteModel) {
	s := o.simulation
	p.hasGateway.update(p.selectGateways(o.upNodes), s.now)
	isReachable := b.isLeaseCertain && (p.site == owner || p.site.reachable&owner.nodes != 0)
	p.mustKeepLock.update(isReachable && (p.hasGateway.holds || s.now-p.hasGateway.since <= toleratedOutage), s.now)
	p.mustBeServed.update(isReachable && p.hasGateway.holds && b.canServe.holds, s.now)
	if !p.mustBeServed.holds {
		return
	}
	timeout := serviceTimeout + probeInterval
	if p.site != owner {
		timeout += 6 * s.wanDelay // It finds the leader, attaches and acquires.
	}
	start := max(p.mustBeServed.since, o.getSettledTime(p.site, owner.nodes))
	if b.renewsThroughRelay && s.now-owner.majorityRestartedAt < reroutingTime {
		return // A restarted group has no lease left, and must find a relay before it can renew.
	}
	if p.site != owner {
		o.checkRemoteGrants(b, p, owner, start, timeout)
		start = max(start, o.getCopySettledTime(b, owner))
	}
	if s.now-start < timeout {
		return
	}
	if s.now-p.lastGrantAt > timeout {
		s.failCheck(checkAvailability, "%s in region %s has had no grant in namespace %s since %s, although its owner, %s, has had to serve it since %s",
			p.name, p.site.name, b.name, p.lastGrantAt, owner.name, start)
	}
	if s.now >= p.countedAt+timeout {
		p.countedAt = s.now
		o.countObligation(p, owner)
	}
}

// countObligation counts one timeout of required service, by the faults in force.
func (o *availabilityOracle) countObligation(p *probe, owner *siteModel) {
	s := o.simulation
	all := newNodeSet(s.nodes...)
	for name, applies := range map[string]bool{
		obligationMachineDown:         o.upNodes != all,
		obligationSplit:               owner.reachable != all,
		obligationSplitAndMachineDown: owner.reachable != all && owner.nodes&^o.upNodes != 0,
		obligationRelay:               owner.direct&p.site.nodes == 0,
		obligationRestartedMajority:   owner.majorityRestartedAt > max(p.heldSince, s.now-probeTTL),
		obligationNoGlobalQuorum:      !o.hasQuorum(s.global, owner),
	} {
		if applies {
			s.countEvent(name)
		}
	}
}
