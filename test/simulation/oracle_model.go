package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const (
	// A machine that has lost its memory must have caught up after this long with a quorum of its group.
	regionalCatchUpTime = 3 * time.Second
	globalCatchUpTime   = 15 * time.Second
	// inheritanceTime is how long a restarted replica and its peers must run together before it has their promises.
	inheritanceTime = time.Second
	never           = time.Duration(1 << 61)
)

// condition records since when something has been true without interruption.
type condition struct {
	holds bool
	since time.Duration
}

func (c *condition) update(holds bool, now time.Duration) {
	if holds != c.holds {
		*c = condition{holds, now}
	}
}

// getStart returns never unless the condition holds.
func (c condition) getStart() time.Duration {
	if c.holds {
		return c.since
	}
	return never
}

// machineModel is what the faults imply for one node.
type machineModel struct {
	// up holds while one process runs, is not paused, and is on the network.
	up       condition
	bootedAt time.Duration
	// promisedAt is the start of the promise that its replica assumes: up.since, until it inherits an earlier one.
	promisedAt time.Duration
	// isBehind is set for each role from a reboot until the machine must have caught up.
	isBehind   [roleVoter + 1]bool
	canCatchUp [roleVoter + 1]condition
}

// siteModel is what the faults imply for a region, or for the witnesses' site.
type siteModel struct {
	name  string
	nodes nodeSet
	// group is nil for the witnesses' site.
	group *group
	// direct has the sites' nodes that it has a link to in both directions, its own
	// included. reachable adds those behind one relay.
	direct, reachable nodeSet
	// failedAt is when one of its machines last went down.
	failedAt time.Duration
	// majorityRestartedAt is when a majority of its replicas had last started within toleratedOutage.
	majorityRestartedAt time.Duration
}

// faultModel derives what must work from the faults in force. It reads the
// network's rules and the nodes' processes, and no actor's state.
type faultModel struct {
	simulation *simulation
	machines   []machineModel
	sites      []*siteModel
	upNodes    nodeSet
	// linksChangedAt is when a link between sites last failed or returned.
	linksChangedAt time.Duration
}

func newFaultModel(s *simulation) *faultModel {
	m := &faultModel{simulation: s, machines: make([]machineModel, len(s.nodes))}
	for _, n := range s.nodes {
		if m.findSite(n.Region) == nil {
			m.sites = append(m.sites, &siteModel{name: n.Region, nodes: s.selectRegion(n.Region), group: s.findGroup(n.Region)})
		}
	}
	return m
}

func (m *faultModel) findSite(name string) *siteModel {
	if index := slices.IndexFunc(m.sites, func(site *siteModel) bool { return site.name == name }); index >= 0 {
		return m.sites[index]
	}
	return nil
}

// listCutNodes returns the nodes that a rule separates from n, in either direction.
func (m *faultModel) listCutNodes(n *node) (cut nodeSet) {
	for _, r := range m.simulation.network.rules {
		if r.from.contains(n) {
			cut |= r.to
		}
		if r.to.contains(n) {
			cut |= r.from
		}
	}
	return cut &^ newNodeSet(n)
}

func (m *faultModel) update() {
	m.updateMachines()
	m.updateLinks()
	for _, n := range m.simulation.nodes {
		for _, g := range n.groups {
			m.updateCatchUp(n, g)
		}
	}
	for _, site := range m.sites {
		if site.group != nil {
			m.inheritPromises(site.group)
		}
		if site.group != nil && site.group.hasMajority(func(n *node) bool { return n.startedAt > max(m.simulation.now-toleratedOutage, 0) }) {
			site.majorityRestartedAt = m.simulation.now
		}
	}
}

func (m *faultModel) updateMachines() {
	s := m.simulation
	m.upNodes = 0
	for _, n := range s.nodes {
		machine := &m.machines[n.index]
		isUp := n.isRunning && !n.isPaused() && m.listCutNodes(n) != ^newNodeSet(n)
		if machine.up.holds && (!isUp || n.startedAt > machine.up.since) {
			machine.up.update(false, s.now)
			m.findSite(n.Region).failedAt = s.now
		}
		// A witness has no peer in its site that could tell it what it has promised.
		if machine.bootedAt != n.bootedAt || n.Witness && !machine.up.holds {
			machine.bootedAt, machine.isBehind[roleReplica], machine.isBehind[roleVoter] = n.bootedAt, true, true
		}
		if isUp && !machine.up.holds {
			machine.promisedAt = s.now
		}
		if machine.up.update(isUp, s.now); isUp {
			m.upNodes |= newNodeSet(n)
		}
	}
}

// inheritPromises applies to restarted replicas. One that was paused or cut off may have acknowledged delayed renewals at its return.
func (m *faultModel) inheritPromises(g *group) {
	isSettled := func(n *node) bool {
		return m.isCurrent(n, roleReplica) && m.simulation.now-m.machines[n.index].up.since >= inheritanceTime
	}
	for _, n := range g.nodes {
		if machine := &m.machines[n.index]; isSettled(n) && machine.up.since-n.startedAt <= oracleInterval {
			isPeer := func(peer *node) bool { return peer != n && isSettled(peer) }
			machine.promisedAt = min(machine.promisedAt, selectMajorityTime(g, isPeer, m.getPromisedAt))
		}
	}
}

func (m *faultModel) getPromisedAt(n *node) time.Duration { return m.machines[n.index].promisedAt }

func (m *faultModel) updateLinks() {
	for _, site := range m.sites {
		var linked, direct nodeSet
		for _, n := range m.simulation.nodes {
			if (site.nodes & m.upNodes).contains(n) {
				linked |= m.upNodes &^ m.listCutNodes(n)
			}
		}
		for _, other := range m.sites {
			if other.nodes&linked != 0 {
				direct |= other.nodes
			}
		}
		if direct != site.direct {
			site.direct, m.linksChangedAt = direct, m.simulation.now
		}
	}
	for _, site := range m.sites {
		site.reachable = 0
		for _, relay := range m.sites {
			if site.direct&relay.nodes != 0 {
				site.reachable |= relay.direct
			}
		}
	}
}

func (m *faultModel) updateCatchUp(n *node, g *group) {
	s, machine, site := m.simulation, &m.machines[n.index], m.findSite(n.Region)
	canCatchUp, duration := m.hasQuorum(g, site), regionalCatchUpTime
	switch members := newNodeSet(g.nodes...); {
	case g == s.global:
		duration = globalCatchUpTime
	case !canCatchUp:
		// No majority can prove that its disks are current, so the group waits out its old leases.
		canCatchUp, duration = members&m.upNodes == members && m.hasQuorum(s.global, site), s.getPromiseTime()+globalCatchUpTime
	}
	machine.canCatchUp[g.role].update(canCatchUp, s.now)
	if s.now >= max(machine.up.getStart(), machine.canCatchUp[g.role].getStart())+duration {
		machine.isBehind[g.role] = false
	}
}

func (m *faultModel) isCurrent(n *node, kind meridianv1.Role) bool {
	return m.upNodes.contains(n) && !m.machines[n.index].isBehind[kind]
}

// getMajorityStart returns since when one majority of g has been up and is
// reachable from site, or never.
func (m *faultModel) getMajorityStart(g *group, site *siteModel) time.Duration {
	return m.getMajorityTime(g, site, func(n *node) time.Duration { return m.machines[n.index].up.since })
}

func (m *faultModel) getMajorityTime(g *group, site *siteModel, getTime func(*node) time.Duration) time.Duration {
	return selectMajorityTime(g, func(n *node) bool { return site.reachable.contains(n) && m.isCurrent(n, g.role) }, getTime)
}

// selectMajorityTime returns the earliest time that bounds those of a majority of g whose members all match, or never.
func selectMajorityTime(g *group, matches func(*node) bool, getTime func(*node) time.Duration) time.Duration {
	times := make([]time.Duration, 0, 32)
	for _, n := range g.nodes {
		if matches(n) {
			times = append(times, getTime(n))
		}
	}
	if len(times) <= len(g.nodes)/2 {
		return never
	}
	slices.Sort(times)
	return times[len(g.nodes)/2]
}

func (m *faultModel) hasQuorum(g *group, site *siteModel) bool {
	return m.getMajorityStart(g, site) != never
}

// canServe applies the table of policies in docs/guarantees.md to an owner in site.
func (m *faultModel) canServe(site *siteModel, policy meridianv1.Policy) bool {
	s := m.simulation
	var regionCount, witnessCount int
	for _, other := range m.sites {
		if other.group != nil && m.hasQuorum(other.group, site) {
			regionCount++
		}
	}
	for _, n := range s.global.nodes {
		if n.Witness && site.reachable.contains(n) && m.isCurrent(n, roleVoter) {
			witnessCount++
		}
	}
	switch {
	case !m.hasQuorum(site.group, site):
		return false
	case policy == meridianv1.Policy_POLICY_ANY_PEER:
		return regionCount >= 2
	case policy == meridianv1.Policy_POLICY_MAJORITY, policy == meridianv1.Policy_POLICY_FAST:
		return 2*(regionCount+witnessCount) > len(s.groupSizes)+s.witnessCount
	}
	return true
}

// findSurvivors returns the nodes of the regions that must be able to take over and
// to end any revocation, or 0. They reach each other and a global majority, and the
// one other region, if any, certainly renews nothing.
func (m *faultModel) findSurvivors() nodeSet {
	for _, site := range m.sites {
		var survivors nodeSet
		var lostCount int
		for _, other := range m.sites {
			switch {
			case other.group == nil:
			case m.hasQuorum(other.group, site):
				survivors |= other.nodes
			case !other.group.hasMajority((m.upNodes & site.reachable).contains):
				lostCount++
			default:
				lostCount += 2 // It may resume at any time.
			}
		}
		if lostCount <= 1 && survivors&site.nodes != 0 && m.hasQuorum(m.simulation.global, site) && m.canServe(site, meridianv1.Policy_POLICY_MAJORITY) {
			return survivors
		}
	}
	return 0
}

// getPromiseTime returns the delegation duration plus drift, on the slowest server's clock.
func (s *simulation) getPromiseTime() time.Duration {
	return s.getPromiseTimeOf(s.timing.DelegationDuration)
}

func (s *simulation) getPromiseTimeOf(duration time.Duration) time.Duration {
	rate := 1.0
	for _, n := range s.nodes {
		rate = min(rate, n.clock.rate)
	}
	return time.Duration(float64(s.timing.MaxClockDrift.AddMargin(duration)) / rate)
}
